package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/loadexchange"
	"github.com/segrelay/segrelay/internal/loadtable"
	peerprotocol "github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/topology"
)

// audienceForwardInterval is that of a regional with 40 or more edges.
const audienceForwardInterval = 5

type upperTiersCommand struct {
	Shields   int  `default:"20" help:"Number of shields."`
	Regionals int  `default:"200" help:"Number of emulated regionals."`
	Edges     int  `default:"10000" help:"Number of emulated edges."`
	Zones     int  `default:"10" help:"Number of zones."`
	Seconds   int  `default:"20" help:"Length of the measured interval."`
	Full      bool `help:"Give each edge room for a join in only half of its reports, which is the most expensive state."`
}

// Run measures real origins and shields. This process emulates the tiers below them, with the real tables and connections.
func (c *upperTiersCommand) Run(ctx context.Context) error {
	w, err := openWorkspace(trialFlags{Cipher: "go"})
	if err != nil {
		return err
	}
	defer w.close()
	d, err := w.newDeployment()
	defer d.close()
	r := &nodesRun{nodesCommand: &nodesCommand{Shields: c.Shields, Regionals: c.Regionals, Edges: c.Edges, Zones: c.Zones}, binary: w.binary}
	if err == nil {
		err = r.createCluster(d)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodesStartTimeout+time.Duration(c.Seconds)*time.Second)
	defer cancel()
	for _, node := range r.cluster.ListNodes(config.TierOrigin, config.TierShield) {
		if err := node.Restart(ctx); err != nil {
			return err
		}
	}
	if err := r.startEncoders(ctx, d); err != nil {
		return err
	}
	settings := r.cluster.Config()
	rankings, nodesByName := topology.RankParents(settings), settings.IndexNodes()
	regionals := map[string]*emulatedRegional{}
	for _, node := range settings.ListEnabledNodes(config.TierRegional) {
		regionals[node.Name] = &emulatedRegional{name: node.Name, parents: []*config.Node{nodesByName[rankings[node.Name][0]], nodesByName[rankings[node.Name][1]]}}
	}
	for _, node := range settings.ListEnabledNodes(config.TierEdge) {
		addEmulatedEdge(node, regionals[rankings[node.Name][0]], regionals[rankings[node.Name][1]])
	}
	for _, regional := range regionals {
		if err := regional.connect(ctx, settings); err != nil {
			return err
		}
		go tick.Repeat(ctx, loadtable.ExchangeInterval, func(time.Time) {
			for _, edge := range regional.edges {
				edge.sendReports(c.Full, time.Now())
			}
		})
	}
	if err := sleepUntil(ctx, time.Now().Add(15*time.Second)); err != nil {
		return err
	}
	before := readTreeUsage(ctx, r.cluster)
	if err := sleepUntil(ctx, time.Now().Add(time.Duration(c.Seconds)*time.Second)); err != nil {
		return err
	}
	printTierUsage(before, readTreeUsage(ctx, r.cluster))
	return checkUpperTiers(ctx, settings, &regionals["regional-1"].table, c.Edges)
}

// checkUpperTiers requires that the health and the audience of every edge have passed through the origins.
func checkUpperTiers(ctx context.Context, settings *config.Cluster, table *loadtable.Table, edgeCount int) error {
	healthyCount := 0
	for _, member := range table.GetView(time.Now()).IterateMembers() {
		if member.IsHealthy {
			healthyCount++
		}
	}
	bundle, err := credentials.Load(settings.CredentialsDirectory, config.OperatorName)
	if err != nil {
		return err
	}
	origin := settings.ListEnabledNodes(config.TierOrigin)[:1]
	figures, failures := audience.Client{Bundle: bundle, Timeout: startTimeout}.FetchFigures(ctx, origin, "final")
	peak := figures.Summarize("final", time.Time{}).PeakViewers
	if fmt.Printf("a regional knows %d healthy edges, and an origin %d viewers\n", healthyCount, peak); healthyCount != edgeCount || peak != edgeCount*emulatedViewerCount {
		return fmt.Errorf("expected %d edges and %d viewers; failures: %v", edgeCount, edgeCount*emulatedViewerCount, failures)
	}
	return nil
}

const emulatedViewerCount = 1000

// emulatedEdge reports a load that always changes. It receives nothing.
type emulatedEdge struct {
	node  config.Node
	table loadtable.Table
	links map[*loadtable.Parent]*loadtable.Child
}

