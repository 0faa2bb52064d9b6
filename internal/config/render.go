package config

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"text/template"

	"go.yaml.in/yaml/v4"
)

//go:embed cluster.yaml.tmpl
var clusterTemplate string

// plainScalarPattern matches the strings that need no quotes in a YAML flow collection.
var plainScalarPattern = regexp.MustCompile(`^\w([\w./:-]*\w)?$`)

// Render returns cluster as a commented cluster file with one line per stream and node.
// It does not validate cluster.
func Render(cluster *Cluster) ([]byte, error) {
	formatFlow := func(value any) string { return formatFlowValue(reflect.ValueOf(value)) }
	file := template.New("cluster").Funcs(template.FuncMap{"formatFlow": formatFlow})
	template.Must(template.Must(file.Parse(clusterTemplate)).New("viewer").Parse(viewerTemplate))
	var content bytes.Buffer
	if err := file.Execute(&content, cluster); err != nil {
		return nil, fmt.Errorf("render cluster file: %w", err)
	}
	return content.Bytes(), nil
}

// AppendNodes returns content, a cluster file whose last key is nodes, with one more line per node.
// Comments and layout are kept. It does not validate the result.
func AppendNodes(content []byte, nodes []Node) ([]byte, error) {
	root, err := parseDocument("cluster file", content)
	if err != nil {
		return nil, err
	}
	count := len(root.Content)
	if count < 2 || root.Content[count-2].Value != "nodes" || root.Content[count-1].Style&yaml.FlowStyle != 0 {
		return nil, errors.New(`append nodes: expected "nodes:" as the last key of the cluster file, with one "-" per node`)
	}
	indentation := strings.Repeat(" ", root.Content[count-1].Column-1)
	content = append(bytes.Clone(bytes.TrimRight(content, "\n")), '\n')
	for _, node := range nodes {
		content = fmt.Appendf(content, "%s- %s\n", indentation, formatFlowValue(reflect.ValueOf(node)))
	}
	return content, nil
}

// formatFlowValue returns value in YAML flow style, omitting the zero fields of structs.
func formatFlowValue(value reflect.Value) string {
	var elements []string
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Struct:
		for _, field := range listStructFields(value.Type()) {
			if element := value.FieldByIndex(field.index); !element.IsZero() {
				elements = append(elements, field.key+": "+formatFlowValue(element))
			}
		}
		return "{" + strings.Join(elements, ", ") + "}"
	case reflect.Slice:
		for index := range value.Len() {
			elements = append(elements, formatFlowValue(value.Index(index)))
		}
		return "[" + strings.Join(elements, ", ") + "]"
	}
	text := fmt.Sprint(value.Interface())
	if plainScalarPattern.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	return strconv.Quote(text)
}
