package routing

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// modelPlayer has no content steering. After a failure it takes the next listed edge other than the one that failed.
type modelPlayer struct {
	*testNetwork
	session        Session
	listed         [2]string
	listedIndex    int
	keepsRedirects bool
	// The next reload goes to nextEdge with nextVia. servingEdge answered the last one.
	nextEdge, servingEdge string
	nextVia               Via
	hung, draining        []string
}

// requestPlaylist follows the redirects of one reload as package delivery answers them. It returns the last edge.
func (p *modelPlayer) requestPlaylist() (name string, via Via) {
	reload := Reload{SegmentDuration: time.Second}
	for name, via = p.nextEdge, p.nextVia; !slices.Contains(p.hung, name); {
		router, session := p.routers[name], p.session
		session.Via = via
		hop, exists := router.FindForward(session, reload, p.now)
		if !exists && slices.Contains(p.draining, name) {
			hop, exists = router.Forward(session, name == p.servingEdge, p.now)
		} else if !exists {
			hop, exists = router.ReturnHome(session, reload, func(Edge) bool { return true }, p.now)
		}
		if !exists {
			break
		}
		name, via = hop.Edge.Name, hop.Via
	}
	return name, via
}

// play makes reloadCount reloads, and returns the number of timeouts.
func (p *modelPlayer) play(reloadCount int) (timeoutCount int) {
	for range reloadCount {
		p.advanceTime(time.Second)
		name, via := p.requestPlaylist()
		isServed := !slices.Contains(p.hung, name)
		if p.servingEdge = name; !isServed {
			if timeoutCount++; p.listed[1-p.listedIndex] != name {
				p.listedIndex = 1 - p.listedIndex
			}
		}
		if p.nextEdge, p.nextVia = p.listed[p.listedIndex], nil; isServed && p.keepsRedirects {
			p.nextEdge, p.nextVia = name, via
		}
	}
	return timeoutCount
}

func TestEveryHangCostsAtMostOneTimeout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		healthy := newHealthyLoad(50, 100)
		p := &modelPlayer{
			testNetwork: newTestNetwork(healthy, "eu/a", "eu/a", "eu/b", "eu/b", "us/c", "us/c"), session: newTestSession(1, "0", "2", "eu/a"),
			listed: [2]string{"0", "2"}, nextEdge: "0", servingEdge: "0", keepsRedirects: rapid.Bool().Draw(t, "keepsRedirects"),
		}
		domains := [][]string{{"0"}, {"1"}, {"2"}, {"3"}, {"4"}, {"5"}, {"0", "1"}, {"2", "3"}, {"4", "5"}}
		for _, failed := range rapid.SliceOfN(rapid.SampledFrom(domains), 1, 12).Draw(t, "failures") {
			if p.hung, p.draining = failed, nil; rapid.Bool().Draw(t, "drains") {
				p.hung, p.draining = nil, failed
			}
			p.setLoad(Load{}, failed...)
			if timeoutCount := p.play(10); timeoutCount > 1 || slices.Contains(failed, p.servingEdge) {
				t.Fatalf("expected the player to leave %v with at most one timeout, got %d and edge %s", failed, timeoutCount, p.servingEdge)
			}
			p.hung, p.draining = nil, nil
			p.setLoad(healthy, failed...)
			if p.play(60); p.keepsRedirects && p.routers[p.servingEdge].GetSelf().Zone != "eu/a" {
				t.Fatalf("expected the player to return to its zone, got edge %s", p.servingEdge)
			}
		}
	})
}
