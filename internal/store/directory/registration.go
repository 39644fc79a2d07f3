package directory

import (
	"encoding/binary"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// registrationID names one version of a publisher's registration.
type registrationID struct {
	name    string
	version uint64
}

// getRegisteredName returns the publisher name that key registers, or false for an ordinary key.
// The activation and the owner policies also authorize other writes, so each is held like a registration, under its key.
func getRegisteredName(key string) (string, bool) {
	if protocol.IsReservedKey(key) {
		return key, true
	}
	return strings.CutPrefix(key, protocol.RegistrationPrefix)
}

// getPublisherName returns the name whose registration governs key. It is
// protocol.GetRegistrationKey without the prefix, which saves an allocation.
func getPublisherName(key string) string {
	name, _, _ := strings.Cut(key, "/")
	return name
}

// registry holds every version of every registration.
type registry struct {
	versions map[registrationID]*protocol.Write
	// current holds the registrations that are in the state trie, by name.
	current map[string]*protocol.Write
	// corrections maps database keys to their verified registrations, or to nil, until the dataset is activated.
	corrections map[string]*protocol.Write
	// log has the entry format and the owner policies of current.
	log *protocol.Log
}

// findRegistration returns the registration under which a publisher signed record, or nil.
func (r *registry) findRegistration(record *protocol.Write) *protocol.Write {
	if record.RegistrationVersion == 0 {
		return nil
	}
	return r.versions[registrationID{getPublisherName(record.Key), record.RegistrationVersion}]
}

// setCurrent records write if it is a registration.
func (r *registry) setCurrent(write *protocol.Write) {
	if name, found := getRegisteredName(write.Key); found {
		registration := new(*write)
		r.current[name], r.versions[registrationID{name, write.Version}] = registration, registration
	}
	if protocol.IsReservedKey(write.Key) {
		r.log = r.log.AtState(func(key string) *protocol.Write { return r.current[key] })
	}
}

// putRegistration adds write to changes if it is a registration.
func (k keyspace) putRegistration(changes *batch, write *protocol.Write) {
	if _, found := getRegisteredName(write.Key); found {
		changes.set(k.makeRegistrationKey(write), write)
	}
}

func (k keyspace) makeRegistrationKey(registration *protocol.Write) []byte {
	return binary.BigEndian.AppendUint64(k.makeHashKey(kindRegistration, new(protocol.HashKey(registration.Key))), registration.Version)
}

// correctRegistrations makes the loaded versions agree with applied, the registrations that the state root covers. The owner
// also signs registrations that never apply, and a listing or snapshot may contain those or omit the applied ones.
func (r *registry) correctRegistrations(k keyspace, applied []*protocol.Write) {
	for _, registration := range applied {
		name, _ := getRegisteredName(registration.Key)
		if stored := r.versions[registrationID{name, registration.Version}]; stored == nil || *stored != *registration {
			r.corrections[string(k.makeRegistrationKey(registration))] = registration
		}
		r.setCurrent(registration)
	}
	for id, registration := range r.versions {
		if id.version > r.current[id.name].GetVersion() {
			r.corrections[string(k.makeRegistrationKey(registration))] = nil
			delete(r.versions, id)
		}
	}
}

// checkSigners needs the corrected registrations, which include the owner policies.
func (r *registry) checkSigners() error {
	for _, registration := range r.versions {
		if r.log.CheckRecord(registration, nil) != nil {
			return corruptf("registration %q version %d is not signed by the owner", registration.Key, registration.Version)
		}
	}
	return nil
}

// putCorrections moves corrections to changes.
func (r *registry) putCorrections(changes *batch) {
	for key, registration := range r.corrections {
		if registration == nil {
			changes.delete([]byte(key))
		} else {
			changes.set([]byte(key), registration)
		}
	}
	r.corrections = nil
}

// GetActiveLog returns the store's log with the entry format and the owner policies of its current state.
func (s *Store) GetActiveLog() (log *protocol.Log, err error) {
	err = s.runReader(func(current *dataset) error {
		log = current.registry.log
		return nil
	})
	return log, err
}
