package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/routing"
)

func TestSessionThatIsForwardedToAnEdgeWithoutItsStreamIsServed(t *testing.T) {
	for expectedName, thirdLoad := range map[string]routing.Load{"edge-3": loadWithRoom, "edge-1": {}} {
		edges := map[string]*fixture{}
		for _, name := range []string{"edge-1", "edge-2", "edge-3"} {
			f := newColdFixture(t, name)
			f.publish("low", 100)
			f.publish("high", 100)
			edges[name+".invalid"] = f
		}
		sender, target := edges["edge-1.invalid"], edges["edge-2.invalid"]
		path := sender.join("") + "low/index.m3u8"
		sender.get(path, 200)
		sender.source.laggingStream, target.source.isolatedStream = "final", "final"
		sender.reportLoads(func(name string) routing.Load { return map[string]routing.Load{"edge-2": loadWithRoom}[name] })
		target.reportLoads(func(name string) routing.Load {
			return map[string]routing.Load{"edge-1": {IsHealthy: true}, "edge-3": thirdLoad}[name]
		})
		// The second reload is that of a player that does not remember redirects.
		for range 2 {
			serving, response := sender, sender.get(path, 302)
			for redirectCount := 1; response.Status() == 302 && redirectCount <= 4; redirectCount++ {
				location := parseLocation(t, response)
				serving = edges[location.Host]
				response = serving.get(location.RequestURI(), 0)
			}
			if actual := serving.settings.Self.Name; response.Status() != 200 || actual != expectedName {
				t.Fatalf("expected status 200 from %s, got %d from %s", expectedName, response.Status(), actual)
			}
		}
	}
}
