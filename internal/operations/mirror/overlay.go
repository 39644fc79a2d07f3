package mirror

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// Bounds of a page of changed records, which keep it within one message.
const (
	maxPageRecords = 512
	maxPageBytes   = 1 << 20
)

// Overlay is the store of a stopped mirror with later writes on top, in memory. It changes nothing in the mirror.
type Overlay struct {
	base *Mirror
	// changed has the records that differ from those of the store.
	changed map[string]*protocol.Write
	// removed has the keys of RemoveRecord.
	removed map[string]bool
	// disownedKeys is the argument of DropRegistrations.
	disownedKeys []protocol.PublicKey
	// registrations has every replaced version of a registration, since a record may be signed under it.
	registrations []protocol.Write
	lookup        directory.Lookup
}

// NewOverlay returns an overlay without later writes.
func (m *Mirror) NewOverlay() *Overlay {
	return &Overlay{base: m, changed: map[string]*protocol.Write{}, removed: map[string]bool{}}
}

// Clone returns an independent overlay with the same records.
func (o *Overlay) Clone() *Overlay {
	return &Overlay{base: o.base, changed: maps.Clone(o.changed), removed: maps.Clone(o.removed), disownedKeys: o.disownedKeys, registrations: slices.Clone(o.registrations)}
}

// ApplyPage applies the valid writes of page, and passes every write to visit with the rule that it breaks, or "".
// It ignores state roots, so one invalid entry does not cost the writes after it.
func (o *Overlay) ApplyPage(page *follow.Page, visit func(index uint64, write *protocol.Write, violation string)) error {
	return o.ApplyBranchPage(page, nil, visit)
}

// ApplyBranchPage is ApplyPage, but also refuses a write if the key's previous write on its branch is not the current record.
// previousWrites has the hash of that write by key, and is updated for the branch's next page. If it is nil, the check is omitted.
func (o *Overlay) ApplyBranchPage(page *follow.Page, previousWrites map[string]protocol.Hash, visit func(index uint64, write *protocol.Write, violation string)) error {
	var writes []*protocol.Write
	var indexes []uint64
	for offset, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			writes, indexes = append(writes, write), append(indexes, page.Start.Size+uint64(offset))
		}
	}
	for position, isSigned := range directory.VerifySignatures(o.base.Log, writes) {
		violation, err := o.findViolation(writes[position], isSigned, previousWrites)
		if isSigned && previousWrites != nil {
			previousWrites[writes[position].Key] = writes[position].Hash()
		}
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

// ApplyForcedDeletion applies deletion, which is in no entry, if it is a valid forced deletion.
func (o *Overlay) ApplyForcedDeletion(deletion protocol.Write) (isApplied bool, err error) {
	current, err := o.ReadRecord(deletion.Key)
	if err != nil || !deletion.IsForced {
		return false, err
	}
	deletion.SetReplacedVersion(current.GetVersion())
	if violation, err := o.findViolation(&deletion, o.base.Log.VerifyWriteSignature(&deletion) == nil, nil); err != nil || violation != "" {
		return false, err
	}
	return true, o.SetRecord(&deletion)
}

func (o *Overlay) findViolation(write *protocol.Write, isSigned bool, previousWrites map[string]protocol.Hash) (string, error) {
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
	log, err := o.GetActiveLog()
	if err != nil {
		return "", err
	}
	if violation := log.CheckTransition(write, current, registration); violation != nil {
		return violation.Error(), nil
	}
	if previous, found := previousWrites[write.Key]; found && current != nil && current.Hash() != previous {
		return fmt.Sprintf("version %d of the key is from another branch", current.Version), nil
	}
	return "", nil
}

// GetActiveLog returns the log with the entry format and the owner policies of the records.
func (o *Overlay) GetActiveLog() (_ *protocol.Log, err error) {
	log := o.base.Log.AtState(func(key string) *protocol.Write {
		record, readErr := o.ReadRecord(key)
		err = errors.Join(err, readErr)
		return record
	})
	return log, err
}

// ReadRecord returns nil for a key that was never written.
func (o *Overlay) ReadRecord(key string) (*protocol.Write, error) {
	if record := o.changed[key]; record != nil || o.removed[key] {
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

// RemoveRecord makes key one that was never written. No log does that, so ComputeRoot then visits every record.
func (o *Overlay) RemoveRecord(key string) {
	delete(o.changed, key)
	o.removed[key] = true
}

// DropRegistrations makes CreateSuccessor omit the replaced registrations that signers have signed. No record may need them.
func (o *Overlay) DropRegistrations(signers []protocol.PublicKey) { o.disownedKeys = signers }

// ComputeRoot returns the state root of the records.
func (o *Overlay) ComputeRoot() (protocol.Hash, error) {
	if len(o.removed) == 0 {
		return o.base.Store.ComputeStateRoot(maps.Values(o.changed))
	}
	state := trie.New()
	defer state.Free()
	err := o.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		for _, record := range page.Records {
			state.Load(&trie.Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: protocol.HashKey(record.Write.Key), RecordHash: record.Write.Hash()}})
		}
		return nil
	})
	state.Rehash()
	return state.Root(), err
}

