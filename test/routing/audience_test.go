package routing

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	figures "github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// runCommand runs a segrelay command on the cluster and returns its standard output.
func (n *network) runCommand(arguments ...string) []byte {
	n.t.Helper()
	output, err := exec.Command(n.edges[0].Binary, append(arguments, "--config", n.ConfigPath, "--timeout", "20s")...).Output()
	if err != nil {
		n.t.Fatalf("segrelay %v: %v: %s", arguments, err, err.(*exec.ExitError).Stderr)
	}
	return output
}

func TestAudienceFiguresSurviveACrashAndARollingRestart(t *testing.T) {
	testutil.RunInParallel(t)
	n := startNetwork(t, networkOptions{zones: []string{"a"}, edgesPerZone: 3, maxViewers: testutil.SelectByMode(20, 100)})
	viewers, startedAt := n.fillEdges(), time.Now()
	time.Sleep(4 * time.Second)
	if count := cluster.ReadMetric(t, n.edges[0], "segrelay_stream_viewers", "stream", streamName, "zone", "a"); int(count) != n.options.maxViewers {
		t.Errorf("expected %d viewers in the metric, got %v", n.options.maxViewers, count)
	}
	n.runOutage(crash, viewers, n.edges[0])
	for _, node := range n.ListNodes() {
		time.Sleep(2 * time.Second)
		testutil.Must(t, node.Terminate(t.Context()))
		cluster.Restart(t, node.Process)
	}
	duration := testutil.SelectByMode(time.Duration(0), 3*time.Minute)
	time.Sleep(time.Until(startedAt.Add(duration)))
	sessions, expectedSeconds := viewers.listSessions(), 0.0
	for _, session := range sessions {
		expectedSeconds += time.Since(session.JoinTime).Seconds()
	}
	for _, load := range viewers {
		load.Stop()
	}
	time.Sleep(5 * time.Second)
	var actual figures.Summary
	testutil.Must(t, json.Unmarshal(n.runCommand("audience", "--stream", streamName, "--json"), &actual))
	t.Logf("result: %+v and a peak of %d; the load generator had %d sessions and %.0f s", actual.Totals, actual.PeakViewers, len(sessions), expectedSeconds)
	// The error does not grow with the duration. The tolerance is 1% of the long mode's.
	if tolerance := 1.8 * float64(len(sessions)); actual.Sessions != len(sessions) || actual.PeakViewers != len(sessions) || math.Abs(actual.WatchSeconds-expectedSeconds) > tolerance {
		t.Errorf("expected the load generator's figures, with the watch time within %.0f s", tolerance)
	}
	if rows := string(n.runCommand("audience", "--stream", streamName, "--csv")); !strings.Contains(rows, fmt.Sprintf("Z,%d,%[1]d,", len(sessions))) {
		t.Errorf("expected a row with the peak, got\n%s", rows)
	}
	t.Logf("%s", n.runCommand("audience", "--stream", streamName))
}

func startProtectedNetwork(t *testing.T, maxSessionsPerSubject int) *network {
	secretPath := filepath.Join(t.TempDir(), "secret")
	testutil.Must(t, os.WriteFile(secretPath, []byte(jwtSecret), 0o600))
	return startNetwork(t, networkOptions{zones: []string{"a"}, edgesPerZone: 3, maxViewers: 50, configure: func(settings *config.Cluster) {
		settings.Streams[0].JWT = &config.JWT{SecretFiles: []config.Path{config.Path(secretPath)}, MaxSessionsPerSubject: maxSessionsPerSubject}
	}})
}

func formatSubjectJoinPath(subject string) string {
	token, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": subject, "exp": time.Now().Unix() + 600}).SignedString([]byte(jwtSecret))
	return "/live/" + streamName + "/master.m3u8?token=" + token
}

// joinAs returns the path of a new session's media playlist, and the session's ID.
func (n *network) joinAs(edge *localcluster.Node, subject string) (path, id string) {
	response, body := fetchURL(n.t, edge.URL+formatSubjectJoinPath(subject), "")
	if response.StatusCode != http.StatusOK || response.Header.Get("Segrelay-Edge") != edge.Name {
		n.t.Fatalf("expected 200 from %s, got %s from %q", edge.Name, http.StatusText(response.StatusCode), response.Header.Get("Segrelay-Edge"))
	}
	return "/live/" + streamName + regexp.MustCompile(`(?m)^\.(/.*)$`).FindStringSubmatch(body)[1], response.Header.Get("Segrelay-Session-Id")
}

