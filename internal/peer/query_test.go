package peer

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

const queryTestTimeout = 20 * time.Second

// idleSource is a Source that follows nothing.
type idleSource struct{ Source }

func (idleSource) State() cache.State    { return cache.StateServing }
func (idleSource) BuildCatalog() Catalog { return nil }

// queryNode is a server with links to its parents. Its name starts with its tier.
type queryNode struct {
	*Server
	t      *testing.T
	bundle *credentials.Bundle
}

type queryTree struct {
	t         *testing.T
	authority *credentials.Authority
}

func newQueryTree(t *testing.T) queryTree {
	t.Parallel()
	authority, err := credentials.NewAuthority()
	testutil.Must(t, err)
	return queryTree{t, authority}
}

// startNode starts a node that holds the stream final up to lastMSN.
func (tree queryTree) startNode(name string, lastMSN uint64) queryNode {
	t, directory := tree.t, config.Path(tree.t.TempDir())
	tier, _, _ := strings.Cut(name, "-")
	testutil.Must(t, tree.authority.IssueBundles(directory, credentials.Identity{Name: name, Role: credentials.Role(tier)}))
	bundle, err := credentials.Load(directory, name)
	testutil.Must(t, err)
	server, err := Listen(ServerOptions{
		Address: "127.0.0.1:0", TLS: bundle.ServerTLS(), Logger: slog.New(slog.DiscardHandler),
		Store: cache.NewStore(cache.Limits{ListedSegments: 10, RetainedSegments: 20, MaxBytes: 1 << 20}),
	})
	testutil.Must(t, err)
	t.Cleanup(server.Close)
	server.Start(idleSource{})
	node := queryNode{server, t, bundle}
	node.insertSegment(lastMSN)
	return node
}

func (n queryNode) insertSegment(msn uint64) {
	sealed, err := segment.Seal(segment.Record{Stream: "final", Rendition: "720p", MSN: msn, Kind: segment.KindMedia, TargetDuration: 1}, []byte("body"))
	testutil.Must(n.t, err)
	n.store.Insert(sealed)
}

// watchParent connects to parent, and answers its queries with answerQueries.
func (n queryNode) watchParent(parent queryNode, isParent bool, answerQueries func(context.Context, *Conn)) {
	name := n.bundle.Identity().Name
	link := OpenLink(LinkOptions{
		Address: parent.Addr().String(), TLS: n.bundle.ClientTLS(parent.bundle.Identity().Name), OnConnect: answerQueries,
		BuildReport: func() Report { return Report{IsParent: isParent} },
		BuildSummaries: func(mode SummaryMode) []Summary {
			return n.BuildSummaries(Summary{Name: name, ReportedAt: time.Now(), Status: json.RawMessage("{}"), Positions: BuildPositions(n.store)}, mode)
		},
	})
	n.t.Cleanup(link.Close)
	testutil.WaitUntil(n.t, queryTestTimeout, func() error {
		parent.queries.mu.Lock()
		defer parent.queries.mu.Unlock()
		for connected := range parent.queries.responders {
			if connected.identity.Name == name {
				return nil
			}
		}
		return fmt.Errorf("%s has no channel for queries", name)
	})
}

// watchParents connects to the parent, which is first, and to the fallbacks.
func (n queryNode) watchParents(parents ...queryNode) {
	for index, parent := range parents {
		n.watchParent(parent, index == 0, func(ctx context.Context, conn *Conn) { n.AnswerQueries(ctx, conn, n.bundle.Identity()) })
	}
}

// watchWithReply connects to parent, and sends the result of reply for each query unless that is nil.
func (n queryNode) watchWithReply(parent queryNode, reply func(query) *answer) {
	n.watchParent(parent, true, func(ctx context.Context, conn *Conn) {
		if channel, err := conn.OpenChannel(ctx, queryPath, nil); err == nil {
			receiveMessages(channel, func(request query) {
				if sent := reply(request); sent != nil {
					encoded, _ := json.Marshal(sent)
					_ = channel.Send(encoded)
				}
			})
		}
	})
}

// surveyLastMSNs returns the surveyed heads by name, once it has maxCount of them or the survey has ended.
func (n queryNode) surveyLastMSNs(fence *cache.Fence, lowestTier credentials.Role, maxCount int) map[string]uint64 {
	ctx, cancel := context.WithTimeout(n.t.Context(), queryTestTimeout)
	defer cancel()
	lastMSNs := map[string]uint64{}
	for group := range n.SurveyHeads(ctx, "final", fence, lowestTier) {
		for _, name := range group.Names {
			if _, isRepeated := lastMSNs[name]; isRepeated || !strings.HasPrefix(name, string(group.Tier)) {
				n.t.Errorf("expected %s once and in its tier, got %+v", name, group)
			}
			lastMSNs[name] = group.Heads.Renditions["720p"].Last
		}
		if len(lastMSNs) >= maxCount {
			break
		}
	}
	testutil.Must(n.t, ctx.Err())
	return lastMSNs
}

