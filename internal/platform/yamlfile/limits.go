package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

const (
	// MaxBytes bounds a file, both as it is written and with its aliases expanded.
	MaxBytes = 1 << 20
	// maxDepth bounds the nesting by brackets and by indentation. The parser's memory is quadratic in the depth.
	maxDepth = 32
	// The parser's time is quadratic in the names of a mapping, and each node has a copy of the names that lead to it.
	maxNames, maxTokens, maxPathBytes = 20_000, 200_000, 1024
)

// parseWithinLimits refuses content that would take the decoder far more memory than its size.
func parseWithinLimits(content string) (*ast.File, error) {
	if len(content) > MaxBytes {
		return nil, fmt.Errorf("file has %d bytes; the limit is %d", len(content), MaxBytes)
	}
	tokens := lexer.Tokenize(content)
	if err := cmp.Or(checkDepth(tokens), checkNames(tokens)); err != nil {
		return nil, err
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, errors.New(yaml.FormatError(err, false, false))
	}
	counter := &expansionCounter{anchorBytes: map[string]int{}}
	for _, document := range file.Docs {
		ast.Walk(counter, document.Body)
	}
	return file, counter.err
}

func checkDepth(tokens token.Tokens) error {
	bracketDepth := 0
	var columns []int // of the open block collections, ascending
	openCollection := func(column int) {
		index, _ := slices.BinarySearch(columns, column)
		columns = append(columns[:index], column)
	}
	for _, next := range tokens {
		switch next.Type {
		case token.SequenceStartType, token.MappingStartType:
			bracketDepth++
		case token.SequenceEndType, token.MappingEndType:
			bracketDepth = max(0, bracketDepth-1)
		case token.SequenceEntryType, token.MappingKeyType:
			openCollection(next.Position.Column)
		case token.MappingValueType:
			if bracketDepth == 0 && next.Prev != nil {
				openCollection(next.Prev.Position.Column)
			}
		default:
		}
		if bracketDepth+len(columns) > maxDepth {
			return fmt.Errorf("line %d: nesting exceeds the limit of %d levels", next.Position.Line, maxDepth)
		}
	}
	return nil
}

// checkNames bounds the number of tokens and names, and the path of each name.
func checkNames(tokens token.Tokens) error {
	if len(tokens) > maxTokens {
		return fmt.Errorf("file has %d tokens; the limit is %d", len(tokens), maxTokens)
	}
	type openName struct{ bracketDepth, indentation, pathBytes int }
	path := []openName{{indentation: -1}}
	var current openName
	lineNumber, nameCount := 0, 0
	for index, next := range tokens {
		if next.Position.Line != lineNumber && next.Type != token.SequenceEntryType {
			if lineNumber = next.Position.Line; current.bracketDepth == 0 {
				current.indentation = next.Position.Column
			}
		}
		switch next.Type {
		case token.SequenceStartType, token.MappingStartType:
			current.bracketDepth++
		case token.SequenceEndType, token.MappingEndType:
			current.bracketDepth = max(0, current.bracketDepth-1)
		case token.MappingValueType:
			for last := path[len(path)-1]; cmp.Or(cmp.Compare(last.bracketDepth, current.bracketDepth), cmp.Compare(last.indentation, current.indentation)) >= 0; last = path[len(path)-1] {
				path = path[:len(path)-1]
			}
			current.pathBytes = path[len(path)-1].pathBytes + 1 + len(tokens[max(0, index-1)].Value)
			switch path, nameCount = append(path, current), nameCount+1; {
			case current.pathBytes > maxPathBytes:
				return fmt.Errorf("line %d: the name and those above it exceed the limit of %d bytes", lineNumber, maxPathBytes)
			case nameCount > maxNames:
				return fmt.Errorf("line %d: the file exceeds the limit of %d names", lineNumber, maxNames)
			}
		default:
		}
	}
	return nil
}

// expansionCounter computes the size of a document with its aliases expanded, without expanding them.
type expansionCounter struct {
	anchorBytes map[string]int
	byteCount   int
	err         error
}

// Visit implements ast.Visitor.
func (c *expansionCounter) Visit(node ast.Node) ast.Visitor {
	if node == nil || c.err != nil {
		return nil
	}
	lineNumber := node.GetToken().Position.Line
	switch node := node.(type) {
	case *ast.AnchorNode:
		// The decoder resolves a repeated name to any of its anchors, not to the preceding one.
		name, start := node.Name.GetToken().Value, c.byteCount
		ast.Walk(c, node.Value)
		if _, isRepeated := c.anchorBytes[name]; isRepeated {
			c.err = fmt.Errorf("line %d: anchor &%s is defined twice", lineNumber, name)
		}
		c.anchorBytes[name] = c.byteCount - start
	case *ast.AliasNode:
		name := node.Value.GetToken().Value
		size, isDefined := c.anchorBytes[name]
		if c.byteCount += size; !isDefined {
			c.err = fmt.Errorf("line %d: alias *%s does not follow a complete anchor &%s", lineNumber, name, name)
		} else if c.byteCount > MaxBytes {
			c.err = fmt.Errorf("line %d: alias *%s expands the file beyond the limit of %d bytes", lineNumber, name, MaxBytes)
		}
	default:
		c.byteCount += 1 + len(node.GetToken().Value)
		return c
	}
	return nil
}
