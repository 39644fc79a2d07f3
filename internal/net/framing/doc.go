// Package framing holds what the transport's client and server share: frames, their writer, and TLS identities.
package framing