func requireLastMSNs(t *testing.T, expected, actual map[string]uint64) {
	t.Helper()
	if !maps.Equal(expected, actual) {
		t.Errorf("expected the heads %v, got %v", expected, actual)
	}
}

func TestSurveyReachesTheChildrenOfAHungNodeThroughTheirFallback(t *testing.T) {
	tree := newQueryTree(t)
	origin, shield, hung := tree.startNode("origin-1", 5), tree.startNode("shield-1", 5), tree.startNode("shield-2", 9)
	shield.watchParents(origin)
	hung.watchWithReply(origin, func(query) *answer { return nil })
	tree.startNode("edge-1", 7).watchParents(hung, shield)
	tree.startNode("edge-2", 5).watchParents(shield, hung)
	requireLastMSNs(t, map[string]uint64{"shield-1": 5, "edge-1": 7, "edge-2": 5}, origin.surveyLastMSNs(nil, credentials.RoleEdge, 3))
}

func TestSurveyEndsWithEachNodeOnceAndFencesItFirst(t *testing.T) {
	tree := newQueryTree(t)
	origin, shields := tree.startNode("origin-1", 5), []queryNode{tree.startNode("shield-1", 5), tree.startNode("shield-2", 5)}
	regional, edge := tree.startNode("regional-1", 5), tree.startNode("edge-1", 4)
	shields[0].watchParents(origin)
	shields[1].watchParents(origin)
	regional.watchParents(shields...)
	edge.watchParents(regional)
	expected := map[string]uint64{"shield-1": 5, "shield-2": 5, "regional-1": 5}
	requireLastMSNs(t, expected, origin.surveyLastMSNs(nil, credentials.RoleRegional, 9))
	expected["edge-1"] = 4
	fence, fencedAt := &cache.Fence{Epoch: segment.Epoch{Counter: 9}, Ends: map[string]cache.End{"720p": {MSN: 4}}}, time.Now()
	requireLastMSNs(t, expected, origin.surveyLastMSNs(fence, credentials.RoleEdge, 9))
	if edge.insertSegment(5); edge.store.Rendition("final", "720p").Head().MSN != 4 && time.Since(fencedAt) < cache.FenceDuration {
		t.Error("expected the fence to refuse MSN 5")
	}
}

func TestNodeCannotAnswerForAnotherOfItsTierOrAbove(t *testing.T) {
	tree := newQueryTree(t)
	origin, shield := tree.startNode("origin-1", 5), tree.startNode("shield-1", 5)
	shield.watchParents(origin)
	tree.startNode("edge-1", 5).watchWithReply(shield, func(request query) *answer {
		return &answer{ID: request.ID, IsLast: true, Groups: []HeadsGroup{
			{Tier: credentials.RoleEdge, Names: []string{"edge-1", "edge-2"}}, {Tier: credentials.RoleShield, Names: []string{"shield-2"}},
			{Tier: credentials.RoleEdge, Names: []string{"edge-1"}},
		}}
	})
	requireLastMSNs(t, map[string]uint64{"shield-1": 5, "edge-1": 0}, origin.surveyLastMSNs(nil, credentials.RoleEdge, 9))
}

func TestOriginHoldsOnlyItsChildrenAndTheNodesThatAreAheadButCollectsAll(t *testing.T) {
	tree := newQueryTree(t)
	origin, shield, regional := tree.startNode("origin-1", 5), tree.startNode("shield-1", 5), tree.startNode("regional-1", 5)
	tree.startNode("edge-1", 5).watchParents(regional)
	tree.startNode("edge-2", 6).watchParents(regional)
	regional.watchParents(shield)
	shield.watchParents(origin)
	checkNames := func(summaries []Summary, expected ...string) error {
		var actual []string
		for _, summary := range summaries {
			actual = append(actual, summary.Name)
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			return fmt.Errorf("expected the summaries of %v, got %v", expected, actual)
		}
		return nil
	}
	testutil.WaitUntil(t, queryTestTimeout, func() error { return checkNames(origin.GetSummaries(true), "edge-2", "shield-1") })
	testutil.WaitUntil(t, queryTestTimeout, func() error {
		return checkNames(origin.CollectSummaries(t.Context()), "edge-1", "edge-2", "regional-1", "shield-1")
	})
}
