package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(cluster.FindModuleRoot(t), path))
	testutil.Must(t, err)
	return string(content)
}

func setJoinLimit(settings *config.Cluster) { settings.Viewer.MaxViewers = 100 }

func TestStatusNamesFaultsAndOutlivesTheOrigins(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: twoPerTier, Configure: setJoinLimit})
	b.startViewers(10)
	waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool {
		edges := tree.Tiers[3]
		return edges.Viewers == 10 && edges.Headroom != nil && *edges.Headroom == 190 && edges.EgressKbps > 0 && edges.MaxDelayMilliseconds != nil && len(tree.Problems) == 0
	})
	if output := mustRunCommand(t, "status", "--config", b.ConfigPath, "--check"); !strings.HasPrefix(output, "No problems.") {
		t.Errorf("unexpected output:\n%s", output)
	}

	edge := b.GetNode("edge-1")
	parent, err := edge.ReadParent(t.Context())
	testutil.Must(t, err)
	testutil.Must(t, b.GetNode(parent).Pause())
	b.GetNode("origin-1").Kill()
	waitForProblems(t, b.ConfigPath, "origin-1, "+parent+": not reporting", "edge-1: on a fallback instead of "+parent, "not saved on two origins")
	requireFailure(t, "critical problem", "status", "--config", b.ConfigPath, "--check")
	if !regexp.MustCompile(`WARN.*` + parent + `.*reason=\w+`).MatchString(edge.ReadLog()) {
		t.Errorf("expected the failover and its reason in the log:\n%s", edge.ReadLog())
	}

	b.GetNode("origin-2").Kill()
	if tree := waitForProblems(t, b.ConfigPath, "origin-1, origin-2, "+parent+": not reporting"); tree.Tiers[3].Viewers != 10 {
		t.Errorf("expected 10 viewers without the origins, got %+v", tree.Tiers[3])
	}
}

func TestAlertRulesFireOnlyOnTheirFaults(t *testing.T) {
	t.Parallel()
	command := exec.Command(testutil.RequireProgram(t, "promtool"), "test", "rules", "alerts_test.yml")
	command.Dir = filepath.Join(cluster.FindModuleRoot(t), "deploy", "monitoring")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func TestPrometheusAnswersEveryPanelAndKnowsEveryAlertMetric(t *testing.T) {
	t.Parallel()
	prometheusPath, directory := testutil.RequireProgram(t, "prometheus"), t.TempDir()
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges, Configure: setJoinLimit})
	b.startViewers(10)
	cluster.Restart(t, b.GetNode("origin-1").Process) // This gives the panel of parent switches a series.
	alerts := readRepositoryFile(t, "deploy/monitoring/alerts.yml")
	for name, content := range map[string]string{
		"alerts.yml":     alerts,
		"prometheus.yml": strings.NewReplacer("5s", "500ms", "127.0.0.1:8439", strings.TrimPrefix(b.publisher.URL, "http://")).Replace(readRepositoryFile(t, "deploy/monitoring/prometheus.yml")),
		"targets.json":   mustRunCommand(t, "topology", "--config", b.ConfigPath, "--prometheus"),
	} {
		testutil.Must(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	address := b.AllocateAddress()
	server := exec.CommandContext(t.Context(), prometheusPath, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	server.Dir = directory
	cluster.StartCommand(t, server)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testutil.Must(t, json.Unmarshal([]byte(readRepositoryFile(t, "deploy/monitoring/dashboard.json")), &dashboard))
	queries := append(regexp.MustCompile(`segrelay_\w+`).FindAllString(alerts, -1), `segrelay_certificate_expiry_timestamp_seconds{job="segrelay-publisher"}`)
	for _, panel := range dashboard.Panels {
		queries = append(queries, strings.ReplaceAll(panel.Targets[0].Expr, "$__rate_interval", "1m"))
	}
	for _, query := range queries {
		testutil.WaitUntil(t, waitTimeout, func() error {
			if _, body := sendRequest(http.MethodGet, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query)); !strings.Contains(body, `"value"`) {
				return fmt.Errorf("%s: expected a series, got %s", query, body)
			}
			return nil
		})
	}
}
