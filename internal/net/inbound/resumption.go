package inbound

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// A resumed session's keys derive from its ticket's secret as well as from its own key exchange. If that secret goes back to an
// ML-KEM exchange, X25519 suffices to keep a recording secret from a quantum computer. Each client repeats ML-KEM
// once a day, which bounds what a stolen ticket or ticket key would reveal to one (journal/edge-cpu.md).

// enableShortResumption makes config mark its tickets, and returns the configuration for a resumption without ML-KEM.
// That has no certificate, so a full handshake fails before the ServerHello.
func enableShortResumption(config *tls.Config) *tls.Config {
	wrapMarked := func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = append(session.Extra, encodeCurrentDay())
		return config.EncryptTicket(state, session)
	}
	short := config.Clone()
	short.Certificates, short.GetCertificate, short.CurvePreferences, short.WrapSession = nil, nil, []tls.CurveID{tls.X25519}, wrapMarked
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if state.CurveID == tls.X25519MLKEM768 {
			return wrapMarked(state, session)
		}
		return config.EncryptTicket(state, session)
	}
	return short
}

func encodeCurrentDay() []byte {
	const secondsPerDay = 24 * 60 * 60
	return binary.AppendVarint(nil, time.Now().Unix()/secondsPerDay)
}

// allowsShortResumption reports whether the ClientHello in record has an X25519 key share, and a ticket that config marked today.
func allowsShortResumption(config *tls.Config, record []byte) bool {
	ticket, hasX25519Share := parseClientHello(record)
	if ticket == nil || !hasX25519Share {
		return false
	}
	session, _ := config.DecryptTicket(ticket, tls.ConnectionState{}) // nil unless the ticket is valid
	return session != nil && len(session.Extra) == 1 && bytes.Equal(session.Extra[0], encodeCurrentDay())
}

// parseClientHello returns the ticket of a record with a ClientHello (RFC 8446, section 4.1.2), or nil unless it has exactly one.
func parseClientHello(record cryptobyte.String) (ticket []byte, hasX25519Share bool) {
	const (
		ticketAgeBytes                           = 4
		extensionPreSharedKey, extensionKeyShare = 41, 51
	)
	var extensions, extension, list, element cryptobyte.String
	if !skipToExtensions(&record) || !record.ReadUint16LengthPrefixed(&extensions) {
		return nil, false
	}
	for kind := uint16(0); extensions.ReadUint16(&kind) && extensions.ReadUint16LengthPrefixed(&extension); {
		switch {
		case !extension.ReadUint16LengthPrefixed(&list):
		case kind == extensionKeyShare:
			for group := uint16(0); list.ReadUint16(&group) && list.ReadUint16LengthPrefixed(&element); {
				hasX25519Share = hasX25519Share || tls.CurveID(group) == tls.X25519
			}
		case kind == extensionPreSharedKey && list.ReadUint16LengthPrefixed(&element) && len(list) == ticketAgeBytes:
			ticket = element
		}
	}
	return ticket, hasX25519Share
}

// skipToExtensions advances a record with a ClientHello to the length of its extensions.
func skipToExtensions(record *cryptobyte.String) bool {
	const fixedBytes = 5 + 4 + 2 + 32 // record header, message header, version and random
	var skipped cryptobyte.String
	return record.Skip(fixedBytes) && record.ReadUint8LengthPrefixed(&skipped) && record.ReadUint16LengthPrefixed(&skipped) && record.ReadUint8LengthPrefixed(&skipped)
}
