// Package networktest runs tests on the household path of package network.
package networktest

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// Run calls body with a new Path that has the packaged kernel settings. It skips the test without
// Linux and root.
//
// Run executes the test t again in a child process with its own network namespace, and calls body
// only there. The code that leads to Run therefore runs twice, and a test or subtest may call it once.
func Run(t *testing.T, options network.Options, body func(path *network.Path)) {
	t.Helper()
	if !EnterNamespace(t) {
		return
	}
	path, err := network.Start(options)
	testutil.Must(t, err)
	t.Cleanup(func() {
		if counters, err := path.ReadCounters(); err != nil {
			t.Errorf("read the emulator's counters: %v", err)
		} else if err := counters.CheckTiming(); err != nil {
			t.Log(err)
		}
		testutil.Must(t, path.Close())
	})
	body(path)
}

// EnterNamespace is Run without a Path. It returns true in the child process, and false once that has ended.
func EnterNamespace(t *testing.T) (isInside bool) {
	t.Helper()
	if !network.IsIsolated() {
		runInNamespace(t)
		return false
	}
	settings, err := os.ReadFile(filepath.Join(cluster.FindModuleRoot(t), network.KernelSettingsPath))
	testutil.Must(t, err)
	_, err = network.ApplyKernelSettings(string(settings))
	testutil.Must(t, err)
	return true
}

// runInNamespace runs t in a child process and adopts its output and its result.
func runInNamespace(t *testing.T) {
	t.Helper()
	if err := network.CheckSupport(); err != nil {
		t.Skip(err)
	}
	testutil.RequireProgram(t, "ip")
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := network.NewIsolatedCommand(t.Context(), "-test.v", "-test.run="+pattern, fmt.Sprint("-test.short=", testing.Short()))
	if deadline, ok := t.Deadline(); ok {
		// The child times out first, so that its goroutines are printed.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*99/100))
	}
	// The namespace cannot reach a module proxy, so the binary is built here.
	command.Env = append(command.Env, "SEGRELAY_BINARY="+cluster.BuildBinary(t))
	var output bytes.Buffer
	command.Stdout = io.MultiWriter(&output, t.Output())
	command.Stderr = command.Stdout
	switch err := command.Run(); {
	case err != nil:
		t.Fatalf("test process in the network namespace: %v", err)
	case strings.Contains(output.String(), "--- SKIP: "+t.Name()+" "):
		t.SkipNow()
	case !strings.Contains(output.String(), "--- PASS: "+t.Name()+" "):
		t.Fatalf("the child process has no test %s: expected the same name in every run", t.Name())
	}
}

// CreateCluster is cluster.Create with one HTTPS edge on each of path.Edges, in order.
// options.Sizes.Edges is ignored, and there is at least one origin.
func CreateCluster(t testing.TB, path *network.Path, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	certificate, configure := testutil.WriteCertificate(t), options.Configure
	options.Sizes.Origins, options.Sizes.Edges = max(options.Sizes.Origins, 1), len(path.Edges)
	options.Configure = func(settings *config.Cluster) {
		settings.Viewer.TLSCert, settings.Viewer.TLSKey = certificate.CertPath, certificate.KeyPath
		edgeNodes := settings.Nodes[len(settings.Nodes)-len(path.Edges):]
		for index, edge := range path.Edges {
			node := &edgeNodes[index]
			_, port, err := net.SplitHostPort(node.Listen)
			testutil.Must(t, err)
			node.Listen = net.JoinHostPort(edge.Address, port)
			node.URL = "https://" + node.Listen
		}
		if configure != nil {
			configure(settings)
		}
	}
	testCluster := cluster.Create(t, options)
	for index, node := range testCluster.ListNodes(config.TierEdge) {
		node.CommandPrefix = path.Edges[index].CPUs.BuildPrefix()
	}
	return testCluster
}

// ConfigureViewers returns options with TLS, HTTP/2 and a line for each viewer. Simultaneous loads
// need disjoint ranges of lines, which options.FirstIndex selects.
func ConfigureViewers(options viewer.Options) viewer.Options {
	options.SourceAddresses, options.HTTP2, options.TLS = network.ViewerAddresses, true, &tls.Config{InsecureSkipVerify: true}
	return options
}
