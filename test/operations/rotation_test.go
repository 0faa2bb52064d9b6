package operations

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// fetchFirstURI returns the first variant or segment of a playlist. With a join URL it starts a session.
func fetchFirstURI(t *testing.T, playlistURL string) string {
	t.Helper()
	uris, err := hlsclient.Client{Timeout: waitTimeout}.FetchURIs(playlistURL)
	testutil.Must(t, err)
	return uris[0]
}

func TestAuthorityAndSessionKeyRotateWithoutDroppingAViewer(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges})
	directory, oldDirectory := b.Config().CredentialsDirectory, t.TempDir()
	testutil.Must(t, os.CopyFS(filepath.Join(oldDirectory, "credentials"), os.DirFS(string(directory))))
	// An edge remembers a token that it has verified, so each check moves another old session to edge-2.
	var oldSessionURLs []string
	for range 2 {
		sessionURL := fetchFirstURI(t, b.GetNode("edge-1").GetJoinURL(streamName))
		oldSessionURLs = append(oldSessionURLs, strings.Replace(sessionURL, b.GetNode("edge-1").URL, b.GetNode("edge-2").URL, 1))
	}
	firstLoad := b.startViewers(20)

	// rotate takes step on half of the nodes, makes them connect to the other half, and then takes it everywhere.
	rotate := func(step, expectedGenerations string) {
		mustRunCommand(t, "credentials", "rotate", step, "--config", b.ConfigPath)
		cluster.Restart(t, b.GetNode("origin-1").Process)
		testutil.Must(t, b.GetNode("edge-1").Reload())
		waitForProblems(t, b.ConfigPath, "credential generations")
		b.reloadAll()
		waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool {
			return !tree.HasCriticalProblem() && !slices.ContainsFunc(tree.Nodes, func(node status.Node) bool { return node.Generations != expectedGenerations })
		})
	}
	rotate("add", "1,2")
	rotate("activate", "2,1")
	secondLoad := b.startViewers(20)
	if report := requireUninterruptedPlayback(t, firstLoad); report.Errors > 0 {
		t.Errorf("expected no failed request:\n%v", report)
	}
	if statusCode, body := sendRequest(http.MethodGet, oldSessionURLs[0]); statusCode != http.StatusOK {
		t.Errorf("expected 200 for an old session before step retire, got %d %s", statusCode, body)
	}
	rotate("retire", "2")
	if report := requireUninterruptedPlayback(t, secondLoad); report.Errors > 0 {
		t.Errorf("expected no failed request:\n%v", report)
	}
	if statusCode, body := sendRequest(http.MethodGet, oldSessionURLs[1]); statusCode != http.StatusForbidden {
		t.Errorf("expected 403 for an old session on another edge after step retire, got %d %s", statusCode, body)
	}
	testutil.Must(t, os.Rename(filepath.Join(oldDirectory, "credentials", "operator.pem"), credentials.GetBundlePath(directory, config.OperatorName)))
	requireFailure(t, "no node answered", "status", "--config", b.ConfigPath)
}

func TestViewerCertificateRotatesWithoutDroppingAViewer(t *testing.T) {
	t.Parallel()
	first, second := testutil.WriteCertificate(t), testutil.WriteCertificate(t)
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges, Configure: func(settings *config.Cluster) {
		settings.Viewer.TLSCert, settings.Viewer.TLSKey = first.CertPath, first.KeyPath
	}})
	secondPEM, err := os.ReadFile(string(second.CertPath))
	testutil.Must(t, err)
	b.viewerTLS = &tls.Config{RootCAs: first.Roots}
	first.Roots.AppendCertsFromPEM(secondPEM)
	load := b.startViewers(20)

	testutil.Must(t, os.Rename(string(second.CertPath), string(first.CertPath)))
	b.reloadAll()
	waitForProblems(t, b.ConfigPath, "edge-1, edge-2: reload failed")
	testutil.Must(t, os.Rename(string(second.KeyPath), string(first.KeyPath)))
	b.reloadAll()
	waitForProblems(t, b.ConfigPath)
	connection, err := tls.Dial("tcp", b.GetNode("edge-1").Listen, &tls.Config{RootCAs: second.Roots})
	testutil.Must(t, err)
	connection.Close()
	if report := requireUninterruptedPlayback(t, load); report.Errors > 0 {
		t.Errorf("expected no failed request:\n%v", report)
	}
}

func TestIngestTokenRotatesAndNoSecretIsLogged(t *testing.T) {
	t.Parallel()
	var tokens, digests []string
	for range 2 {
		match := regexp.MustCompile(`(?s)\ntoken: (\w+).*\[(\w+)\]`).FindStringSubmatch(mustRunCommand(t, "token"))
		tokens, digests = append(tokens, match[1]), append(digests, match[2])
	}
	certificate := testutil.WriteCertificate(t)
	setDigests := func(digests []string) func(*config.Cluster) {
		return func(settings *config.Cluster) {
			settings.Ingest.TLSCert, settings.Ingest.TLSKey = certificate.CertPath, certificate.KeyPath
			settings.Streams = []config.Stream{{Name: streamName, IngestTokenSHA256: digests}}
		}
	}
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}, Configure: setDigests(digests[:1])})
	publisher := testCluster.AddPublisher("--require-token", "--log-level", "debug")
	testutil.Must(t, publisher.Start())
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: certificate.Roots}}}
	waitForAcceptance := func(expected ...bool) {
		testutil.WaitUntil(t, waitTimeout, func() error {
			for index, token := range tokens {
				request, err := http.NewRequest(http.MethodPut, publisher.GetIngestURL(streamName)+"/0.ts", bytes.NewReader([]byte("segment")))
				testutil.Must(t, err)
				request.SetBasicAuth("encoder", token)
				response, err := client.Do(request)
				if err != nil {
					return err
				}
				if response.Body.Close(); (response.StatusCode/100 == 2) != expected[index] {
					return fmt.Errorf("token %d: expected acceptance %v, got %s", index, expected[index], response.Status)
				}
			}
			return nil
		})
	}
	waitForAcceptance(true, false)
	testutil.Must(t, testCluster.EditConfig(setDigests(digests)))
	testutil.Must(t, publisher.Reload())
	waitForAcceptance(true, true)
	testutil.Must(t, testCluster.EditConfig(setDigests(digests[1:])))
	testutil.Must(t, publisher.Reload())
	waitForAcceptance(false, true)
	requireFailure(t, "403 Forbidden", "stream", "end", streamName, "--publisher", publisher.URL, "--ca-cert", string(certificate.CertPath), "--token", tokens[0])
	waitForProblems(t, testCluster.ConfigPath, "a publisher is rejecting uploads")
	if log := publisher.ReadLog(); strings.Contains(log, tokens[0]) || strings.Contains(log, tokens[1]) {
		t.Errorf("the log contains a token:\n%s", log)
	}
}
