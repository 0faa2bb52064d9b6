package route

import (
	"fmt"
	"testing"
	"time"
)

func TestEachMoveIsOfferedANewPathwayClone(t *testing.T) {
	if actual := fmt.Sprint(listPathways(pathway{}, pathway{isBackup: true}, true, true, time.Minute)); actual != "[backup backup-12 home]" {
		t.Errorf("expected a new clone for a player that has come back to its home pathway, got %s", actual)
	}
	for current, expected := range map[string][]string{
		"":             {"home", "backup"},
		"backup":       {"home", "home-1", "backup"},
		"%22home-1%22": {"home-1", "backup", "backup-2"},
		"backup-2":     {"home", "home-3", "backup-2"},
	} {
		parsed := parsePathway(current)
		if actual := listPathways(parsed, pathway{isBackup: !parsed.isBackup}, parsed.isBackup, true, 0); fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("from %q: expected %v, got %v", current, expected, actual)
		}
	}
}
