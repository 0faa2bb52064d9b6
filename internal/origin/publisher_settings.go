package origin

import (
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// ListPublisherSettings returns the settings of each connected publisher, by its ID and host.
func (o *Origin) ListPublisherSettings() map[string]protocol.PublisherSettings {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.publishers.removeExpired(time.Now())
	settings := map[string]protocol.PublisherSettings{}
	for publisherID, report := range o.publishers.reports {
		settings[publisherID+" on "+report.Host] = report.PublisherSettings
	}
	return settings
}
