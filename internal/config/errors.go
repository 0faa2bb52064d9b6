package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// maxReportedErrors bounds the output for a mistake that is repeated on hundreds of nodes.
const maxReportedErrors = 20

// Error is one mistake in a cluster file.
type Error struct {
	File string
	Line int
	// Key is the path of the key, such as nodes[3].tier. It is empty for the whole document.
	Key     string
	Message string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Message)
	}
	return fmt.Sprintf("%s:%d: %s: %s", e.File, e.Line, e.Key, e.Message)
}

// keyPath locates a value. Each element is a mapping key (string) or a sequence index (int).
type keyPath []any

func (p keyPath) join(elements ...any) keyPath { return slices.Concat(p, elements) }

func (p keyPath) String() string {
	var text strings.Builder
	for _, element := range p {
		if index, ok := element.(int); ok {
			fmt.Fprintf(&text, "[%d]", index)
		} else {
			fmt.Fprintf(&text, ".%s", element)
		}
	}
	return strings.TrimPrefix(text.String(), ".")
}

// errorReport collects the mistakes in one document.
type errorReport struct {
	file       string
	root       *yaml.Node
	errors     []error
	errorCount int
}

// add records a mistake at the line of key, or of its nearest ancestor if key is absent.
func (r *errorReport) add(key keyPath, format string, arguments ...any) {
	r.addAtLine(r.findLine(key), key, format, arguments...)
}

func (r *errorReport) addAtLine(line int, key keyPath, format string, arguments ...any) {
	r.errorCount++
	if len(r.errors) < maxReportedErrors {
		r.errors = append(r.errors, &Error{File: r.file, Line: line, Key: key.String(), Message: fmt.Sprintf(format, arguments...)})
	}
}

// requireBoth reports a mistake when exactly one of two related paths under key is set.
func (r *errorReport) requireBoth(key keyPath, firstName string, first Path, secondName string, second Path) {
	if (first == "") != (second == "") {
		r.add(key.join(firstName), "expected both %s and %s, or neither", firstName, secondName)
	}
}

func (r *errorReport) findLine(key keyPath) int {
	node, line := r.root, r.root.Line
	for _, element := range key {
		if node.Kind == yaml.AliasNode {
			node = node.Alias
		}
		var child *yaml.Node
		if index, ok := element.(int); ok && index < len(node.Content) {
			child = node.Content[index]
			line = child.Line
		}
		for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
			if node.Content[index].Value == element {
				child, line = node.Content[index+1], node.Content[index].Line
			}
		}
		if child == nil {
			break
		}
		node = child
	}
	return line
}

func (r *errorReport) joinErrors() error {
	if omittedCount := r.errorCount - len(r.errors); omittedCount > 0 {
		return errors.Join(append(r.errors, fmt.Errorf("%s: %d more errors", r.file, omittedCount))...)
	}
	return errors.Join(r.errors...)
}
