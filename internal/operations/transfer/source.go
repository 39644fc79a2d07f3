// Package transfer moves a directory's content in and out as files: [Import]
// writes a file tree or a JSON Lines file, and [Export] writes a verified one.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxListedProblems bounds the problems that an InputError names.
const maxListedProblems = 20

// item is one key of a Source, or the reason why a line, a file or the whole input cannot be imported.
type item struct {
	key string
	record
	// lineNumber counts from 1, and is 0 for a file of a tree, which has a path.
	lineNumber int
	path       string
	valueBytes int64
	read       func() ([]byte, error)
	// mayBeSecret is false if the value has been published before, or the user has allowed it.
	mayBeSecret bool
	problem     error
	// checkedExport is the item's source, if that is an export and OpenSource has returned it.
	checkedExport *Source
}

// describeProblem returns problem with the line or file that has it.
func (i *item) describeProblem(problem error) string {
	switch {
	case i.lineNumber > 0:
		return fmt.Sprintf("line %d: %v", i.lineNumber, problem)
	case i.path != "":
		return fmt.Sprintf("file %q: %v", i.path, unwrapPath(problem))
	}
	return problem.Error()
}

// readValue returns the value and its hash. It checks the content at every call, since a file may change.
func (i *item) readValue() (value []byte, hash protocol.Hash, err error) {
	if i.isDeleted {
		return nil, hash, i.checkUnchanged(hash)
	}
	if value, err = i.read(); err != nil {
		return nil, hash, err
	}
	if hash = protocol.HashBytes(value); i.version > 0 && hash != i.valueHash {
		return nil, hash, fmt.Errorf("the export is damaged: the value of %d bytes has SHA-256 %.16s; expected %.16s", len(value), hash, i.valueHash)
	} else if i.mayBeSecret {
		err = checkContent(value)
	}
	return value, hash, cmp.Or(err, i.checkUnchanged(hash))
}

// checkUnchanged refuses a record of an export, with valueHash, that OpenSource has not read.
func (i *item) checkUnchanged(valueHash protocol.Hash) error {
	if i.checkedExport == nil {
		return nil
	}
	hash := record{version: i.version, valueHash: valueHash}.computeHash(strings.TrimPrefix(i.key, i.checkedExport.options.Prefix))
	if _, found := slices.BinarySearchFunc(i.checkedExport.recordHashes, hash, compareHashes); !found {
		return fmt.Errorf("key %q differs from the export that was checked", i.key)
	}
	return nil
}

// SourceOptions configures OpenSource.
type SourceOptions struct {
	// Path is a directory or a JSON Lines file.
	Path string
	// Prefix is prepended to every key. It must not end in a letter or a digit.
	Prefix string
	// SkipSpecialFiles omits what is no regular file, directory or symbolic link to one inside Path.
	SkipSpecialFiles bool
	// KeyFile, if set, is the signing key's file. A tree that contains it is refused.
	KeyFile string
	// Exclude has the patterns of the paths or keys to omit, without Prefix.
	Exclude []string
	// AllowSensitive has the patterns of those to import although they look like secrets.
	AllowSensitive []string
	// Last has the patterns of those to write after all others.
	Last []string
	// ExpectedDigest, unless zero, is the Manifest.Digest that the export returned.
	ExpectedDigest protocol.Hash
	// AllowUnverified opens an export without ExpectedDigest. It is off by default because a forged export could then
	// bring back revoked keys; turn it on if no digest was kept and the file is trusted (journal/bug-unverifiable-exports.md).
	AllowUnverified bool
	// ExpectedKeyCount is the number of keys that a JSON Lines export of format version 1 reported. Such a file needs it or ExpectedDigest.
	ExpectedKeyCount int
}

