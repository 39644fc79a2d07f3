package mirror

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// Bounds of a page of changed records, which keep it within one message.
const (
	maxPageRecords = 512
	maxPageBytes   = 1 << 20
)

var emptyValueHash = protocol.HashBytes(nil)

// Overlay is the store of a stopped mirror with later writes on top, in memory. It changes nothing in the mirror.
type Overlay struct {
	base *Mirror
	// changed has the records that differ from those of the store.
	changed map[string]*protocol.Write
	// registrations has every replaced version of a registration, since a record may be signed under it.
	registrations []protocol.Write
	// values are those of AddValue.
	values map[protocol.Hash][]byte
	lookup directory.Lookup
}

// NewOverlay returns an overlay without later writes.
func (m *Mirror) NewOverlay() *Overlay {
	return &Overlay{base: m, changed: map[string]*protocol.Write{}, values: map[protocol.Hash][]byte{}}
}

// ApplyPage applies the valid writes of page, and passes every write to visit with the rule that it breaks, or "".
// It ignores state roots, so one invalid entry does not cost the writes after it.
func (o *Overlay) ApplyPage(page *follow.Page, visit func(index uint64, write *protocol.Write, violation string)) error {
	var writes []*protocol.Write
	var indexes []uint64
	for offset, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			writes, indexes = append(writes, write), append(indexes, page.Start.Size+uint64(offset))
		}
	}
	for position, isSigned := range directory.VerifySignatures(o.base.Log, writes) {
		violation, err := o.findViolation(writes[position], isSigned)
		if err == nil && violation == "" {
			err = o.SetRecord(writes[position])
		}
		if err != nil {
			return err
		}
		visit(indexes[position], writes[position], violation)
	}
	return nil
}

func (o *Overlay) findViolation(write *protocol.Write, isSigned bool) (string, error) {
	if !isSigned {
		return "invalid signature", nil
	}
	current, err := o.ReadRecord(write.Key)
	var registration *protocol.Write
	if registrationKey, isDelegable := protocol.GetRegistrationKey(write.Key); isDelegable && err == nil {
		registration, err = o.ReadRecord(registrationKey)
	}
	if err != nil {
		return "", err
	}
	if violation := o.base.Log.CheckWrite(write, current.GetVersion(), registration); violation != nil {
		return violation.Error(), nil
	}
	return "", nil
}

// ReadRecord returns nil for a key that was never written.
func (o *Overlay) ReadRecord(key string) (*protocol.Write, error) {
	if record := o.changed[key]; record != nil {
		return record, nil
	}
	if err := o.base.Store.Read(key, &o.lookup); err != nil || o.lookup.Proof.Record == nil {
		return nil, err
	}
	return new(*o.lookup.Proof.Record), nil
}

// SetRecord replaces the record of a key without any check.
func (o *Overlay) SetRecord(record *protocol.Write) error {
	if strings.HasPrefix(record.Key, protocol.RegistrationPrefix) {
		if replaced, err := o.ReadRecord(record.Key); err != nil {
			return err
		} else if replaced != nil {
			o.registrations = append(o.registrations, *replaced)
		}
	}
	o.changed[record.Key] = record
	return nil
}

// ComputeRoot returns the state root of the records.
func (o *Overlay) ComputeRoot() (protocol.Hash, error) {
	return o.base.Store.ComputeStateRoot(maps.Values(o.changed))
}

// AddValue provides a value that the mirror lacks.
func (o *Overlay) AddValue(value []byte) { o.values[protocol.HashBytes(value)] = value }

// ListMissingValues returns the changed records whose value is missing, under its hash.
func (o *Overlay) ListMissingValues() (map[protocol.Hash][]*protocol.Write, error) {
	return o.visitChanged(true, func(*protocol.Write, []byte) error { return nil })
}

// visitChanged visits the changed records, except those that it returns because their value is missing.
func (o *Overlay) visitChanged(withValues bool, visit func(record *protocol.Write, value []byte) error) (map[protocol.Hash][]*protocol.Write, error) {
	missing := map[protocol.Hash][]*protocol.Write{}
	for _, record := range o.changed {
		if withValues && !record.Tombstone && record.ValueHash != emptyValueHash {
			missing[record.ValueHash] = append(missing[record.ValueHash], record)
		} else if err := visit(record, nil); err != nil {
			return nil, err
		}
	}
	visitValue := func(hash protocol.Hash, value []byte) error {
		for _, record := range missing[hash] {
			if err := visit(record, value); err != nil {
				return err
			}
		}
		delete(missing, hash)
		return nil
	}
	for hash, value := range o.values {
		if err := visitValue(hash, value); err != nil {
			return nil, err
		}
	}
	if len(missing) == 0 {
		return missing, nil
	}
	return missing, o.base.VisitValues(visitValue)
}

// VisitRecords passes every record and the registrations that they need to visit, in no order. It fails if a requested value is missing.
func (o *Overlay) VisitRecords(withValues bool, visit func(*protocol.RecordsResponse) error) error {
	err := o.base.Store.VisitRecords(withValues, func(page *protocol.RecordsResponse) error {
		page.Records = slices.DeleteFunc(page.Records, func(record protocol.WriteWithValue) bool { return o.changed[record.Write.Key] != nil })
		return visit(page)
	})
	for chunk := range slices.Chunk(o.registrations, maxPageRecords) {
		if err == nil {
			err = visit(&protocol.RecordsResponse{Registrations: chunk})
		}
	}
	if err != nil {
		return err
	}
	page, pageBytes := new(protocol.RecordsResponse), 0
	missing, err := o.visitChanged(withValues, func(record *protocol.Write, value []byte) error {
		page.Records, pageBytes = append(page.Records, protocol.WriteWithValue{Write: *record, Value: value}), pageBytes+len(value)
		if len(page.Records) < maxPageRecords && pageBytes < maxPageBytes {
			return nil
		}
		defer func() { page, pageBytes = new(protocol.RecordsResponse), 0 }()
		return visit(page)
	})
	if err != nil {
		return err
	} else if len(missing) > 0 {
		return fmt.Errorf("the mirror lacks %d values", len(missing))
	}
	return visit(page)
}
