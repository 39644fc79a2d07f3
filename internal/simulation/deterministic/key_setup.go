package deterministic

import (
	"cmp"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	publishedKey             = "demo/manifest"
	publisherRegistrationKey = protocol.RegistrationPrefix + "demo"
)

var publisherKeys = deriveKeys("publisher", 3)

// keySetup is what a log has besides the writes of its one key. The zero value is an empty log in which the owner writes recordKey.
// The registration is not in the trie: every node derives it from the size of its log.
type keySetup struct {
	// initialRecord is that of a successor's initial state, or nil.
	initialRecord *protocol.Write
	// registrationVersion is 0 without a publisher. It rises by 1 at each of rotationSizes.
	registrationVersion uint64
	rotationSizes       []uint64
}

func (s *keySetup) getKey() string {
	if s.registrationVersion > 0 {
		return publishedKey
	}
	return recordKey
}

func (r *logCopy) getKey() string { return cmp.Or(r.branch, new(branch)).getKey() }

// getRegistration returns the publisher's record in the first size entries, or nil.
func (s *keySetup) getRegistration(size uint64) *protocol.Write {
	if s.registrationVersion == 0 {
		return nil
	}
	version := s.registrationVersion
	for _, rotationSize := range s.rotationSizes {
		if size >= rotationSize {
			version++
		}
	}
	key := getPublisherKey(version).Public()
	return &protocol.Write{Key: publisherRegistrationKey, Version: version, ValueHash: protocol.HashBytes(key[:])}
}

// getPublisherKey returns the same key for every second rotation, as when the owner registers it again.
func getPublisherKey(registrationVersion uint64) *protocol.PrivateKey {
	return publisherKeys[registrationVersion/2]
}

// endorseRecord returns the owner's signature on the registration of record, or nil unless a publisher has signed it.
func (w *world) endorseRecord(record *protocol.Write) *protocol.Endorsement {
	if record == nil || record.RegistrationVersion == 0 {
		return nil
	}
	registration := &protocol.Write{Key: publisherRegistrationKey, Version: record.RegistrationVersion, ValueHash: protocol.HashBytes(record.Signer[:])}
	w.identity.SignWrite(registration, ownerKey)
	return new(registration.GetEndorsement())
}
