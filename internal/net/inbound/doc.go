// Package inbound is the server of package transport, and the admission controller of every role.
package inbound
