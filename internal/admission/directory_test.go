package admission

import (
	"maps"
	"testing"
	"time"
)

func TestBackupsPreferTheNearestZoneAndOtherHosts(t *testing.T) {
	now := time.Unix(1e9, 0)
	var directory Directory
	directory.SetEdges(Edge{Name: "self", Host: "a"}, []Edge{
		{Name: "sameHost", Host: "a"}, {Name: "b", Host: "b"}, {Name: "c", Host: "c"}, {Name: "far", Host: "d", Distance: 1},
	}, now)
	for _, step := range []struct {
		healthy  []string
		expected map[string]int
	}{
		{nil, map[string]int{"b": 6, "c": 6}},
		{[]string{"sameHost", "b", "c", "far"}, map[string]int{"b": 6, "c": 6}},
		{[]string{"sameHost", "c", "far"}, map[string]int{"c": 12}},
		{[]string{"sameHost", "far"}, map[string]int{"sameHost": 12}},
		{[]string{"far"}, map[string]int{"far": 12}},
		{nil, map[string]int{"sameHost": 3, "b": 3, "c": 3, "far": 3}},
	} {
		var loads []EdgeLoad
		for _, name := range step.healthy {
			loads = append(loads, EdgeLoad{Name: name, IsHealthy: true})
		}
		directory.Update(loads, now)
		actual := map[string]int{}
		for range 12 {
			backup, _ := directory.ChooseBackup()
			actual[backup.Name]++
		}
		if !maps.Equal(actual, step.expected) {
			t.Errorf("healthy %v: expected %v, got %v", step.healthy, step.expected, actual)
		}
	}
	if edge, exists := directory.ChooseForDrain(0, 0); exists {
		t.Errorf("expected no redirect to an edge that was last seen down, got %s", edge.Name)
	}
}

func TestJoinsFillTheEmptiestEdgesBetweenReports(t *testing.T) {
	now := time.Unix(1e9, 0)
	var directory Directory
	directory.SetEdges(Edge{Name: "self"}, []Edge{{Name: "empty"}, {Name: "small"}, {Name: "draining"}, {Name: "dead"}}, now)
	directory.Update([]EdgeLoad{{"empty", 0, 50, true}, {"small", 0, 5, true}, {"draining", 0, 50, false}}, now)
	actual := map[string]int{}
	for range 45 {
		edge, _ := directory.ChooseForJoin(EdgeLoad{"self", 20, 30, true})
		actual[edge.Name]++
	}
	if expected := map[string]int{"empty": 30, "small": 5, "self": 10}; !maps.Equal(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}

func TestUnusedRedirectReservesItsSlotForAtMostTwoSeconds(t *testing.T) {
	now := time.Unix(1e9, 0)
	var directory Directory
	directory.SetEdges(Edge{Name: "self"}, []Edge{{Name: "other"}}, now)
	siblings, own := []EdgeLoad{{"other", 9, 1, true}}, EdgeLoad{"self", 10, 0, true}
	directory.Update(siblings, now)
	for elapsedSeconds, expected := range []bool{true, false, true} {
		directory.Update(siblings, now.Add(time.Duration(elapsedSeconds)*time.Second))
		if _, actual := directory.ChooseForJoin(own); actual != expected {
			t.Errorf("after %d s: a slot is free: %t, expected %t", elapsedSeconds, actual, expected)
		}
	}
}
