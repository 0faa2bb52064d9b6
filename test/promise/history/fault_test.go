package history

import (
	"slices"
	"testing"
	"time"
)

func TestApplyFaultLogReplacesUnknownFaults(t *testing.T) {
	h := History{StartedAt: time.Unix(1000, 0), Faults: []Fault{{Kind: FaultUnknown}, {Kind: FaultOverload}}}
	if err := h.ApplyFaultLog("\ufeff# faults\r\n1001.5 1003 kill edge-1\r\n\r\n1010 1020 outage\r\n"); err != nil {
		t.Fatal(err)
	}
	expected := []Fault{
		{Kind: FaultOverload},
		{Kind: FaultKill, Target: "edge-1", Interval: Interval{1500 * time.Millisecond, 3 * time.Second}, AffectsClients: true},
		{Kind: FaultOutage, Interval: Interval{10 * time.Second, 20 * time.Second}, AffectsClients: true},
	}
	if !slices.Equal(h.Faults, expected) {
		t.Errorf("expected %v, got %v", expected, h.Faults)
	}
}

func TestApplyFaultLogRejectsInvalidLines(t *testing.T) {
	for _, line := range []string{"1 2", "2 1 outage", "1 2 crash edge-1", "1 2 kill", "NaN 2 outage"} {
		if err := new(History).ApplyFaultLog(line); err == nil {
			t.Errorf("expected an error for %q", line)
		}
	}
}

func FuzzApplyFaultLog(f *testing.F) {
	f.Add("1 2 kill edge-1\n3 4 outage\n")
	f.Fuzz(func(t *testing.T, text string) {
		var h History
		if err := h.ApplyFaultLog(text); err != nil && h.Faults != nil {
			t.Errorf("a rejected log left the faults %v", h.Faults)
		}
	})
}
