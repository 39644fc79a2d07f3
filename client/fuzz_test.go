package client

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte("genesis_file: genesis.json\nkey_file: demo.key\npublisher: demo\nendpoint_overrides: {a: b}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := parseConfig(data); err == nil && (config.GenesisFile == "" || config.FormatVersion != 1) {
			t.Fatalf("accepted %+v", config)
		}
	})
}

func FuzzStoredValues(f *testing.F) {
	newMessages := func() []wire.Message {
		return []wire.Message{new(identity), new(session.State), new(session.Attestation), new(configurationList), &outbox.Record{State: outbox.Pending}}
	}
	for _, message := range newMessages() {
		f.Add(wire.Encode(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range newMessages() {
			if wire.Decode(data, message) == nil && !bytes.Equal(wire.Encode(message), data) {
				t.Fatalf("%T does not encode to the bytes that it was decoded from", message)
			}
		}
	})
}
