package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

var errNoExport = errors.New("the tree is no export")

// readManifest returns the manifest of an exported tree. It refuses a tree that has only other parts of an export.
func (t *tree) readManifest() (*Manifest, error) {
	names, err := listDirectory(t.root.Name())
	if err != nil {
		return nil, err
	}
	registrations := strings.TrimSuffix(protocol.RegistrationPrefix, "/")
	switch {
	case slices.Contains(names, metadataDirectory):
	case slices.ContainsFunc(names, func(name string) bool { return stagingNamePattern.MatchString(name) && !t.filter.isExcluded(name) }):
		return nil, fmt.Errorf("%s has a directory %s, which is not a complete export", t.root.Name(), stagingPattern)
	case slices.Contains(names, registrations) && !t.filter.isExcluded(registrations):
		return nil, fmt.Errorf("%s has %s but is not a complete export: the hidden directory %s is missing; copy it too, or pass --exclude %[2]s to import the rest as ordinary files",
			t.root.Name(), registrations, metadataDirectory)
	default:
		return nil, errNoExport
	}
	content, err := readRegularFile(t.root, manifestPath)
	if err != nil {
		return nil, fmt.Errorf("%s has %s but is not a complete export: %w", t.root.Name(), metadataDirectory, err)
	}
	manifest := new(Manifest)
	if err = protocol.DecodeJSON(content, manifest); err == nil && manifest.FormatVersion == 0 {
		err = errors.New("format_version is missing")
	}
	if err := cmp.Or(checkFormatVersion(manifest.FormatVersion), err); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestPath, err)
	}
	return manifest, nil
}

// walkExport visits the keys of an exported tree, and a problem for each difference from manifest.
func (t *tree) walkExport(manifest *Manifest, visit func(item) error) error {
	visitIncluded := func(next item) error {
		if next.key != "" && t.filter.isExcluded(next.key) {
			return nil
		}
		return visit(next)
	}
	if manifest.FormatVersion == unversionedFormat {
		return t.walkUnversionedExport(manifest, visitIncluded)
	}
	unvisited, err := t.readRecords(manifest)
	if err != nil {
		return visit(item{path: recordsPath, problem: err})
	}
	err = t.walkValueFiles(func(next item) error {
		if stated := unvisited[next.key]; next.problem == nil && stated.version > 0 && !stated.isDeleted {
			next.record = stated
			delete(unvisited, next.key)
		} else if next.problem == nil {
			next.problem = errors.New("it is no part of the export; remove it or pass --exclude")
		}
		return visitIncluded(next)
	})
	for _, key := range slices.Sorted(maps.Keys(unvisited)) {
		next := item{key: key, record: unvisited[key]}
		if !next.isDeleted {
			next.problem = fmt.Errorf("the export is incomplete: the file of key %q is missing", key)
		}
		if err == nil {
			err = visitIncluded(next)
		}
	}
	return err
}

// walkUnversionedExport compares the files with the counts of manifest, which states nothing else about them.
func (t *tree) walkUnversionedExport(manifest *Manifest, visit func(item) error) error {
	var actual Totals
	err := t.walkValueFiles(func(next item) error {
		if next.problem == nil {
			if actual.KeyCount, actual.ValueBytes = actual.KeyCount+1, actual.ValueBytes+next.valueBytes; isEscaped(next.path) {
				actual.EscapedCount++
			}
		}
		return visit(next)
	})
	if err != nil || actual == manifest.Totals {
		return err
	}
	return visit(item{problem: fmt.Errorf("the export is incomplete or altered: it has %d keys, %d of them escaped, with %d value bytes; its manifest states %d, %d and %d",
		actual.KeyCount, actual.EscapedCount, actual.ValueBytes, manifest.KeyCount, manifest.EscapedCount, manifest.ValueBytes)})
}

// walkValueFiles visits the files of an exported tree that are not metadata, each with its key.
func (t *tree) walkValueFiles(visit func(item) error) error {
	isMetadata := func(name string) bool {
		return name == manifestPath || name == recordsPath || isEscaped(name) && strings.HasSuffix(name, keyNameSuffix)
	}
	return t.walkFiles(isMetadata, func(file treeFile) error {
		next := t.newItem(file)
		if next.problem == nil && isEscaped(file.path) {
			if key, err := readRegularFile(t.root, file.path+keyNameSuffix); err != nil {
				next.path, next.problem = file.path+keyNameSuffix, err
			} else {
				next.key = string(key)
			}
			if next.problem == nil && protocol.HashKey(next.key).String() != path.Base(file.path) {
				next.problem = fmt.Errorf("the export is damaged: the file's name is not the hash of its key %q", next.key)
			}
		}
		return visit(next)
	})
}

func isEscaped(name string) bool { return path.Dir(name) == escapedDirectory }

// readRecords returns the record of each key, after it has compared them with manifest.
func (t *tree) readRecords(manifest *Manifest) (map[string]record, error) {
	file, err := t.root.Open(recordsPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	records := map[string]record{}
	var actual Totals
	err = scanLines(file, func(lineNumber int, parsed *line, problem error) error {
		if problem != nil {
			return fmt.Errorf("line %d: %w", lineNumber, problem)
		}
		records[parsed.Key] = parsed.getRecord()
		actual.addRecord(parsed.Key, parsed.getRecord())
		return nil
	})
	return records, cmp.Or(err, manifest.checkRecords(actual))
}
