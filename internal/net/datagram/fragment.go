package datagram

import (
	"bytes"
	"slices"
)

const (
	formatVersion  = 1
	messageIDBytes = 16
	// MaxDatagramBytes fits the minimum MTU of IPv6, so that no router fragments a datagram.
	MaxDatagramBytes = 1200
	headerBytes      = 3 + messageIDBytes
	fragmentBytes    = MaxDatagramBytes - headerBytes
	// maxFragmentCount is TCP's initial congestion window.
	maxFragmentCount = 10
	// MaxMessageBytes bounds a sealed request or response.
	MaxMessageBytes = maxFragmentCount * fragmentBytes
)

// MessageID is random for each transmission of a request. The response repeats and authenticates it.
type MessageID [messageIDBytes]byte

// Fragment is one datagram of a message.
type Fragment struct {
	ID           MessageID
	index, count int
	payload      []byte
}

func countFragments(messageBytes int) int { return (messageBytes + fragmentBytes - 1) / fragmentBytes }

func countDatagramBytes(messageBytes int) int {
	return messageBytes + countFragments(messageBytes)*headerBytes
}

func splitMessage(id MessageID, message []byte) (datagrams [][]byte) {
	for payload := range slices.Chunk(message, fragmentBytes) {
		datagrams = append(datagrams, slices.Concat([]byte{formatVersion, byte(len(datagrams)), byte(countFragments(len(message)))}, id[:], payload))
	}
	return datagrams
}

// ParseFragment does not retain datagram.
func ParseFragment(datagram []byte) (fragment Fragment, isValid bool) {
	if len(datagram) <= headerBytes || len(datagram) > MaxDatagramBytes {
		return fragment, false
	}
	version, index, count := datagram[0], int(datagram[1]), int(datagram[2])
	if version != formatVersion || index >= count || count > maxFragmentCount {
		return fragment, false
	}
	return Fragment{MessageID(datagram[3:]), index, count, bytes.Clone(datagram[headerBytes:])}, true
}

// IsWholeMessage reports whether the message has no other fragment.
func (f *Fragment) IsWholeMessage() bool { return f.count == 1 }

// Assembly collects the fragments of one message, in any order. The zero value is empty.
type Assembly struct{ payloads [maxFragmentCount][]byte }

// AddFragment returns the message if it is complete, and otherwise nil.
func (a *Assembly) AddFragment(fragment Fragment) []byte {
	if fragment.IsWholeMessage() {
		return fragment.payload
	}
	a.payloads[fragment.index] = fragment.payload
	if slices.ContainsFunc(a.payloads[:fragment.count], func(payload []byte) bool { return payload == nil }) {
		return nil
	}
	return slices.Concat(a.payloads[:fragment.count]...)
}

// NewProbe returns a header without fragments. A node echoes it at once, which tells a slow node from a blocked path.
func NewProbe(id MessageID) []byte { return append([]byte{formatVersion, 0, 0}, id[:]...) }

// ParseProbe is the inverse of NewProbe.
func ParseProbe(datagram []byte) (id MessageID, isValid bool) { return parseHeaderOnly(datagram, 0) }

// NewEcho returns the answer to a probe. It is no probe itself, so two nodes cannot be made to answer each other.
func NewEcho(id MessageID) []byte { return append([]byte{formatVersion, 1, 0}, id[:]...) }

// ParseEcho is the inverse of NewEcho.
func ParseEcho(datagram []byte) (id MessageID, isValid bool) { return parseHeaderOnly(datagram, 1) }

func parseHeaderOnly(datagram []byte, index byte) (id MessageID, isValid bool) {
	if len(datagram) != headerBytes || [3]byte(datagram) != [3]byte{formatVersion, index, 0} {
		return id, false
	}
	return MessageID(datagram[3:]), true
}
