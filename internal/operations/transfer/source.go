// Package transfer moves a directory's content in and out as files: [Import]
// writes a file tree or a JSON Lines file, and [Export] writes a verified one.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxListedProblems bounds the problems that an InputError names.
const maxListedProblems = 20

// item is one key of a Source, or the reason why a line or file is not one.
type item struct {
	key string
	// lineNumber counts from 1, and is 0 for a file of a tree, which has a path.
	lineNumber int
	path       string
	valueBytes int64
	readValue  func() ([]byte, error)
	problem    error
}

func (i *item) describeOrigin() string {
	if i.lineNumber > 0 {
		return fmt.Sprintf("line %d", i.lineNumber)
	}
	return fmt.Sprintf("file %q", i.path)
}

// SourceOptions configures OpenSource.
type SourceOptions struct {
	// Path is a directory or a JSON Lines file.
	Path string
	// Prefix is prepended to every key.
	Prefix string
	// SkipSpecialFiles omits what is neither a regular file nor a symbolic link to one inside Path.
	SkipSpecialFiles bool
	// KeyFile, if set, is the signing key's file. A tree that contains it is refused.
	KeyFile string
}

// Source is a checked input of Import.
type Source struct {
	// KeyCount counts the keys, and SkippedCount the omitted special files.
	KeyCount, SkippedCount int64

	options SourceOptions
	// walk visits the items, without Prefix, until visit returns an error.
	walk  func(visit func(item) error) error
	close func() error
}

// InputError lists the lines or files that keep a source from being imported.
type InputError struct {
	Problems     []string
	ProblemCount int
}

func (e *InputError) Error() string {
	text := "nothing was imported:\n  " + strings.Join(e.Problems, "\n  ")
	if unlistedCount := e.ProblemCount - len(e.Problems); unlistedCount > 0 {
		text += fmt.Sprintf("\n  and %d more", unlistedCount)
	}
	return text
}

// OpenSource reads the whole input once. It returns an *InputError unless every line or file is valid.
func OpenSource(ctx context.Context, options SourceOptions) (*Source, error) {
	source := &Source{options: options}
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
	if err := source.check(ctx); err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

// Close releases the input.
func (s *Source) Close() error { return s.close() }

// walkItems visits the items with their final keys, and sets the problem of one that cannot be written.
func (s *Source) walkItems(ctx context.Context, visit func(item) error) error {
	return s.walk(func(next item) error {
		next.key = s.options.Prefix + next.key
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

func (s *Source) isSkipped(next item) bool {
	return s.options.SkipSpecialFiles && errors.Is(next.problem, errSpecialFile)
}

// check refuses a repeated key too, because every rerun would write it again.
func (s *Source) check(ctx context.Context) error {
	var problems InputError
	lineNumbers := map[protocol.Hash]int{}
	err := s.walkItems(ctx, func(next item) error {
		if next.problem == nil {
			keyHash := protocol.HashBytes([]byte(next.key))
			if first, isRepeated := lineNumbers[keyHash]; !isRepeated {
				lineNumbers[keyHash] = next.lineNumber
			} else if next.problem = fmt.Errorf("key %q occurs twice", next.key); first > 0 {
				next.problem = fmt.Errorf("key %q is already on line %d", next.key, first)
			}
		}
		switch {
		case next.problem == nil:
			s.KeyCount++
		case s.isSkipped(next):
			s.SkippedCount++
		default:
			if problems.ProblemCount++; problems.ProblemCount <= maxListedProblems {
				problems.Problems = append(problems.Problems, fmt.Sprintf("%s: %v", next.describeOrigin(), unwrapPath(next.problem)))
			}
		}
		return nil
	})
	if err == nil && problems.ProblemCount > 0 {
		return &problems
	}
	return err
}

// unwrapPath drops the operation and path of a file error, since the caller names the file.
func unwrapPath(err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return pathError.Err
	}
	return err
}
