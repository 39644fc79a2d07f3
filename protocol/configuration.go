package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/url"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of a LogConfiguration.
const (
	MaxServers          = 32
	MaxAggregatorGroups = 8
	MaxGroupSize        = 10
	maxURLBytes         = 200
)

// Endpoint is the public address of a node.
type Endpoint struct {
	URL string `json:"url" yaml:"url"`
	// PublicKey is the node's key. An https connection is pinned to it; if it is zero, the system roots apply.
	PublicKey PublicKey `json:"public_key,omitzero" yaml:"public_key"`
}

// Code implements wire.Message.
func (e *Endpoint) Code(c *wire.Codec) {
	c.String(&e.URL, maxURLBytes)
	e.PublicKey.Code(c)
}

// Override returns e with the URL that overrides maps its own to, if any. The key pin stays.
func (e Endpoint) Override(overrides map[string]string) Endpoint {
	return Endpoint{URL: cmp.Or(overrides[e.URL], e.URL), PublicKey: e.PublicKey}
}

func (e *Endpoint) validateURL() error {
	parsed, err := url.Parse(e.URL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || len(e.URL) > maxURLBytes {
		return fmt.Errorf("url %q is not an http or https URL of at most %d bytes", e.URL, maxURLBytes)
	}
	return nil
}

// validateMembers checks endpoints that vote: each needs a valid key that is not yet in seen.
func validateMembers(members []Endpoint, seen map[PublicKey]bool) error {
	for _, member := range members {
		if err := member.validateURL(); err != nil {
			return err
		}
		if err := member.PublicKey.Validate(); err != nil {
			return err
		}
		if seen[member.PublicKey] {
			return fmt.Errorf("public key %s is listed twice", member.PublicKey)
		}
		seen[member.PublicKey] = true
	}
	return nil
}

// AggregatorGroup is a set of 3f+1 aggregators that serves a share of the clients.
type AggregatorGroup []Endpoint

// Quorum returns 2f+1.
func (g AggregatorGroup) Quorum() int { return len(g) - (len(g)-1)/3 }

// SelectAcknowledgments is a client's rule for the ascending epochs that distinct
// members acknowledged. The first count of them cover the attestation, in the
// last one's epoch; count is 0 without a quorum. hasOutlier says that this epoch
// is above the median, so the client should ask another member.
func (g AggregatorGroup) SelectAcknowledgments(epochs []uint64) (count int, hasOutlier bool) {
	count = g.Quorum()
	if len(epochs) < count {
		return 0, false
	}
	return count, epochs[count-1] > epochs[count/2]
}

// Code implements wire.Message.
func (g *AggregatorGroup) Code(c *wire.Codec) { wire.List(c, (*[]Endpoint)(g), MaxGroupSize) }

// LogConfiguration says who serves and who audits a log. The first one is in
// the genesis file; the owner posts later ones as Configure transactions.
type LogConfiguration struct {
	// Sequence is 0 in the genesis file and grows by 1 with each configuration of the directory.
	Sequence   uint64        `json:"sequence"`
	Descriptor LogDescriptor `json:"descriptor"`
	// FirstEpoch is the first epoch that AggregatorGroups audit.
	FirstEpoch       uint64            `json:"first_epoch"`
	Servers          []Endpoint        `json:"servers"`
	AggregatorGroups []AggregatorGroup `json:"aggregator_groups"`
}

// Code implements wire.Message.
func (l *LogConfiguration) Code(c *wire.Codec) {
	c.Uint(&l.Sequence)
	l.Descriptor.Code(c)
	c.Uint(&l.FirstEpoch)
	wire.List(c, &l.Servers, MaxServers)
	wire.List(c, &l.AggregatorGroups, MaxAggregatorGroups)
}

// SelectGroup returns the index of the aggregator group that serves client.
func (l *LogConfiguration) SelectGroup(client PublicKey) int {
	hash := HashBytes(client[:])
	return int(binary.BigEndian.Uint32(hash[:]) % uint32(len(l.AggregatorGroups)))
}

// FindAggregator returns the position of an aggregator's key.
func (l *LogConfiguration) FindAggregator(key PublicKey) (groupIndex, memberIndex int, found bool) {
	for groupIndex, group := range l.AggregatorGroups {
		for memberIndex, member := range group {
			if member.PublicKey == key {
				return groupIndex, memberIndex, true
			}
		}
	}
	return 0, 0, false
}

// Validate checks the descriptor, the endpoints and the group sizes.
func (l *LogConfiguration) Validate() error {
	if err := l.Descriptor.Validate(); err != nil {
		return err
	}
	if len(l.Servers) == 0 || len(l.Servers) > MaxServers {
		return fmt.Errorf("servers has %d entries; expected 1 to %d", len(l.Servers), MaxServers)
	}
	for _, server := range l.Servers {
		if err := server.validateURL(); err != nil {
			return fmt.Errorf("servers: %w", err)
		}
	}
	if len(l.AggregatorGroups) == 0 || len(l.AggregatorGroups) > MaxAggregatorGroups {
		return fmt.Errorf("aggregator_groups has %d entries; expected 1 to %d", len(l.AggregatorGroups), MaxAggregatorGroups)
	}
	seen := map[PublicKey]bool{l.Descriptor.ServerKey: true}
	for index, group := range l.AggregatorGroups {
		if len(group)%3 != 1 || len(group) > MaxGroupSize {
			return fmt.Errorf("aggregator group %d has %d members; expected 3f+1, at most %d", index, len(group), MaxGroupSize)
		}
		if err := validateMembers(group, seen); err != nil {
			return fmt.Errorf("aggregator group %d: %w", index, err)
		}
	}
	return nil
}
