package transfer

import (
	"context"
	"regexp"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// phase orders the writes of an import, so that no reader finds a reference before its target (journal/import-phases.md).
// A phase starts once every write of the earlier ones has its receipt.
type phase int

const (
	phaseNew phase = iota
	// phaseNewIndexes precedes phaseChanged, because a changed manifest may name any new file.
	phaseNewIndexes
	phaseChanged
	// phaseIndexes has the files that list packages, and phaseIndexLists those that list the indexes.
	phaseIndexes
	phaseIndexLists
	phaseEntryPoints
	// phaseLast has the keys that match SourceOptions.Last.
	phaseLast
	phaseDeletions
	phaseCount
)

// These match whole names, because a target that is taken for an index follows its reference.
var (
	entryPointPattern = regexp.MustCompile(`^(InRelease|Release(\.gpg)?|repomd\.xml(\.(asc|key))?|timestamp\.json|(.*\.)?root\.json)$`)
	indexPattern      = regexp.MustCompile(`^((Packages|Sources)(\.(gz|xz|bz2|lzma|lz4|zst))?|index\.(html?|json|yaml|v1_html|v1_json)|targets\.json)$`)
)

// findPhase returns the phase in which change is written.
func (s *Source) findPhase(change *Change) phase {
	name := strings.TrimPrefix(change.Key, s.options.Prefix)
	switch repositoryPhase := findRepositoryPhase(change.Key); {
	case change.Action == ActionDelete: // An export's tombstone can be a revocation, so it does not wait.
		return phaseNew
	case matchesAny(s.lastPatterns, name):
		return phaseLast
	case repositoryPhase == phaseIndexes && change.Action != ActionUpdate:
		return phaseNewIndexes
	case repositoryPhase != phaseNew:
		return repositoryPhase
	case change.Action == ActionUpdate:
		return phaseChanged
	}
	return phaseNew
}

// findRepositoryPhase recognizes the metadata of apt, RPM, TUF and pip repositories. It returns phaseNew for any other key.
func findRepositoryPhase(key string) phase {
	switch name := key[strings.LastIndexByte(key, '/')+1:]; {
	case entryPointPattern.MatchString(name):
		return phaseEntryPoints
	case name == "snapshot.json", strings.HasSuffix("/"+key, "/simple/index.html"):
		return phaseIndexLists
	case indexPattern.MatchString(name):
		return phaseIndexes
	}
	return phaseNew
}

// IsObsolete reports whether key is under the prefix, and is neither in the source nor excluded from it.
func (s *Source) IsObsolete(key string) bool {
	name, hasPrefix := strings.CutPrefix(key, s.options.Prefix)
	if _, isPresent := s.lineNumbers[protocol.HashBytes([]byte(key))]; !hasPrefix || isPresent || s.filter.isExcluded(name) {
		return false
	}
	if strings.HasPrefix(key, protocol.RegistrationPrefix) && !strings.HasPrefix(s.options.Prefix, protocol.RegistrationPrefix) {
		return false // The prefix "_" must not revoke every publisher.
	}
	// An omitted link may stand for a file or a directory.
	for ancestor := key; ; {
		index := strings.LastIndexByte(ancestor, '/')
		if s.skippedKeys[ancestor] || index < 0 {
			return !s.skippedKeys[ancestor]
		}
		ancestor = ancestor[:index]
	}
}

// walkPhase visits the items that the current phase compares. The first phase compares all, and defers some to the others.
func (i *importer) walkPhase(ctx context.Context, visit func(item) error) error {
	if i.phase != phaseDeletions {
		return i.source.walkUnchanged(ctx, func(next item) error {
			if i.phase != phaseNew && !i.deferredKeys[i.phase][next.key] {
				return nil
			}
			return visit(next)
		})
	}
	keys, err := i.options.ListObsoleteKeys(ctx)
	for index := 0; index < len(keys) && err == nil; index++ {
		err = visit(item{key: keys[index], record: record{isDeleted: true}})
	}
	return err
}

// deferChange reports whether change belongs to a later phase, and records it for that one.
func (i *importer) deferChange(change *Change) bool {
	if i.phase != phaseNew || i.options.DryRun || change.Action == ActionRefuse || change.Action == ActionSkip {
		return false
	}
	target := i.source.findPhase(change)
	if target == phaseNew {
		return false
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.deferredKeys[target] == nil {
		i.deferredKeys[target] = map[string]bool{}
	}
	i.deferredKeys[target][change.Key] = true
	return true
}

func (i *importer) hasPhaseWork() bool {
	return i.phase == phaseNew || len(i.deferredKeys[i.phase]) > 0 || (i.phase == phaseDeletions && i.options.ListObsoleteKeys != nil)
}
