package yamlfile

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

var (
	anyType = reflect.TypeFor[any]()
	// integerPattern has no leading zero, which is octal in YAML 1.1 and decimal in YAML 1.2.
	integerPattern = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)
)

// scalarResolver interprets each scalar by the type of its field. The library guesses
// a type from the text and then converts, which turns 0123 into "83" and 16.384 into 16.
type scalarResolver struct{ anchors map[string]ast.Node }

// resolveNode returns node without aliases, and with its scalars resolved for target. path names node in errors.
func (r scalarResolver) resolveNode(node ast.Node, target reflect.Type, path string) (_ ast.Node, err error) {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	switch node := node.(type) {
	case *ast.AnchorNode:
		r.anchors[node.Name.GetToken().Value] = node.Value
		return r.resolveNode(node.Value, target, path)
	case *ast.AliasNode:
		return r.resolveNode(r.anchors[node.Value.GetToken().Value], target, path)
	case *ast.TagNode:
		if tag := node.GetToken(); tag.Value != string(token.StringTag) {
			return nil, fmt.Errorf("line %d: tag %.64q is not supported", tag.Position.Line, tag.Value)
		}
		return r.resolveNode(node.Value, target, path)
	case *ast.MappingKeyNode:
		return r.resolveNode(node.Value, target, path)
	case *ast.LiteralNode:
		return r.resolveNode(node.Value, target, path)
	case *ast.MappingNode:
		for index := 0; index < len(node.Values) && err == nil; index++ {
			err = r.resolvePair(node.Values[index], target, path)
		}
	case *ast.SequenceNode:
		if target.Kind() == reflect.Slice {
			target = target.Elem()
		}
		for index := 0; index < len(node.Values) && err == nil; index++ {
			node.Values[index], err = r.resolveNode(node.Values[index], target, fmt.Sprintf("%s[%d]", path, index))
		}
	case *ast.NullNode:
	case ast.ScalarNode:
		resolved, err := resolveScalar(node, target)
		if err != nil {
			return nil, fmt.Errorf("line %d: %s is %.80q: %w", node.GetToken().Position.Line, path, node.GetToken().Value, err)
		}
		return resolved, nil
	}
	return node, err
}

func (r scalarResolver) resolvePair(pair *ast.MappingValueNode, target reflect.Type, path string) (err error) {
	if !pair.Key.IsMergeKey() {
		resolved, err := r.resolveNode(pair.Key, reflect.TypeFor[string](), path)
		key, isString := resolved.(*ast.StringNode)
		if !isString {
			return cmp.Or(err, fmt.Errorf("line %d: expected a string as the key", pair.Key.GetToken().Position.Line))
		}
		pair.Key, target, path = key, findFieldType(target, key.Value), strings.TrimPrefix(fmt.Sprintf("%s.%.64s", path, key.Value), ".")
	}
	pair.Value, err = r.resolveNode(pair.Value, target, path)
	return err
}

// findFieldType returns anyType for an unknown field, which the decoder reports.
func findFieldType(parent reflect.Type, name string) reflect.Type {
	if parent.Kind() == reflect.Map {
		return parent.Elem()
	} else if parent.Kind() != reflect.Struct {
		return anyType
	}
	for field := range parent.Fields() {
		if tagName, options, _ := strings.Cut(field.Tag.Get("yaml"), ","); options == "inline" {
			if found := findFieldType(field.Type, name); found != anyType {
				return found
			}
		} else if cmp.Or(tagName, strings.ToLower(field.Name)) == name {
			return field.Type
		}
	}
	return anyType
}

// resolveScalar gives the text to every target that is no number or Boolean, including one with its own UnmarshalYAML.
func resolveScalar(node ast.Node, target reflect.Type) (ast.Node, error) {
	source, zero := node.GetToken(), reflect.Zero(target)
	text := ast.String(token.DoubleQuote(source.Value, strconv.Quote(source.Value), source.Position))
	unmarshaler, isUnmarshaler := reflect.TypeAssert[encoding.TextUnmarshaler](reflect.New(target))
	switch {
	case isUnmarshaler:
		return text, unmarshaler.UnmarshalText([]byte(source.Value))
	case target == reflect.TypeFor[time.Duration]():
		if _, err := time.ParseDuration(source.Value); err != nil {
			return nil, errors.New("expected a duration with the unit ms, s, m or h, such as 168h")
		}
	case zero.CanInt() || zero.CanUint():
		return resolveInteger(source, target)
	case zero.CanFloat() && node.Type() != ast.NanType && node.Type() != ast.InfinityType:
		value, err := strconv.ParseFloat(source.Value, 64)
		if err != nil {
			return nil, errors.New("expected a number such as 0.25, without a unit or separator")
		}
		return &ast.FloatNode{BaseNode: new(ast.BaseNode), Token: source, Value: value}, nil
	case target.Kind() == reflect.Bool && node.Type() != ast.BoolType:
		return nil, errors.New("expected true or false")
	case target == anyType || target.Kind() == reflect.Bool || zero.CanFloat():
		return node, nil
	}
	return text, nil
}

func resolveInteger(source *token.Token, target reflect.Type) (_ ast.Node, err error) {
	if !integerPattern.MatchString(source.Value) {
		return nil, errors.New("expected a decimal integer without a unit, fraction, separator or leading zero")
	}
	node := ast.Integer(source)
	if reflect.Zero(target).CanInt() {
		node.Value, err = strconv.ParseInt(source.Value, 10, target.Bits())
	} else {
		node.Value, err = strconv.ParseUint(source.Value, 10, target.Bits())
	}
	if err != nil {
		return nil, fmt.Errorf("expected an integer in the range of %s", target.Kind())
	}
	return node, nil
}
