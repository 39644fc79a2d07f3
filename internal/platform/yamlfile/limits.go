package yamlfile

import (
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
	// maxBytes bounds a file, both as it is written and with its aliases expanded.
	maxBytes = 1 << 20
	// maxDepth bounds the nesting by brackets and by indentation. The parser's memory is quadratic in the depth.
	maxDepth = 32
)

// parseWithinLimits refuses content that would take the decoder far more memory than its size.
func parseWithinLimits(content string) (*ast.File, error) {
	if len(content) > maxBytes {
		return nil, fmt.Errorf("file has %d bytes; the limit is %d", len(content), maxBytes)
	}
	tokens := lexer.Tokenize(content)
	if err := checkDepth(tokens); err != nil {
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
		} else if c.byteCount > maxBytes {
			c.err = fmt.Errorf("line %d: alias *%s expands the file beyond the limit of %d bytes", lineNumber, name, maxBytes)
		}
	default:
		c.byteCount += 1 + len(node.GetToken().Value)
		return c
	}
	return nil
}