func addEmulatedEdge(node config.Node, parent, fallback *emulatedRegional) {
	edge := &emulatedEdge{node: node, links: map[*loadtable.Parent]*loadtable.Child{}}
	for _, regional := range []*emulatedRegional{parent, fallback} {
		edge.links[edge.table.AddParent(regional.name, false)] = regional.table.AddChild(node.Name, true)
	}
	edge.table.SetParents([]string{parent.name, fallback.name})
	parent.edges = append(parent.edges, edge)
}

func (e *emulatedEdge) sendReports(isFull bool, now time.Time) {
	load := loadtable.Load{Viewers: emulatedViewerCount + rand.N(100), JoinRoom: 9000 + rand.N(100), SessionRoom: 12_000, ArrivalRate: 900, IsHealthy: true}
	if isFull {
		load.JoinRoom = rand.N(2)
	}
	e.table.SetLocalEdge(loadtable.EdgeID(xxhash.Sum64String(e.node.Name)), loadtable.Registration{Zone: e.node.Zone, URL: e.node.URL}, load, now)
	e.table.Update(now)
	for parent, child := range e.links {
		_, _ = child.ReceiveReport(parent.BuildReport(now), now) // checkUpperTiers finds an edge whose reports fail.
	}
}

// emulatedRegional watches two shields, and fetches no media.
type emulatedRegional struct {
	name    string
	parents []*config.Node
	edges   []*emulatedEdge
	table   loadtable.Table
	// mu guards reportCount, which counts the calls of buildSummaries.
	mu          sync.Mutex
	reportCount int
}

func (r *emulatedRegional) connect(ctx context.Context, settings *config.Cluster) error {
	bundle, err := credentials.Load(settings.CredentialsDirectory, r.name)
	if err != nil {
		return err
	}
	server, err := peerprotocol.Listen(peerprotocol.ServerOptions{Address: loopbackAddress + ":0", TLS: bundle.ServerTLS(), Logger: slog.Default()})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, server.Close)
	exchange := loadexchange.New(loadexchange.Options{Table: &r.table, Server: server, Height: 1, Logger: slog.Default()})
	exchange.SetParents([]string{r.parents[0].Name, r.parents[1].Name})
	go exchange.Run(ctx)
	for index, parent := range r.parents {
		options := peerprotocol.LinkOptions{
			Address: parent.PeerAddress, TLS: bundle.ClientTLS(parent.Name),
			BuildReport: func() peerprotocol.Report {
				return peerprotocol.Report{IsParent: index == 0, Follow: []string{"final"}}
			},
			OnConnect: func(ctx context.Context, conn *peerprotocol.Conn) { exchange.ConnectParent(ctx, parent.Name, conn) },
		}
		if index == 0 {
			options.BuildSummaries = r.buildSummaries
		}
		context.AfterFunc(ctx, peerprotocol.OpenLink(options).Close)
	}
	return nil
}

// buildSummaries forwards the audience of each edge once in audienceForwardInterval calls.
func (r *emulatedRegional) buildSummaries(peerprotocol.SummaryMode) []peerprotocol.Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reportCount++
	summaries := []peerprotocol.Summary{{Name: r.name, ReportedAt: time.Now(), Status: json.RawMessage("{}")}}
	for index := r.reportCount % audienceForwardInterval; index < len(r.edges); index += audienceForwardInterval {
		counted := audience.StreamReport{
			CounterID: r.edges[index].node.Name, Second: time.Now().Unix(), CounterAgeMilliseconds: int64(1000 * r.reportCount),
			Totals:             audience.Totals{Sessions: 100*r.reportCount + rand.N(100), WatchSeconds: emulatedViewerCount * (float64(r.reportCount) + rand.Float64())},
			ViewersByRendition: map[string]int{"360p": rand.N(200), "540p": rand.N(400), "720p": rand.N(600), "1080p": rand.N(800)},
		}
		for range 21 {
			counted.RecentViewers = append(counted.RecentViewers, emulatedViewerCount)
		}
		encoded, _ := json.Marshal(audience.Report{Streams: map[string]audience.StreamReport{"final": counted}}) // Its numbers are finite.
		summaries = append(summaries, peerprotocol.Summary{Name: r.edges[index].node.Name, Audience: encoded})
	}
	return summaries
}
