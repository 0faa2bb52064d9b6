package silentedge

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestNeighborTakesTheAddressesOfAnEdgeThatStaysCrashed(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		p.cluster.GetNode("edge-1").Kill()
		testutil.Must(t, errors.Join(p.owner.WaitForAddresses(), p.neighbor.WaitForAddresses(p.owner, p.neighbor)))
		p.openConnections(p.owner, "edge-2")
	})
}

func TestEdgeRedirectsNoJoinToTheNeighborWhoseAddressItHolds(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		holder := p.cluster.GetNode("edge-2")
		testutil.Must(t, p.cluster.EditConfig(func(settings *config.Cluster) { settings.Viewer.MaxViewers = 5 }))
		testutil.Must(t, holder.Reload())
		loadtest.StartEncoder(t, encoder.Options{URL: cluster.StartPublisher(t, p.cluster).URL + "/ingest", Streams: []string{streamName}, BitrateScale: 0.02, InitialSegments: 4})
		p.owner.StopKeepalived()
		testutil.Must(t, p.neighbor.WaitForAddresses(p.owner, p.neighbor))
		p.openConnections(p.owner, "edge-2")
		client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
		testutil.WaitUntil(t, waitTimeout, func() error {
			response, err := client.Get(holder.URL + "/join/" + streamName + ".m3u8")
			testutil.Must(t, err)
			response.Body.Close()
			if location := response.Header.Get("Location"); strings.HasPrefix(location, p.cluster.GetNode("edge-1").URL) {
				t.Fatalf("edge-2 redirected a join to %s, where it answers itself", location)
			}
			if reason := response.Header.Get("Segrelay-Reason"); reason != "no-edge" && reason != "full" {
				return fmt.Errorf("expected edge-2 to become full, got status %d and the reason %q", response.StatusCode, reason)
			}
			return nil
		})
	})
}
