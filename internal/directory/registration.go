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
func getRegisteredName(key string) (string, bool) {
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
}

// putRegistration adds write to changes if it is a registration.
func (k keyspace) putRegistration(changes *batch, write *protocol.Write) {
	if _, found := getRegisteredName(write.Key); found {
		keyHash := protocol.HashKey(write.Key)
		changes.set(binary.BigEndian.AppendUint64(k.makeHashKey(kindRegistration, &keyHash), write.Version), write)
	}
}
