package reference

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

// listKeys returns the dotted paths, each after prefix, of the YAML keys under valueType that hold no mapping.
func listKeys(prefix string, valueType reflect.Type) (keys []string) {
	for valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	if valueType.Kind() != reflect.Struct {
		return []string{strings.TrimSuffix(prefix, ".")}
	}
	for field := range valueType.Fields() {
		switch key := field.Tag.Get("yaml"); key {
		case "-", "":
		case ",inline":
			keys = append(keys, listKeys(prefix, field.Type)...)
		default:
			keys = append(keys, listKeys(prefix+key+".", field.Type)...)
		}
	}
	return keys
}

func TestEveryClusterFileKeyIsDocumented(t *testing.T) {
	const page = "docs/configuration.md"
	var documented []string
	for section := range strings.SplitSeq(readFile(t, page), "\n## ") {
		prefix := ""
		if heading := findCaptures("^`(\\w+)`\n", section); heading != nil {
			prefix = heading[0] + "."
		}
		for _, key := range listTableNames(section) {
			documented = append(documented, prefix+key)
		}
	}
	compareNames(t, page, listKeys("", reflect.TypeFor[config.Cluster]()), documented)
}

// The names come from the source code, because a scrape omits each labelled metric that has no series yet.
func TestEveryMetricIsDocumented(t *testing.T) {
	const page = "docs/monitoring.md"
	var defined []string
	for name, source := range readFiles(t, ".go") {
		if strings.HasPrefix(name, "internal/") && !strings.HasSuffix(name, "_test.go") {
			defined = append(defined, findCaptures(`"segrelay_(\w*[a-z])"`, source)...)
		}
	}
	for _, name := range findCaptures(`"([a-z]+_\w+)",`, readFile(t, "internal/publisher/metrics.go")) {
		defined = append(defined, "publisher_"+name)
	}
	_, section, _ := strings.Cut(readFile(t, page), "\n## Metrics\n")
	section, _, _ = strings.Cut(section, "\n## ")
	compareNames(t, page, defined, listTableNames(section))

	for name, markdown := range readFiles(t, ".md") {
		for _, cited := range findCaptures("`segrelay_([a-z_]*[a-z])[`{]", markdown) {
			if !slices.Contains(defined, cited) {
				t.Errorf("%s cites the metric segrelay_%s, which does not exist", name, cited)
			}
		}
	}
}
