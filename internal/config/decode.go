package config

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// decoder assigns a YAML tree to structs by their yaml tags. The library's own struct
// decoding reports Go type names; this one reports the key's path and the accepted values.
// Every number and duration in a cluster file is non-negative.
type decoder struct {
	report        *errorReport
	baseDirectory string
	fieldsByType  map[reflect.Type][]structField
}

type structField struct {
	key   string
	index []int
}

// decode assigns node to target. A null leaves target at its default.
func (d *decoder) decode(node *yaml.Node, target reflect.Value, key keyPath) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if target.Kind() == reflect.Pointer {
		// An empty "jwt:" must fail validation instead of leaving the stream unprotected.
		if isNull(node) && target.Type().Elem().Kind() != reflect.Struct {
			return
		}
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	switch {
	case isNull(node):
	case target.Kind() == reflect.Struct:
		d.decodeMapping(node, target, key)
	case target.Kind() == reflect.Slice && node.Kind != yaml.SequenceNode:
		d.report.addAtLine(node.Line, key, "expected a list such as [a, b], got %s", describeNode(node))
	case target.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
		for index, element := range node.Content {
			// An element has no default, and its zero value would bypass the checks of its type.
			if isNull(cmp.Or(element.Alias, element)) {
				d.report.addAtLine(element.Line, append(key, index), "expected a value, got an empty list entry; remove its dash too")
			} else {
				d.decode(element, target.Index(index), append(key, index))
			}
		}
	case node.Kind != yaml.ScalarNode:
		d.report.addAtLine(node.Line, key, "expected a single value, got %s", describeNode(node))
	default:
		if err := d.decodeScalar(node, target); err != nil {
			d.report.addAtLine(node.Line, key, "%v", err)
		}
	}
}

func (d *decoder) decodeMapping(node *yaml.Node, target reflect.Value, key keyPath) {
	fields, found := d.fieldsByType[target.Type()]
	if !found {
		fields = listStructFields(target.Type())
		d.fieldsByType[target.Type()] = fields
	}
	if node.Kind != yaml.MappingNode {
		d.report.addAtLine(node.Line, key, "expected a mapping with the keys %s, got %s", joinKeys(fields), describeNode(node))
		return
	}
	firstLines := make([]int, len(fields))
	for index := 0; index < len(node.Content); index += 2 {
		name := node.Content[index]
		fieldKey := append(key, name.Value)
		fieldIndex := slices.IndexFunc(fields, func(field structField) bool { return field.key == name.Value })
		switch {
		case fieldIndex < 0:
			d.report.addAtLine(name.Line, fieldKey, "unknown key; expected one of %s", joinKeys(fields))
		case firstLines[fieldIndex] != 0:
			d.report.addAtLine(name.Line, fieldKey, "duplicate key; first set on line %d", firstLines[fieldIndex])
		default:
			firstLines[fieldIndex] = name.Line
			d.decode(node.Content[index+1], target.FieldByIndex(fields[fieldIndex].index), fieldKey)
		}
	}
}

func (d *decoder) decodeScalar(node *yaml.Node, target reflect.Value) error {
	unquoted := yaml.Node{Kind: yaml.ScalarNode, Value: node.Value} // The key decides the type, with or without quotation marks.
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return pointer.UnmarshalText([]byte(node.Value))
	case *Path:
		*pointer = Path(node.Value).resolve(d.baseDirectory)
	case *time.Duration:
		value, err := time.ParseDuration(node.Value)
		if err != nil || value < 0 {
			return fmt.Errorf("expected a duration such as 500ms, 30s or 2m, got %q", node.Value)
		}
		*pointer = value
	case *int:
		value, err := strconv.ParseUint(node.Value, 10, 31)
		if err != nil {
			return fmt.Errorf("expected an integer from 0 to 2147483647 without separators, got %q", node.Value)
		}
		*pointer = int(value)
	case *bool:
		if unquoted.Decode(pointer) != nil {
			return fmt.Errorf("expected true or false, got %q", node.Value)
		}
	default:
		if target.Kind() == reflect.String {
			target.SetString(node.Value)
		} else if unquoted.Decode(pointer) != nil {
			return fmt.Errorf("expected a number, got %q", node.Value)
		}
	}
	return nil
}

func listStructFields(structType reflect.Type) []structField {
	var fields []structField
	for _, field := range reflect.VisibleFields(structType) {
		if key := field.Tag.Get("yaml"); key != "" && key != "-" && !field.Anonymous {
			fields = append(fields, structField{key: key, index: field.Index})
		}
	}
	return fields
}

func joinKeys(fields []structField) string {
	keys := make([]string, len(fields))
	for index, field := range fields {
		keys[index] = field.key
	}
	return strings.Join(keys, ", ")
}

func isNull(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null"
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "a mapping"
	case yaml.SequenceNode:
		return "a list"
	}
	// The value is omitted because it may be a secret under the wrong key.
	return "a single value"
}
