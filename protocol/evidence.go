package protocol

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Evidence proves a violation from the server's own signatures. Exactly one field is set.
type Evidence struct {
	Equivocation *Equivocation `json:"equivocation,omitempty"`
	InvalidEntry *InvalidEntry `json:"invalid_entry,omitempty"`
	StaleRead    *StaleRead    `json:"stale_read,omitempty"`
	Rollback     *Rollback     `json:"rollback,omitempty"`
}

// Code implements wire.Message.
func (e *Evidence) Code(c *wire.Codec) {
	wire.Union(c, wire.Case(&e.Equivocation), wire.Case(&e.InvalidEntry), wire.Case(&e.StaleRead), wire.Case(&e.Rollback))
}

// violation is one kind of evidence.
type violation interface {
	getKind() string
	// listSubject returns the fields that identify the violation, whoever reports it.
	listSubject() []wire.Message
	verify(log *Log) error
}

func (e *Evidence) getViolation() violation {
	switch {
	case e.Rollback != nil:
		return e.Rollback
	case e.StaleRead != nil:
		return e.StaleRead
	case e.InvalidEntry != nil:
		return e.InvalidEntry
	default:
		return e.Equivocation
	}
}

// Kind returns "equivocation", "invalid_entry", "stale_read" or "rollback".
func (e *Evidence) Kind() string { return e.getViolation().getKind() }

// ID identifies the violation, so that several reports of it count as one conviction.
func (e *Evidence) ID() Hash {
	return HashBytes(Statement("violation", e.getViolation().listSubject()...))
}

// Observations returns the receipt that the evidence faults and the observation
// that contradicts it. Either is nil if the evidence has none.
func (e *Evidence) Observations() (served, current *Observation) {
	switch {
	case e.StaleRead != nil:
		return &e.StaleRead.Served, &e.StaleRead.Current
	case e.Equivocation != nil:
		return e.Equivocation.Served, e.Equivocation.Current
	}
	return nil, nil
}

// VerifyEvidence returns nil only if the server of l broke the protocol.
func (l *Log) VerifyEvidence(evidence *Evidence) error {
	if *evidence == (Evidence{}) {
		return errors.New("evidence is empty")
	}
	if err := evidence.getViolation().verify(l); err != nil {
		return fmt.Errorf("%s evidence: %w", evidence.Kind(), err)
	}
	return nil
}

func (o *Observation) listSubject() []wire.Message {
	keyHash := HashKey(o.Key)
	return []wire.Message{Uint(1), &o.Checkpoint.TreeHead, &keyHash}
}

// Equivocation shows two checkpoints that are not on one log.
type Equivocation struct {
	Smaller Checkpoint `json:"smaller"`
	Larger  Checkpoint `json:"larger"`
	// Proof is under Larger, with a cut at Smaller.Size. It is empty if the sizes are equal.
	Proof RangeProof `json:"proof"`
	// Served is an optional client receipt under one of the checkpoints, and
	// Current an optional observation of the same key under the other. They name
	// the key and the versions; the conviction does not depend on them.
	Served  *Observation `json:"served,omitempty"`
	Current *Observation `json:"current,omitempty"`
}

// Code implements wire.Message.
func (e *Equivocation) Code(c *wire.Codec) {
	e.Smaller.Code(c)
	e.Larger.Code(c)
	e.Proof.Code(c)
	wire.Optional(c, &e.Served)
	wire.Optional(c, &e.Current)
}

func (*Equivocation) getKind() string { return "equivocation" }

func (e *Equivocation) listSubject() []wire.Message {
	if e.Served != nil {
		return e.Served.listSubject()
	}
	return []wire.Message{Uint(2), &e.Smaller.TreeHead}
}

func (e *Equivocation) verify(log *Log) error {
	if err := errors.Join(log.VerifyCheckpoint(e.Smaller), log.VerifyCheckpoint(e.Larger)); err != nil {
		return err
	}
	prefix := e.Larger.TreeHead
	if e.Smaller.Size != e.Larger.Size || len(e.Proof.Cuts)+len(e.Proof.Hashes) > 0 {
		proven, err := e.Proof.Verify(e.Larger.TreeHead)
		if err != nil {
			return err
		}
		var found bool
		if prefix, found = proven.PrefixHead(e.Smaller.Size); !found {
			return fmt.Errorf("proof has no cut at size %d", e.Smaller.Size)
		}
	}
	if prefix == e.Smaller.TreeHead {
		return fmt.Errorf("checkpoint of size %d is a prefix of the checkpoint of size %d", e.Smaller.Size, e.Larger.Size)
	}
	return e.verifyObservations(log)
}

func (e *Equivocation) verifyObservations(log *Log) error {
	if e.Served == nil {
		if e.Current != nil {
			return errors.New("current observation has no served observation")
		}
		return nil
	}
	servedUnder, other := e.Smaller, e.Larger
	if e.Served.Checkpoint != servedUnder {
		servedUnder, other = other, servedUnder
	}
	if e.Served.Checkpoint != servedUnder {
		return errors.New("served observation is under neither checkpoint")
	}
	if _, err := log.VerifyObservation(e.Served); err != nil || e.Current == nil {
		return err
	}
	if e.Current.Checkpoint != other || e.Current.Key != e.Served.Key {
		return errors.New("current observation is not of the served key under the other checkpoint")
	}
	_, err := log.VerifyObservation(e.Current)
	return err
}

// StaleRead shows two observations of one key that no valid log contains. It
// needs no consistency proof, because an honest server has one log.
type StaleRead struct {
	Served  Observation `json:"served"`
	Current Observation `json:"current"`
}

// Code implements wire.Message.
func (s *StaleRead) Code(c *wire.Codec) {
	s.Served.Code(c)
	s.Current.Code(c)
}

func (*StaleRead) getKind() string { return "stale_read" }

func (s *StaleRead) listSubject() []wire.Message { return s.Served.listSubject() }

func (s *StaleRead) verify(log *Log) error {
	for _, observation := range []*Observation{&s.Served, &s.Current} {
		if _, err := log.VerifyObservation(observation); err != nil {
			return err
		}
	}
	if s.Served.Key != s.Current.Key || !s.Served.Contradicts(&s.Current) {
		return errors.New("the observations do not contradict each other")
	}
	return nil
}

// Rollback shows a read that was made after View was signed, yet answered at a size no larger than View.
type Rollback struct {
	View Checkpoint `json:"view"`
	// Salt and View derive the nonce of Answer.Read.
	Salt   Hash        `json:"salt"`
	Answer Observation `json:"answer"`
}

// Code implements wire.Message.
func (r *Rollback) Code(c *wire.Codec) {
	r.View.Code(c)
	r.Salt.Code(c)
	r.Answer.Code(c)
}

func (*Rollback) getKind() string { return "rollback" }

func (r *Rollback) listSubject() []wire.Message { return []wire.Message{Uint(2), &r.View.TreeHead} }

func (r *Rollback) verify(log *Log) error {
	if err := log.VerifyCheckpoint(r.View); err != nil {
		return err
	}
	if _, err := log.VerifyObservation(&r.Answer); err != nil {
		return err
	}
	if r.Answer.Read == nil || r.Answer.Read.Nonce != DeriveNonce(r.Salt, r.View) {
		return errors.New("the answered nonce is not derived from the view")
	}
	if r.Answer.Checkpoint.Size > r.View.Size {
		return fmt.Errorf("the answer at size %d is later than the view of size %d", r.Answer.Checkpoint.Size, r.View.Size)
	}
	return nil
}
