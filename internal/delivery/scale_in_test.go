package delivery

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

// joinWithBackup joins at edge-1, and returns the session's steering path and the fixture of its backup edge.
func joinWithBackup(t *testing.T) (steeringPath string, backup *fixture) {
	home := newFixture(t)
	directory := home.join("")
	edge, _, _ := home.handler.route.Router.Find(sessiontoken.ReadClaims(strings.Split(directory, "/")[4]).Backup)
	return directory + inbound.SteeringName, newColdFixture(t, edge.Name)
}

// steeredFleet is a set of edges with one player that follows the steering manifests. Edges are named by their hosts.
type steeredFleet struct {
	t     *testing.T
	now   time.Time
	edges map[string]*fixture
	// hosts holds the host of each pathway that the player knows.
	hosts                map[string]string
	pathwayID, reloadURI string
	ignoresClones        bool
}

func newSteeredFleet(t *testing.T, edgeCount int, fallbackURL string) *steeredFleet {
	fleet := &steeredFleet{t: t, edges: map[string]*fixture{}, pathwayID: route.HomePathway}
	var edges []routing.Edge
	for index := range edgeCount {
		name := fmt.Sprint("edge-", index+1)
		edges = append(edges, routing.Edge{Name: name, URL: "http://" + name + ".invalid", Host: name})
	}
	for index, edge := range edges {
		f := newColdFixture(t, edge.Name)
		f.publish("low", 101)
		f.publish("high", 101)
		f.configure(func(s *Settings) {
			s.Self, s.OtherEdges, s.FallbackURL = edge, slices.Delete(slices.Clone(edges), index, index+1), fallbackURL
		})
		f.source.hasTimelyStream, fleet.now, fleet.edges[edge.Name+".invalid"] = true, f.now, f
	}
	fleet.exchangeReports()
	home := fleet.edges["edge-1.invalid"]
	token := home.start(joinPath, scriptRequest).finish(200).HeaderValue("Segrelay-Session")
	backup, _, _ := home.handler.route.Router.Find(sessiontoken.ReadClaims(token).Backup)
	fleet.hosts = map[string]string{route.HomePathway: "edge-1.invalid", route.BackupPathway: backup.Name + ".invalid"}
	if fallbackURL != "" {
		fleet.hosts[route.FallbackPathway] = "fallback.invalid"
	}
	fleet.reloadURI = inbound.FormatSessionURL(edges[0], "final", token) + inbound.SteeringName
	return fleet
}

func (fleet *steeredFleet) isServing(host string) bool {
	return host == "fallback.invalid" || fleet.edges[host] != nil && !fleet.edges[host].handler.route.IsDraining()
}

func (fleet *steeredFleet) exchangeReports() {
	for _, f := range fleet.edges {
		f.now = fleet.now
		f.reportLoads(func(name string) routing.Load {
			if host := name + ".invalid"; !fleet.isServing(host) {
				f.setProbe("http://"+host, edgecall.Probe{IsDown: true})
				return routing.Load{}
			}
			return loadWithRoom
		})
	}
}

// steer sends one steering request, and follows its response.
func (fleet *steeredFleet) steer() {
	fleet.exchangeReports()
	address, err := url.Parse(fleet.reloadURI)
	testutil.Must(fleet.t, err)
	server, query := fleet.edges[address.Host], address.Query()
	if server == nil {
		fleet.t.Fatalf("the player's steering server %s has exited", address.Host)
	}
	if query.Set("_HLS_pathway", fleet.pathwayID); fleet.ignoresClones {
		query.Set(route.ShakaParameter, "1")
	}
	var manifest struct {
		ReloadURI string   `json:"RELOAD-URI"`
		Priority  []string `json:"PATHWAY-PRIORITY"`
		Clones    []struct {
			ID          string
			Replacement struct{ Host string } `json:"URI-REPLACEMENT"`
		} `json:"PATHWAY-CLONES"`
	}
	testutil.Must(fleet.t, json.Unmarshal(server.start(address.Path+"?"+query.Encode(), scriptRequest).finish(200).Body(), &manifest))
	for _, clone := range manifest.Clones {
		if known := fleet.hosts[clone.ID]; known != "" && known != clone.Replacement.Host {
			fleet.t.Errorf("the clone %s changed its host from %s to %s", clone.ID, known, clone.Replacement.Host)
		} else if !fleet.ignoresClones {
			fleet.hosts[clone.ID] = clone.Replacement.Host
		}
	}
	fleet.pathwayID = manifest.Priority[slices.IndexFunc(manifest.Priority, func(id string) bool { return fleet.hosts[id] != "" })]
	fleet.reloadURI, fleet.now = manifest.ReloadURI, server.now.Add(time.Second)
}

func TestSessionSurvivesAnySequenceOfDrains(t *testing.T) {
	const edgeCount, requestsPerDrain = 7, 3
	for seed := range uint64(24) {
		random, fallbackURL := rand.New(rand.NewPCG(seed, 0)), ""
		if seed%3 != 0 {
			fallbackURL = "http://fallback.invalid"
		}
		fleet := newSteeredFleet(t, edgeCount, fallbackURL)
		fleet.ignoresClones = seed%3 == 2
		fleet.steer()
		for order := random.Perm(edgeCount)[1:]; len(order) > 0; {
			var hosts []string
			for range min(1+random.IntN(3), len(order)) {
				hosts, order = append(hosts, fmt.Sprintf("edge-%d.invalid", order[0]+1)), order[1:]
				fleet.edges[hosts[len(hosts)-1]].handler.route.DrainState.HasStarted.Store(true)
			}
			for range requestsPerDrain {
				fleet.steer()
			}
			for _, host := range hosts {
				delete(fleet.edges, host)
			}
			if fleet.steer(); !fleet.isServing(fleet.hosts[fleet.pathwayID]) {
				t.Fatalf("seed %d: after the drain of %v the player is on %s at %s", seed, hosts, fleet.pathwayID, fleet.hosts[fleet.pathwayID])
			}
		}
	}
}

func TestPlayerThatIgnoresClonesOutlivesItsEdgesWithoutAFallback(t *testing.T) {
	fleet := newSteeredFleet(t, 3, "")
	fleet.ignoresClones = true
	for _, pathwayID := range []string{route.HomePathway, route.BackupPathway} {
		fleet.edges[fleet.hosts[pathwayID]].handler.route.DrainState.HasStarted.Store(true)
		fleet.steer()
		fleet.steer()
	}
	var violation error
	if host := fleet.hosts[fleet.pathwayID]; !fleet.isServing(host) {
		violation = fmt.Errorf("expected the player on the remaining edge, got %s", host)
	}
	testutil.ExpectFailure(t, "N420", violation)
}
