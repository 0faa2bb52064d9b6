package diskstore

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestChecksummedMapIsReadWholeOrNotAtAll(t *testing.T) {
	expected, path := map[string]int{"final": 1, "studio": 2}, filepath.Join(t.TempDir(), "map.json")
	intact, err := EncodeChecksummed(expected)
	testutil.Must(t, err)
	readMap := func(content []byte) (map[string]int, error) {
		testutil.Must(t, os.WriteFile(path, content, 0o600))
		actual := map[string]int{}
		return actual, ReadChecksummedMap(path, func(key string, element int) { actual[key] = element })
	}
	if actual, err := readMap(intact); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("expected %v, got %v and %v", expected, actual, err)
	}
	for offset := range len(intact) - len("}") {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			if actual, err := readMap(damaged); err == nil || len(actual) > 0 {
				t.Errorf("%s: expected an error and no element, got %v and %v", damaged, err, actual)
			}
		}
	}
}
