package origin

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestOnlyARedundantSourceIsRememberedAsDead(t *testing.T) {
	// Each character is one second, with a report from that publisher or none. The result has dead sources in upper case.
	for reports, expected := range map[string]string{
		"abab":                                 "ab",
		"ab" + strings.Repeat("a", 9999):       "aB",
		"aaabbbbbb":                            "b",
		"abaaaaaacac":                          "ac",
		"abaaaaaab":                            "ab",
		"abab" + strings.Repeat("-", 60) + "a": "a",
	} {
		table, now := newPublisherTable(), time.Now()
		for _, publisherID := range reports {
			if now = now.Add(time.Second); publisherID != '-' {
				table.addReport(protocol.Report{Publisher: string(publisherID) + ".1", Encoders: map[string]lease.Condition{"final": {}}}, now)
			}
		}
		actual := ""
		for _, source := range table.listSources()["final"] {
			if !source.IsReporting {
				source.Publisher = strings.ToUpper(source.Publisher)
			}
			actual += source.Publisher
		}
		if actual != expected {
			t.Errorf("reports %.20s: expected the sources %q, got %q", reports, expected, actual)
		}
	}
}
