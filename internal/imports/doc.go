// Package imports has only a test, which keeps the module's imports pointing one way.
package imports
