package origin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGrantCopiesOpenPartsFromOneOfTheirHolders(t *testing.T) {
	const shieldCount, partBytes = 8, 1 << 20
	f, epoch := newFixture(t), segment.Epoch{Counter: 1, Publisher: "previous.process"}
	head := f.sealSegment(epoch, 100, "").Record
	head.PartTarget = time.Second
	sealed, err := segment.Seal(head, nil)
	testutil.Must(t, err)
	head.MSN++
	part, err := segment.SealPart(segment.PartRecord{Record: head}, []byte(strings.Repeat("x", partBytes)))
	testutil.Must(t, err)
	sealed, err = sealed.Sign(f.bundles["publisher"])
	testutil.Must(t, err)
	part, err = part.Sign(f.bundles["publisher"])
	testutil.Must(t, err)
	var shields []Neighbor
	var registries prometheus.Gatherers
	for index := range shieldCount {
		name, store, registry := fmt.Sprint("shield-", index), cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61}), prometheus.NewRegistry()
		store.Insert(sealed)
		store.InsertPart(part)
		server, err := peer.Listen(peer.ServerOptions{
			Address: "127.0.0.1:0", TLS: f.bundles["shield"].ServerTLS(), Store: store, Logger: discardLogger,
			Registerer: prometheus.WrapRegistererWith(prometheus.Labels{"node": name}, registry),
		})
		testutil.Must(t, err)
		t.Cleanup(server.Close)
		server.Start(nil) // Only a watch or a live fetch needs a source.
		shields = append(shields, Neighbor{Neighbor: replica.Neighbor{Name: name}, Address: server.Addr().String(), TLS: f.bundles["origin-1"].ClientTLS("shield")})
		registries = append(registries, registry)
	}

	grant := f.waitForGrant(f.openClient(t.TempDir(), f.startOrigin("origin-1", shields...)))
	if closed := grant.Heads["720p"]; closed.MSN != part.MSN || len(closed.Parts) != 1 {
		t.Errorf("expected the head MSN %d with one part, got %+v", part.MSN, closed)
	}
	families, err := registries.Gather()
	testutil.Must(t, err)
	var sentBytes float64
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "segrelay_peer_segment_bytes_sent_total" {
				sentBytes += metric.GetCounter().GetValue()
			}
		}
	}
	if sentBytes < partBytes || sentBytes >= 2*partBytes {
		t.Errorf("expected one copy of %d bytes, got %.0f bytes", partBytes, sentBytes)
	}
}