// Source is a checked input of Import.
type Source struct {
	// KeyCount counts the keys, deleted ones included, and SkippedCount the omitted special files.
	KeyCount, SkippedCount int64
	// IsExport says that the input is an earlier state of a directory, so importing it could undo later writes.
	IsExport bool
	// ExportedLog and ExportedHead are those that the export's manifest names. They are zero without a manifest.
	ExportedLog  protocol.Hash
	ExportedHead protocol.TreeHead
	// OmittedCount is that of the export's manifest.
	OmittedCount int64
	// Digest covers the keys that are not excluded, without Prefix, with their versions and values.
	Digest protocol.Hash
	// LargeKeys have values that a server keeps apart from their records.
	LargeKeys []string

	options SourceOptions
	filter  filter
	// lastPatterns is the compiled SourceOptions.Last.
	lastPatterns []string
	// lineNumbers has the hash of every key.
	lineNumbers map[protocol.Hash]int
	skippedKeys map[string]bool
	// recordHashes has the sorted hashes that Digest covers, if IsExport.
	recordHashes []protocol.Hash
	// keySequenceHash is the result of chainKey for all keys, in the order of walk.
	keySequenceHash protocol.Hash
	// unversionedLineCount is 0 unless the input has the layout of a JSON Lines export of format version 1.
	unversionedLineCount int
	// walk visits the items that are not excluded, without Prefix, until visit returns an error.
	walk  func(visit func(item) error) (isExport bool, err error)
	close func() error
}

// InputError lists the lines or files that keep a source from being imported.
type InputError struct {
	Problems     []string
	ProblemCount int
	// HasSensitive says that a problem is a file or value that looks like a secret.
	HasSensitive bool
}

func newInputError(format string, arguments ...any) error {
	return &InputError{Problems: []string{fmt.Sprintf(format, arguments...)}, ProblemCount: 1}
}

func (e *InputError) Error() string {
	return "nothing was imported:" + formatList(e.Problems, e.ProblemCount)
}

// formatList indents lines, which are the first of totalCount.
func formatList(lines []string, totalCount int) string {
	text := "\n  " + strings.Join(lines, "\n  ")
	if unlistedCount := totalCount - len(lines); unlistedCount > 0 {
		text += fmt.Sprintf("\n  and %d more", unlistedCount)
	}
	return text
}

// CheckPrefix refuses a value of --prefix that does not end in a separator.
func CheckPrefix(prefix string) error {
	if last, _ := utf8.DecodeLastRuneInString(prefix); unicode.In(last, unicode.Letter, unicode.Number, unicode.Mark) {
		return fmt.Errorf("--prefix %q would give %q the key %q; pass %q, or end it in another separator", prefix, "file", prefix+"file", prefix+"/")
	}
	return nil
}

