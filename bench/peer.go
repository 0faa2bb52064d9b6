package main

import (
	"context"
	"embed"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"text/template"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/memoryorigin"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// peerTemplates has one template per peer. Each template that it defines is one
// configuration file, and the one called "command" is the command line.
//
//go:embed peers/*.tmpl
var peerTemplates embed.FS

// peer is another HTTP cache, fed by an in-memory origin that writes nothing to disk.
type peer struct {
	name, templateName, executable string
	// shortLock selects nginx's workaround for its 500 ms lock polling.
	shortLock bool
	// arguments follow those of the template.
	arguments []string
}

// peerParameters is the data of a peer's template.
type peerParameters struct {
	Executable, Directory, User string
	// Prefix is the directory above the executable's.
	Prefix                        string
	Address                       string
	Port, ParentPort              int
	Workers                       int
	TLS, HTTP2, ShortLock         bool
	ChaCha20                      bool
	CertificatePath, KeyPath      string
	SegmentDuration, PartDuration time.Duration
	// SlowViewers is the number of viewers that hold a connection busy for seconds.
	SlowViewers int
	// Saturated selects the tuning for runs near the peer's capacity.
	Saturated bool
}

func (p peer) getName() string { return p.name }

func (p peer) deploy(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment) error {
	port, releasePorts, err := localcluster.ReservePorts(4)
	if err != nil {
		return err
	}
	d.addCleanup(releasePorts)
	if p.templateName == "mediamtx.tmpl" {
		return p.deployMediaMTX(ctx, w, t, layout, d, port)
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return err
	}
	handler := memoryorigin.New(t.SegmentDuration)
	handler.PartsPerSegment = t.buildEncoderOptions().CountPartsPerSegment()
	handler.PartHoldBack = computePartHoldBack(t.SegmentDuration, handler.PartsPerSegment)
	origin := &http.Server{Handler: handler}
	go origin.Serve(listener)
	d.addCleanup(func() { origin.Close() })
	d.ingestURL = fmt.Sprintf("http://127.0.0.1:%d/ingest", port)
	if t.allTiers {
		for range 2 {
			port++
			if _, err := p.startCache(ctx, d, layout.upstream, peerParameters{Address: loopbackAddress, Port: port, ParentPort: port - 1, Workers: 1}); err != nil {
				return err
			}
		}
	}
	return p.startEdge(ctx, w, t, layout, d, port)
}

// computePartHoldBack returns segrelay's PART-HOLD-BACK for segments of partCount parts, so that a peer's viewers have the same buffer.
func computePartHoldBack(segmentDuration time.Duration, partCount int) time.Duration {
	var listed segment.Segment
	for index := range partCount {
		listed.PartTarget = segmentDuration / time.Duration(partCount)
		listed.Parts = append(listed.Parts, segment.PartEntry{Duration: listed.PartTarget, IsIndependent: index == 0})
	}
	return playlist.ComputePartHoldBack([]*segment.Segment{&listed}, nil, true)
}

// startEdge starts the instance that viewers use on the port after port, which is that of its input.
func (p peer) startEdge(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment, port int) (err error) {
	edge := peerParameters{
		SegmentDuration: t.SegmentDuration, PartDuration: t.PartDuration,
		Address: d.edgeAddress, Port: port + 1, ParentPort: port, Workers: len(layout.edge),
		ChaCha20: t.ChaCha20, TLS: t.protocol != plainHTTP, HTTP2: t.usesHTTP2(),
		CertificatePath: w.certificatePath, KeyPath: w.keyPath, Saturated: t.viewerCount > 1000*len(layout.edge),
	}
	if t.uneven {
		edge.SlowViewers = t.viewerCount / 20
	}
	if d.edgeURL = fmt.Sprintf("http://%s:%d", edge.Address, edge.Port); edge.TLS {
		d.edgeURL = strings.Replace(d.edgeURL, "http", "https", 1)
	}
	d.edgePID, err = p.startCache(ctx, d, layout.edge, edge)
	return err
}

// startCache starts one instance on cores and returns its PID once it accepts connections.
func (p peer) startCache(ctx context.Context, d *deployment, cores network.CPUSet, parameters peerParameters) (int, error) {
	arguments, directory, err := p.writeConfiguration(d, parameters)
	if err != nil {
		return 0, err
	}
	logPath := filepath.Join(directory, "output.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer logFile.Close()
	arguments = append(cores.BuildPrefix(), arguments...)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, localcluster.NewChildAttributes()
	if err := command.Start(); err != nil {
		return 0, err
	}
	d.addCleanup(func() {
		syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		command.Wait()
	})
	for deadline := time.Now().Add(startTimeout); ; {
		connection, err := net.Dial("tcp", net.JoinHostPort(parameters.Address, strconv.Itoa(parameters.Port)))
		if err == nil {
			return command.Process.Pid, connection.Close()
		}
		if time.Now().After(deadline) || sleepUntil(ctx, time.Now().Add(50*time.Millisecond)) != nil {
			output, _ := os.ReadFile(logPath)
			return 0, fmt.Errorf("%w\n%s", err, output)
		}
	}
}

// writeConfiguration renders p's files into a new directory and returns its command line.
func (p peer) writeConfiguration(d *deployment, parameters peerParameters) (arguments []string, directory string, err error) {
	templates, err := template.ParseFS(peerTemplates, "peers/"+p.templateName)
	if err != nil {
		return nil, "", err
	}
	account, err := user.Current()
	if err != nil {
		return nil, "", err
	}
	parent := d.directory
	if p.templateName == "trafficserver.tmpl" {
		parent = "/dev/shm" // Traffic Server always writes through to its disk cache.
	}
	if directory, err = os.MkdirTemp(parent, "cache"); err != nil {
		return nil, "", err
	}
	d.addCleanup(func() { os.RemoveAll(directory) })
	parameters.Executable, parameters.Prefix = p.executable, filepath.Dir(filepath.Dir(p.executable))
	parameters.Directory, parameters.User, parameters.ShortLock = directory, account.Username, p.shortLock
	for _, file := range templates.Templates() {
		var content strings.Builder
		if err := file.Execute(&content, parameters); err != nil {
			return nil, "", err
		}
		if file.Name() == "command" {
			arguments = append(strings.Fields(content.String()), p.arguments...)
		} else if err := os.WriteFile(filepath.Join(directory, file.Name()), []byte(content.String()), 0o600); err != nil {
			return nil, "", err
		}
	}
	return arguments, directory, nil
}
