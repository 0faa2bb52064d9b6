package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestRestartedOriginLearnsOfADeadStandbyFromTheWriter(t *testing.T) {
	table, now := newPublisherTable(), time.Now()
	answers := map[string][]protocol.RedundantSource{}
	sendReports := func(publisherIDs string) []Source {
		for _, publisherID := range publisherIDs {
			name := string(publisherID) + ".1"
			now = now.Add(time.Second)
			table.addReport(protocol.Report{Publisher: name, Encoders: map[string]lease.Condition{"final": {}}, RedundantSources: answers[name]}, now)
			answers[name] = table.listRedundantSources(name)
		}
		return table.listSources()["final"]
	}
	sendReports("abaaaaaaa")
	for range 2 {
		table = newPublisherTable()
		if sources := sendReports("a"); len(sources) != 1 {
			t.Errorf("expected no dead source before the standby could reconnect, got %+v", sources)
		}
		if sources := sendReports("aaaaa"); len(sources) != 2 || sources[1].Publisher != "b" || sources[1].IsSupplying {
			t.Errorf("expected the dead source b, got %+v", sources)
		}
	}
	if sources := sendReports("cacacaca"); len(sources) != 2 || sources[1].Publisher != "c" {
		t.Errorf("expected source c to replace b, got %+v", sources)
	}
}
