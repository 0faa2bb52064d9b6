package status

import (
	"cmp"
	"fmt"
	"slices"
)

// AudienceRow counts the viewers of one rendition in one zone.
type AudienceRow struct {
	Stream    string `json:"stream"`
	Rendition string `json:"rendition"`
	Zone      string `json:"zone"`
	Viewers   int    `json:"viewers"`
}

// sumAudience fills in t.Audience.
func (t *Tree) sumAudience() {
	sums := map[AudienceRow]int{}
	for _, node := range t.Nodes {
		if !node.Reporting {
			continue
		}
		for stream, renditions := range node.StreamViewers {
			for rendition, viewerCount := range renditions {
				sums[AudienceRow{Stream: stream, Rendition: rendition, Zone: node.Zone}] += viewerCount
			}
		}
	}
	t.Audience = []AudienceRow{}
	for row, viewerCount := range sums {
		row.Viewers = viewerCount
		t.Audience = append(t.Audience, row)
	}
	slices.SortFunc(t.Audience, func(a, b AudienceRow) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Rendition, b.Rendition), cmp.Compare(a.Zone, b.Zone))
	})
}

// listSharedTokenProblems uses the first origin that knows of any, because both see the whole tree.
func (t *Tree) listSharedTokenProblems() (problems []Problem) {
	index := slices.IndexFunc(t.Nodes, func(node Node) bool { return node.Reporting && len(node.SharedSubjects) > 0 })
	if index < 0 {
		return nil
	}
	for _, shared := range t.Nodes[index].SharedSubjects {
		owner := "session " + shared.SessionID
		if shared.Subject != "" {
			owner = fmt.Sprintf("subject %q", shared.Subject)
		}
		problems = append(problems, Problem{Severity: HealthWarning, Message: fmt.Sprintf("at least %d sessions share the token of %s", shared.Sessions, owner)})
	}
	return problems
}
