package reference

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

var repository = os.DirFS("../..")

// readFiles returns the content, by path, of the repository's files whose names end in suffix.
// It omits dependencies and build output.
func readFiles(t *testing.T, suffix string) map[string]string {
	files := map[string]string{}
	testutil.Must(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "node_modules", "vendor"}, path.Base(name)):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(name, suffix):
			files[name] = readFile(t, name)
		}
		return nil
	}))
	return files
}

func readFile(t *testing.T, name string) string {
	content, err := fs.ReadFile(repository, name)
	testutil.Must(t, err)
	return string(content)
}

// findCaptures returns the first group of each match of pattern in text.
func findCaptures(pattern, text string) (captures []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

// listTableNames returns the code spans in the first column of the tables in markdown, without their {labels}.
func listTableNames(markdown string) (names []string) {
	for _, cell := range findCaptures("(?m)^\\| (`[^|]*)\\|", markdown) {
		names = append(names, findCaptures("`([^`{]+)[^`]*`", cell)...)
	}
	return names
}

// compareNames reports each name that is in only one of defined and documented.
func compareNames(t *testing.T, page string, defined, documented []string) {
	t.Helper()
	for _, name := range defined {
		if !slices.Contains(documented, name) {
			t.Errorf("%s lacks %s", page, name)
		}
	}
	for _, name := range documented {
		if !slices.Contains(defined, name) {
			t.Errorf("%s lists %s, which the source code does not define", page, name)
		}
	}
}
