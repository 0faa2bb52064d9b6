package neighbor

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// Connections open and close at random, with reused addresses, while the replica's own connection breaks.
func TestReplicaConvergesAndOutlivesTheNeighbor(t *testing.T) {
	floating, fixed := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("10.0.0.1")
	table := NewTable([]netip.Addr{floating})
	server := httptest.NewTLSServer(table)
	replica := NewReplica(server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	go replica.Follow(t.Context(), slog.New(slog.DiscardHandler))

	type openConnection struct {
		connection
		untrack func()
	}
	var open []openConnection
	checkReplica := func() error {
		expected, actual := map[connection]bool{}, map[connection]bool{}
		for _, tracked := range open {
			expected[tracked.connection] = true
		}
		for _, copied := range slices.Concat(replica.listConnections(floating), replica.listConnections(fixed)) {
			actual[copied] = true
		}
		if !maps.Equal(expected, actual) {
			return fmt.Errorf("expected the connections %v, got %v", expected, actual)
		}
		return nil
	}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		for range 50 {
			if index := random.IntN(40); index < len(open) {
				open[index].untrack()
				open = slices.Delete(open, index, index+1)
				continue
			}
			next := connection{netip.AddrPortFrom(floating, 443), netip.AddrPortFrom(netip.MustParseAddr("198.51.100.7"), uint16(1+random.IntN(30)))}
			mappedLocal := netip.AddrPortFrom(netip.AddrFrom16(floating.As16()), 443)
			open = append(open, openConnection{next, table.Track(mappedLocal, next.Remote)})
			table.Track(netip.AddrPortFrom(fixed, 443), next.Remote)
		}
		if round%4 == 2 {
			server.CloseClientConnections()
			continue
		}
		testutil.WaitUntil(t, 30*time.Second, checkReplica)
	}

	server.Config.Close()
	testutil.WaitUntil(t, 30*time.Second, func() error {
		if replica.IsConnected() {
			return fmt.Errorf("expected the replica to notice the end of its connection")
		}
		return nil
	})
	testutil.Must(t, checkReplica())
}
