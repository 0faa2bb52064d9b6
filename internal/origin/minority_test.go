package origin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/testutil"
)

// setTiers gives target an unreachable peer, and one relay for each element of tiers, which is its newest MSN or 0 if it is unreachable.
func (f *fixture) setTiers(target testOrigin, tiers ...[]uint64) {
	// The origin's own address fails the handshake for every other name.
	neighbors := []Neighbor{{replica.Neighbor{Name: "origin-2", IsOrigin: true}, 0, target.address, f.bundles[target.name].ClientTLS("origin-2")}}
	for tierCount, msns := range tiers {
		for index, msn := range msns {
			address := target.address
			if msn > 0 {
				store := cache.NewStore(target.options.Store.Limits())
				store.Insert(f.sealSegment(writerEpoch, msn, "body"))
				server, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles["shield"].ServerTLS(), Store: store, Logger: discardLogger})
				testutil.Must(f.t, err)
				f.t.Cleanup(server.Close)
				server.Start(target)
				address = server.Addr().String()
			}
			neighbors = append(neighbors, Neighbor{replica.Neighbor{Name: fmt.Sprintf("relay-%d-%d", tierCount, index)}, tierCount, address, f.bundles[target.name].ClientTLS("shield")})
		}
	}
	target.SetNeighbors(neighbors)
	// On a busy machine, the handshakes of parallel tests would outlast a survey, and these relays would count as unreachable.
	for tierCount := range tiers {
		for _, relay := range target.listRelays(tierCount) {
			f.waitUntil(relay.Name+" is connected", func() bool {
				if relay.Address == target.address {
					return true
				}
				_, err := relay.connection.Connect(f.t.Context())
				return err == nil
			})
		}
	}
}

func TestOriginInAMinorityKeepsAWriterBehindASlowLink(t *testing.T) {
	t.Parallel()
	const heldMSN = 10
	for name, test := range map[string]struct {
		tiers                                      [][]uint64
		isLinkSlow, isClaimantBehind, expectsGrant bool
	}{
		"slow link to most edges":        {[][]uint64{{heldMSN, 0}, {0, 0}}, true, false, false},
		"slow link to most shields":      {[][]uint64{{heldMSN, 0, 0}, {heldMSN}}, true, false, false},
		"most edges keep up":             {[][]uint64{{heldMSN, 0}, {heldMSN + 4, heldMSN + 4}}, true, false, false},
		"even tiers and a slow claimant": {[][]uint64{{heldMSN, 0}, {heldMSN, 0}}, true, true, false},
		"a claimant that is behind":      {[][]uint64{{heldMSN, 0}, {0, 0}}, false, true, false},
		"one failed node per tier":       {[][]uint64{{heldMSN, 0}, {heldMSN, 0}}, true, false, true},
		"slow link to one shield":        {[][]uint64{{heldMSN, 0}, {heldMSN, heldMSN}}, true, false, true},
		"split network":                  {[][]uint64{{heldMSN, 0}, {0, 0}}, false, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			target := f.startOrigin("origin-1")
			f.setTiers(target, test.tiers...)
			target.update(func(now time.Time) { target.replica.ObservePeerUpdate("origin-2", nil, false, now) })
			f.expireLease(target)
			if test.isLinkSlow {
				target.update(func(now time.Time) {
					target.replica.ObservePublisher(writerEpoch.Publisher, map[string]lease.Condition{"final": {}}, nil, now)
				})
			}
			claim := replication.Claim{Epoch: standbyEpoch, AcceptsSkips: true, Deficit: lease.Deficit{IsBehind: test.isClaimantBehind}}
			if refusal := target.decideClaim(t.Context(), "final", claim).Refusal; test.expectsGrant != (refusal == "") || refusal != "" && !strings.Contains(refusal, "slow link") {
				t.Errorf("got the refusal %q, expected a grant: %t", refusal, test.expectsGrant)
			}
		})
	}
}

func TestOriginInAMinorityFindsNoWriterUnreachable(t *testing.T) {
	t.Parallel()
	const heldMSN, announcedMSN = 10, 14
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	f.expireLease(target)
	target.update(func(now time.Time) {
		target.replica.ObservePosition("final", writerEpoch, *replication.Entry{MSN: announcedMSN}.GetPosition("720p"), now)
	})
	for edgeMSN, expected := range map[uint64]bool{0: false, announcedMSN: false, heldMSN: true, heldMSN + 2: true} {
		f.setTiers(target, []uint64{heldMSN, 0}, []uint64{edgeMSN, edgeMSN})
		if actual := target.checkWriterUnreachable(t.Context(), "final", replication.Claim{Epoch: standbyEpoch, AcceptsSkips: true}); actual != expected {
			t.Errorf("the edges end at MSN %d: the writer is unreachable: %t, expected %t", edgeMSN, actual, expected)
		}
	}
}