// OpenSource reads the whole input once. It returns an *InputError unless every line
// or file is valid, none looks like a secret, and an export is complete, undamaged and has its expected digest.
func OpenSource(ctx context.Context, options SourceOptions) (*Source, error) {
	if err := CheckPrefix(options.Prefix); err != nil {
		return nil, err
	}
	filter, err := newFilter(options.Prefix, options.Exclude, options.AllowSensitive)
	lastPatterns, lastErr := compilePatterns("--last", options.Prefix, options.Last)
	if err := errors.Join(err, lastErr); err != nil {
		return nil, err
	}
	source := &Source{options: options, filter: filter, lastPatterns: lastPatterns, lineNumbers: map[protocol.Hash]int{}, skippedKeys: map[string]bool{}}
	info, err := os.Stat(options.Path)
	switch {
	case err != nil:
	case info.IsDir():
		err = source.openTree()
	case info.Mode().IsRegular():
		err = source.openLines()
	default:
		err = fmt.Errorf("%s is neither a directory nor a regular file; the input is read twice, so save it to a file first", options.Path)
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(source.check(ctx), source.checkKeyCount(), source.requireDigest()); err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

// Close releases the input.
func (s *Source) Close() error { return s.close() }

// walkItems visits the items with their final keys, and sets the problem of one that cannot be written.
func (s *Source) walkItems(ctx context.Context, visit func(item) error) (isExport bool, err error) {
	return s.walk(func(next item) error {
		if next.key = s.options.Prefix + next.key; s.IsExport {
			next.checkedExport = s
		}
		if next.problem == nil {
			next.problem = protocol.ValidateKey(next.key)
		}
		if next.problem == nil && next.valueBytes > protocol.MaxValueBytes {
			next.problem = fmt.Errorf("value has %d bytes; the limit is %d", next.valueBytes, protocol.MaxValueBytes)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return visit(next)
	})
}

// walkUnchanged visits the items to import, and fails unless they have the keys that OpenSource has checked.
// Otherwise an index could be published without a package that appeared after the first phase.
func (s *Source) walkUnchanged(ctx context.Context, visit func(item) error) error {
	var keySequenceHash protocol.Hash
	_, err := s.walkItems(ctx, func(next item) error {
		if s.isSkipped(next) {
			return nil
		}
		if next.problem != nil {
			return newChangedInputError(&next, next.problem)
		}
		keySequenceHash = chainKey(keySequenceHash, next.key)
		return visit(next)
	})
	if err == nil && keySequenceHash != s.keySequenceHash {
		return newChangedInputError(new(item), fmt.Errorf("its keys are not the %d that were checked", s.KeyCount))
	}
	return err
}

func newChangedInputError(changed *item, problem error) error {
	return fmt.Errorf("the input changed during the import: %s", changed.describeProblem(problem))
}

func (s *Source) isSkipped(next item) bool {
	return s.options.SkipSpecialFiles && errors.Is(next.problem, errSpecialFile)
}

// check refuses a repeated key too, because every rerun would write it again.
func (s *Source) check(ctx context.Context) error {
	var problems InputError
	var recordHashes []protocol.Hash
	isExport, err := s.walkItems(ctx, func(next item) error {
		if next.problem == nil {
			_, next.valueHash, next.problem = next.readValue()
		}
		if next.problem == nil {
			keyHash := protocol.HashBytes([]byte(next.key))
			if first, isRepeated := s.lineNumbers[keyHash]; !isRepeated {
				s.lineNumbers[keyHash] = next.lineNumber
			} else if next.problem = fmt.Errorf("key %q occurs twice", next.key); first > 0 {
				next.problem = fmt.Errorf("key %q is already on line %d", next.key, first)
			}
		}
		switch {
		case next.problem == nil:
			s.KeyCount, s.keySequenceHash = s.KeyCount+1, chainKey(s.keySequenceHash, next.key)
			recordHashes = append(recordHashes, next.computeHash(strings.TrimPrefix(next.key, s.options.Prefix)))
			if next.valueBytes > directory.MaxInlineValueBytes {
				s.LargeKeys = append(s.LargeKeys, next.key)
			}
		case s.isSkipped(next):
			s.SkippedCount, s.skippedKeys[next.key] = s.SkippedCount+1, true
		default:
			problems.HasSensitive = problems.HasSensitive || errors.Is(next.problem, errSensitive)
			if problems.ProblemCount++; problems.ProblemCount <= maxListedProblems {
				problems.Problems = append(problems.Problems, next.describeProblem(next.problem))
			}
		}
		return nil
	})
	if err == nil && problems.ProblemCount > 0 {
		return &problems
	}
	s.Digest = computeDigest(recordHashes)
	// The digest does not cover the marks by which an export of format version 1 is recognized.
	if s.IsExport = isExport || s.options.ExpectedDigest != (protocol.Hash{}); s.IsExport {
		s.recordHashes = recordHashes
	}
	if expected := s.options.ExpectedDigest; err == nil && expected != (protocol.Hash{}) && s.Digest != expected {
		return newInputError("the export is altered, or is another one: it has digest %s; --digest is %s", s.Digest, expected)
	}
	return err
}

// requireDigest refuses an export that nothing outside its own files vouches for.
func (s *Source) requireDigest() error {
	if !s.IsExport || s.options.ExpectedDigest != (protocol.Hash{}) || s.options.AllowUnverified {
		return nil
	}
	return newInputError("the input is an export, and a deliberate change of it could bring back revoked keys; " +
		"pass --digest with the hash that 'tallyrod export' printed, or --allow-unverified if there is none and nobody can have changed the export")
}

// checkKeyCount refuses an export without a manifest unless the caller has shown it to be complete.
func (s *Source) checkKeyCount() error {
	switch actual, expected := s.unversionedLineCount, s.options.ExpectedKeyCount; {
	case actual == expected, expected == 0 && s.options.ExpectedDigest != protocol.Hash{}:
		return nil
	case actual == 0:
		return newInputError("--key-count applies only to an unchanged JSON Lines export of format version 1")
	case expected == 0:
		return newInputError("a JSON Lines export of format version 1 has no manifest, so this file of %d keys may be truncated; "+
			"pass --key-count with the number of keys that 'tallyrod export' printed", actual)
	default:
		return newInputError("the export is incomplete or altered: it has %d keys; --key-count is %d", actual, expected)
	}
}

// unwrapPath drops the operation and path of a file error, since the caller names the file.
func unwrapPath(err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return pathError.Err
	}
	return err
}
