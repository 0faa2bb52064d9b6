package status

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/origin"
)

func TestStandbyWithoutMapIsCritical(t *testing.T) {
	sources := []origin.Source{{Publisher: "a", IsSupplying: true}, {Publisher: "b", IsSupplying: true, RenditionsWithoutMap: []string{"video"}}}
	problems := listSourceProblems(Stream{Name: "final", Publisher: "a.1"}, sources)
	if len(problems) != 1 || problems[0].Severity != HealthCritical || !strings.Contains(problems[0].Message, "publisher b cannot continue an fMP4 stream") {
		t.Errorf("expected one critical problem about publisher b, got %+v", problems)
	}
}
