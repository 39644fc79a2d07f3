package consensus

import (
	"bytes"

	"github.com/tallyrod/tallyrod/protocol"
)

// endorsementSet collects the validators' signatures on this validator's current statement of one topic.
type endorsementSet struct {
	// statement is nil until this validator has signed one.
	statement []byte
	// latest holds each validator's last unverified endorsement, which may be of a later statement.
	latest []*Endorsement
	// signatures holds the verified signatures on statement, by validator.
	signatures []*protocol.Signature
}

func newEndorsementSet(validatorCount int) endorsementSet {
	return endorsementSet{latest: make([]*Endorsement, validatorCount), signatures: make([]*protocol.Signature, validatorCount)}
}

// listSignatures returns count signatures in ascending validator order, or nil if there are fewer.
func (s *endorsementSet) listSignatures(count int) (signatures []protocol.ValidatorSignature) {
	for validator, signature := range s.signatures {
		if signature == nil {
			continue
		}
		if signatures = append(signatures, protocol.ValidatorSignature{Validator: uint64(validator), Signature: *signature}); len(signatures) == count {
			return signatures
		}
	}
	return nil
}

// endorseStatement signs and broadcasts statement. It reports whether that differs from the topic's previous one.
func (c *Core) endorseStatement(topic Topic, statement []byte, requestsReply bool) bool {
	set := &c.endorsements[topic]
	if bytes.Equal(set.statement, statement) {
		return false
	}
	clear(set.signatures)
	set.statement, set.signatures[c.index] = statement, new(c.config.Key.Sign(statement))
	for validator := range set.latest {
		c.verifyEndorsement(set, validator)
	}
	c.sendEndorsement(Broadcast, topic, requestsReply)
	return true
}

func (c *Core) sendEndorsement(to int, topic Topic, requestsReply bool) {
	if set := &c.endorsements[topic]; set.statement != nil {
		c.send(to, &Message{Endorsement: &Endorsement{
			Topic: topic, Digest: protocol.HashBytes(set.statement), Signature: *set.signatures[c.index], RequestsReply: requestsReply,
		}})
	}
}

func (c *Core) verifyEndorsement(set *endorsementSet, validator int) {
	endorsement := set.latest[validator]
	if endorsement != nil && set.statement != nil && set.signatures[validator] == nil &&
		endorsement.Digest == protocol.HashBytes(set.statement) && c.verifySignature(validator, set.statement, endorsement.Signature) {
		set.signatures[validator] = &endorsement.Signature
	}
}

func (c *Core) receiveEndorsement(from int, endorsement *Endorsement) {
	if from == c.index {
		return
	}
	set := &c.endorsements[endorsement.Topic]
	set.latest[from] = endorsement
	c.verifyEndorsement(set, from)
	if endorsement.RequestsReply {
		c.sendEndorsement(from, endorsement.Topic, false)
	}
	c.completeLogStatusProof()
}
