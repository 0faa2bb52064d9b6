package reference

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	linkPattern        = regexp.MustCompile(`\[([^\]]*)\]\([^)]*\)`)
)

// listAnchors returns the fragment identifiers that GitHub derives from the headings of markdown.
func listAnchors(markdown string) (anchors []string) {
	for _, heading := range findCaptures(`(?m)^#+ (.*)$`, codeBlockPattern.ReplaceAllString(markdown, "")) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	for name, markdown := range pages {
		for _, link := range findCaptures(`\]\(([^):]+)\)`, codeBlockPattern.ReplaceAllString(markdown, "")) {
			target, anchor, hasAnchor := strings.Cut(link, "#")
			if target == "" {
				target = path.Base(name)
			}
			target = path.Join(path.Dir(name), target)
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", name, link, err)
			} else if hasAnchor && !slices.Contains(listAnchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, but %s has no such heading", name, link, target)
			}
		}
	}
}

// A cited name may be a prefix, as in an argument of go test -run.
func TestCitedTestsExist(t *testing.T) {
	var defined []string
	for _, source := range readFiles(t, "_test.go") {
		defined = append(defined, findCaptures(`(?m)^func (\w+)\(`, source)...)
	}
	for name, markdown := range readFiles(t, ".md") {
		for _, cited := range findCaptures(`\b((?:Test|Benchmark|Fuzz)[A-Z]\w+)`, markdown) {
			if !slices.ContainsFunc(defined, func(function string) bool { return strings.HasPrefix(function, cited) }) {
				t.Errorf("%s cites %s, which does not exist", name, cited)
			}
		}
	}
}

func TestCIRunsTheTestCommandOfTheREADME(t *testing.T) {
	const pattern = `(go test .*\./\.\.\.)`
	expected, actual := findCaptures(pattern, readFile(t, "README.md")), findCaptures(pattern, readFile(t, ".ci/run"))
	if len(expected) != 1 || !slices.Equal(expected, actual) {
		t.Errorf("README.md has %q, and .ci/run has %q", expected, actual)
	}
}
