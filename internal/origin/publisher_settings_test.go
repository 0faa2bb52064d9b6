package origin

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestPublisherWithoutSettingsIsListed(t *testing.T) {
	origin := &Origin{publishers: newPublisherTable()}
	origin.publishers.addReport(protocol.Report{Publisher: "a.1", Host: "ingest-1"}, time.Now())
	if settings := origin.ListPublisherSettings(); len(settings) != 1 {
		t.Errorf("expected one publisher, got %v", settings)
	}
}
