package history

func (*Run) getType() string              { return "run" }
func (*Load) getType() string             { return "load" }
func (*WriteStatus) getType() string      { return "write_status" }
func (*Attestation) getType() string      { return "attestation" }
func (*DirectPost) getType() string       { return "direct_post" }
func (*Abandonment) getType() string      { return "abandonment" }
func (*AttestationBurst) getType() string { return "attestation_burst" }
func (*Verdict) getType() string          { return "verdict" }
func (*Conviction) getType() string       { return "conviction" }
func (*Commitment) getType() string       { return "commitment" }
func (*LedgerStatus) getType() string     { return "ledger_status" }
func (*Fault) getType() string            { return "fault" }
func (*Cheat) getType() string            { return "cheat" }

func (o *Operation) getType() string {
	if o.IsWrite {
		return "write"
	}
	return "read"
}

// eventConstructors maps each value of the "type" field to a constructor of its event.
var eventConstructors = map[string]func() Event{
	"run":               func() Event { return new(Run) },
	"load":              func() Event { return new(Load) },
	"read":              func() Event { return new(Operation) },
	"write":             func() Event { return &Operation{IsWrite: true} },
	"write_status":      func() Event { return new(WriteStatus) },
	"attestation":       func() Event { return new(Attestation) },
	"direct_post":       func() Event { return new(DirectPost) },
	"abandonment":       func() Event { return new(Abandonment) },
	"attestation_burst": func() Event { return new(AttestationBurst) },
	"verdict":           func() Event { return new(Verdict) },
	"conviction":        func() Event { return new(Conviction) },
	"commitment":        func() Event { return new(Commitment) },
	"ledger_status":     func() Event { return new(LedgerStatus) },
	"fault":             func() Event { return new(Fault) },
	"cheat":             func() Event { return new(Cheat) },
}

// appendEvent appends event to one of history's lists, after adding offset to
// the times, which point into event.
func appendEvent[E any](history *History, list *[]E, event *E, offset Time, times ...*Time) {
	for _, time := range times {
		*time += offset
	}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	*list = append(*list, *event)
}

func (e *Run) addTo(h *History, offset Time) { appendEvent(h, &h.Runs, e, offset) }

func (e *Load) addTo(h *History, offset Time) {
	appendEvent(h, &h.Loads, e, offset, &e.Started, &e.Ended)
}

func (e *Attestation) addTo(h *History, offset Time) {
	appendEvent(h, &h.Attestations, e, offset, &e.Signed, &e.Invoked, &e.Returned)
}

func (e *DirectPost) addTo(h *History, offset Time) {
	appendEvent(h, &h.DirectPosts, e, offset, &e.Observed)
}

func (e *Abandonment) addTo(h *History, offset Time) { appendEvent(h, &h.Abandonments, e, offset) }

func (e *AttestationBurst) addTo(h *History, offset Time) {
	appendEvent(h, &h.AttestationBursts, e, offset, &e.Started, &e.Ended)
}

func (e *Verdict) addTo(h *History, offset Time) {
	verdicts := &h.Verdicts
	if !e.Log.IsZero() {
		verdicts = &h.SuccessorVerdicts
	}
	appendEvent(h, verdicts, e, offset, &e.Decided, &e.Observed)
}

func (e *Conviction) addTo(h *History, offset Time) {
	appendEvent(h, &h.Convictions, e, offset, &e.Decided, &e.Observed)
}

func (e *Commitment) addTo(h *History, offset Time) {
	appendEvent(h, &h.Commitments, e, offset, &e.Decided, &e.Observed)
}

func (e *LedgerStatus) addTo(h *History, offset Time) { appendEvent(h, &h.LedgerStatuses, e, offset) }

func (e *Fault) addTo(h *History, offset Time) {
	appendEvent(h, &h.Faults, e, offset, &e.Started, &e.Ended)
}

func (e *Cheat) addTo(h *History, offset Time) { appendEvent(h, &h.Cheats, e, offset, &e.Started) }
