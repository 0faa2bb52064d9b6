package config

import (
	"bytes"
	_ "embed"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"text/template"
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