func (n *network) checkReason(edge *localcluster.Node, path, expected string) error {
	if response, _ := fetchURL(n.t, edge.URL+path, ""); response.Header.Get("Segrelay-Reason") != expected {
		return fmt.Errorf("%s: expected the reason %q, got %s with %q", edge.Name, expected, http.StatusText(response.StatusCode), response.Header.Get("Segrelay-Reason"))
	}
	return nil
}

func TestSharedTokenIsReportedFoundAndRevokedEverywhere(t *testing.T) {
	testutil.RunInParallel(t)
	n := startProtectedNetwork(t, 0)
	cluster.RestartUnsupervised(t, n.edges[1].Process) // It must learn of the revocation after a pause.
	fanPath, fanID := n.joinAs(n.edges[1], "fan")
	var paths []string
	for index := range 12 {
		path, _ := n.joinAs(n.edges[index%3], "pirate")
		paths = append(paths, path)
	}
	testutil.WaitUntil(t, waitTimeout, func() error {
		for index, path := range paths {
			fetchURL(t, n.edges[index%3].URL+path, "")
		}
		if output := string(n.runCommand("status")); !strings.Contains(output, `12 sessions share the token of subject "pirate"`) {
			return fmt.Errorf("expected the shared token in\n%s", output)
		}
		return nil
	})
	fetchURL(t, n.edges[1].URL+fanPath+"?CMCD=bl%3D300%2Cbs", "")
	for _, key := range [][]string{{"--subject", "fan"}, {"--id", fanID}} {
		var found []figures.Description
		testutil.Must(t, json.Unmarshal(n.runCommand("session", "find", "--json", key[0], key[1]), &found))
		if len(found) != 1 || found[0].Edge != "edge-2" || found[0].Stalls != 1 || *found[0].BufferMilliseconds != 300 || found[0].Address != "" {
			t.Errorf("%v: expected one stalled session on edge-2, without an address, got %+v", key, found)
		}
	}

	testutil.Must(t, n.edges[1].Pause())
	n.edges[2].Kill()
	n.runCommand("session", "revoke", "--subject", "pirate")
	testutil.WaitUntil(t, 5*time.Second, func() error { return n.checkReason(n.edges[0], paths[0], "revoked") })
	testutil.Must(t, n.edges[1].Resume())
	testutil.WaitUntil(t, 5*time.Second, func() error { return n.checkReason(n.edges[1], paths[1], "revoked") })
	cluster.Restart(t, n.edges[2].Process)
	testutil.Must(t, n.checkReason(n.edges[2], paths[2], "revoked"))
	testutil.Must(t, n.checkReason(n.edges[0], fanPath, ""))

	for _, node := range n.ListNodes() {
		node.Kill()
	}
	for _, node := range n.ListNodes() {
		cluster.Restart(t, node.Process)
		testutil.Must(t, n.checkReason(node, formatSubjectJoinPath("pirate"), "revoked"))
	}
	n.runCommand("session", "restore", "--subject", "pirate")
	testutil.WaitUntil(t, waitTimeout, func() error { return n.checkReason(n.edges[0], formatSubjectJoinPath("pirate"), "") })
}

func TestSubjectKeepsItsNewestSessionsAcrossEdges(t *testing.T) {
	testutil.RunInParallel(t)
	n := startProtectedNetwork(t, 2)
	var paths []string
	for _, edge := range n.edges {
		time.Sleep(time.Second)
		path, _ := n.joinAs(edge, "family")
		paths = append(paths, path)
	}
	joinedAt := time.Now()
	testutil.WaitUntil(t, waitTimeout, func() (err error) {
		for index, expected := range slices.Backward([]string{"session-limit", "", ""}) {
			if err = n.checkReason(n.edges[index], paths[index], expected); index > 0 {
				testutil.Must(t, err)
			}
		}
		return err
	})
	t.Logf("result: the oldest session ended %v after the third join", time.Since(joinedAt).Round(100*time.Millisecond))
}