// CreateSuccessor stores the records as the mirror's copy of a successor log, and verifies them against its descriptor. The caller closes the store.
func (o *Overlay) CreateSuccessor(descriptor protocol.LogDescriptor) (*directory.Store, error) {
	log := protocol.NewLog(descriptor, nil)
	path := filepath.Join(getLogPath(o.base.options.Path, log), storeDirectoryName)
	if err := os.RemoveAll(path); err != nil { // that of an interrupted run; the log is not registered yet
		return nil, err
	}
	store, err := OpenStore(path, log)
	if err != nil {
		return nil, err
	}
	if err := o.loadInitialState(store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (o *Overlay) loadInitialState(store *directory.Store) error {
	loader, err := store.NewLoader()
	if err != nil {
		return err
	}
	defer loader.Close()
	if err := o.VisitRecords(true, func(page *protocol.RecordsResponse) error {
		return loader.AddRecords(&protocol.RecordsResponse{Records: page.Records, Registrations: slices.DeleteFunc(slices.Clone(page.Registrations), func(registration protocol.Write) bool {
			return slices.Contains(o.disownedKeys, registration.Signer)
		})})
	}); err != nil {
		return err
	}
	return loader.FinishInitialState(nil)
}

// ListMissingValues reads every value, and returns the records whose value is absent or damaged.
func (o *Overlay) ListMissingValues() ([]*protocol.Write, error) {
	return o.visitAvailable(true, func(*protocol.RecordsResponse) error { return nil })
}

// ErrMissingValues means that values of current records are absent or damaged.
var ErrMissingValues = errors.New("the mirror lacks values")

// VisitRecordsExcept is VisitRecords without the records of omittedKeys, whose values may be missing.
func (o *Overlay) VisitRecordsExcept(omittedKeys map[string]bool, withValues bool, visit func(*protocol.RecordsResponse) error) error {
	missing, err := o.visitAvailable(withValues, func(page *protocol.RecordsResponse) error {
		page.Records = slices.DeleteFunc(page.Records, func(record protocol.WriteWithValue) bool { return omittedKeys[record.Write.Key] })
		return visit(page)
	})
	missing = slices.DeleteFunc(missing, func(record *protocol.Write) bool { return omittedKeys[record.Key] })
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%w: %d, among them that of key %q version %d", ErrMissingValues, len(missing), missing[0].Key, missing[0].Version)
	}
	return err
}

// VisitRecords passes every record and the registrations that they need to visit, in no order. It fails if a requested value is missing.
func (o *Overlay) VisitRecords(withValues bool, visit func(*protocol.RecordsResponse) error) error {
	return o.VisitRecordsExcept(nil, withValues, visit)
}

// visitAvailable is VisitRecords, except for the records that it returns because their value is missing.
func (o *Overlay) visitAvailable(withValues bool, visit func(*protocol.RecordsResponse) error) ([]*protocol.Write, error) {
	output := &pageBuilder{base: o.base, withValues: withValues, visit: visit}
	if err := o.addStored(output); err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(o.registrations, maxPageRecords) {
		if err := visit(&protocol.RecordsResponse{Registrations: chunk}); err != nil {
			return nil, err
		}
	}
	if err := o.addChanged(output); err != nil {
		return nil, err
	}
	return output.missing, output.flushPage()
}

// addStored adds the unchanged records. If the store lacks a value of a page, it looks for each of them by itself.
func (o *Overlay) addStored(output *pageBuilder) error {
	var lacksValues bool
	return directory.VisitPages(func(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
		page, err := o.base.Store.AnswerRecords(request)
		if lacksValues = err != nil; lacksValues {
			return o.base.Store.AnswerRecords(&protocol.RecordsRequest{After: request.After})
		}
		return page, nil
	}, output.withValues, func(page *protocol.RecordsResponse) error {
		page.Records = slices.DeleteFunc(page.Records, func(record protocol.WriteWithValue) bool {
			return o.changed[record.Write.Key] != nil || o.removed[record.Write.Key]
		})
		if !lacksValues {
			return output.visit(page)
		}
		for _, record := range page.Records {
			if err := output.addRecord(&record.Write, nil); err != nil {
				return err
			}
		}
		return output.visit(&protocol.RecordsResponse{Registrations: page.Registrations})
	})
}

// addChanged looks for the values in the pending pages first.
func (o *Overlay) addChanged(output *pageBuilder) error {
	remaining := map[protocol.Hash][]*protocol.Write{}
	for _, record := range o.changed {
		remaining[record.ValueHash] = append(remaining[record.ValueHash], record)
	}
	addRecords := func(valueHash protocol.Hash, value []byte) error {
		for _, record := range remaining[valueHash] {
			if err := output.addRecord(record, value); err != nil {
				return err
			}
		}
		delete(remaining, valueHash)
		return nil
	}
	if output.withValues {
		if err := o.base.VisitValues(addRecords); err != nil {
			return err
		}
	}
	for valueHash := range remaining {
		if err := addRecords(valueHash, nil); err != nil {
			return err
		}
	}
	return nil
}

// pageBuilder collects single records into pages for visit.
type pageBuilder struct {
	base       *Mirror
	withValues bool
	visit      func(*protocol.RecordsResponse) error

	records   []protocol.WriteWithValue
	byteCount int
	missing   []*protocol.Write
}

// addRecord looks the value up if it is needed and nil.
func (b *pageBuilder) addRecord(record *protocol.Write, value []byte) (err error) {
	if b.withValues && hasValue(record) && value == nil {
		if value, err = b.base.findValue(record); value == nil {
			b.missing = append(b.missing, record)
			return err
		}
	}
	b.records, b.byteCount = append(b.records, protocol.WriteWithValue{Write: *record, Value: value}), b.byteCount+len(value)
	if len(b.records) < maxPageRecords && b.byteCount < maxPageBytes {
		return nil
	}
	return b.flushPage()
}

func (b *pageBuilder) flushPage() error {
	page := &protocol.RecordsResponse{Records: b.records}
	b.records, b.byteCount = nil, 0
	return b.visit(page)
}
