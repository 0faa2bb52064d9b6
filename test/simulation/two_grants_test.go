package simulation

import (
	"errors"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The origins do not reach each other and grant one epoch. The second grant's fence admits a segment that the first grant lacks.
func TestSecondOriginsFenceGivesNoNumberTwoSegments(t *testing.T) {
	const seed = 553
	c := newCluster(seed, plantNothing)
	if c.runScenario(selectSlowPublisher(seed)); c.violation != nil {
		t.Errorf("%s: %s", c.violation.invariant, c.violation.detail)
	}
}

func TestShieldsKeepUpWhenTheSlowSitesOriginGrantsFirst(t *testing.T) {
	const seed = 489
	c := newCluster(seed, plantNothing)
	var violation error
	if c.runScenario(selectSlowSite(seed)); c.violation != nil {
		if violation = errors.New(c.violation.detail); c.violation.invariant != invariantFreshness {
			t.Fatal(violation)
		}
	}
	testutil.ExpectFailure(t, "N495", violation)
}
