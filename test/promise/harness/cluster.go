// Package harness runs a cluster of real segrelay processes on one machine and
// injects seeded faults. It uses only the binary's commands and cluster file.
package harness

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// Options describes a cluster with two origins and two publishers.
type Options struct {
	Binary string
	// Directory receives the cluster files, data directories and logs.
	Directory                             string
	ShieldCount, RegionalCount, EdgeCount int
	JoinLimit                             int
	Seed                                  uint64
	// ZoneCount, unless 0, divides the edges into zones, with a reserve for the loss of one.
	ZoneCount int
	// UsesTLS makes the edges serve HTTPS.
	UsesTLS bool
	// AdmitsByLimitOnly turns the edges' measure_saturation off.
	AdmitsByLimitOnly bool
	// PulledStream, unless empty, is the stream that each publisher pulls from its PullAddress.
	PulledStream string
	// UsesCDN gives the edges Cluster.CDN as their overflow.
	UsesCDN bool
	// SupervisesEdges gives each edge its watchdog, which may kill it during a pause and at no other time.
	SupervisesEdges bool
	// WindowMaxBytes, unless 0, is window.max_bytes.
	WindowMaxBytes int
	// EndGracePeriod, unless 0, is ingest.end_grace_period.
	EndGracePeriod time.Duration
	// RoundTrip is the latency between any two processes. A node's links to all parents but its
	// first have FallbackRoundTrip more.
	RoundTrip, FallbackRoundTrip time.Duration
}

// Cluster is a running cluster whose peer traffic passes through fault proxies.
type Cluster struct {
	Recorder   *history.Recorder
	Nodes      []history.Node
	Publishers []workload.Publisher
	// ClientTLS trusts the edges' certificate. It is nil without Options.UsesTLS.
	ClientTLS *tls.Config
	// CDN is nil without Options.UsesCDN.
	CDN *workload.CDN

	options   Options
	network   *network
	processes map[string]*process
	portLock  net.Listener
}

// Ports come in blocks below the usual ephemeral ranges, so that no outgoing connection
// takes the port of a killed process. The first port of a block is its lock.
const (
	firstPort      = 9000
	portBlockSize  = 100
	portBlockCount = 10
	// The lock is followed by the ports of two publishers, the CDN and the nodes.
	publisherPortCount = 3
	cdnPortOffset      = 1 + 2*publisherPortCount
)

// StartCluster starts every process and waits until all are ready. The caller
// must call Close.
func StartCluster(options Options) (*Cluster, error) {
	c := &Cluster{options: options, network: newNetwork(), processes: map[string]*process{}}
	if err := c.start(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start() error {
	basePort, err := c.reservePorts()
	if err != nil {
		return err
	}
	configPath := filepath.Join(c.options.Directory, "cluster.yaml")
	arguments := []string{"init", "--dir", c.options.Directory, "--origins", "2",
		"--shields", strconv.Itoa(c.options.ShieldCount), "--regionals", strconv.Itoa(c.options.RegionalCount),
		"--edges", strconv.Itoa(c.options.EdgeCount), "--max-viewers", strconv.Itoa(c.options.JoinLimit),
		"--base-port", strconv.Itoa(basePort + cdnPortOffset + 1)}
	if c.options.UsesCDN {
		c.CDN = &workload.CDN{Address: formatAddress(basePort + cdnPortOffset), Token: cryptorand.Text()}
	}
	if c.options.UsesTLS {
		certificatePath := filepath.Join(c.options.Directory, "viewer.pem")
		if c.ClientTLS, err = writeCertificate(certificatePath); err != nil {
			return err
		}
		arguments = append(arguments, "--tls-cert", certificatePath, "--tls-key", certificatePath)
	}
	if _, err := c.runCommand(arguments...); err != nil {
		return err
	}
	if err := editClusterFile(configPath, configPath, c.applyOptions); err != nil {
		return err
	}
	topology, err := c.runCommand("topology", "--config", configPath, "--json")
	if err != nil {
		return err
	}
	if err := json.Unmarshal(topology, &c.Nodes); err != nil {
		return fmt.Errorf("parse topology: %w", err)
	}
	c.Recorder = history.NewRecorder(history.History{Seed: c.options.Seed, JoinLimit: c.options.JoinLimit, Exclusive: true, Nodes: c.Nodes})
	for _, node := range c.Nodes {
		arguments := []string{"node", "--name", node.Name}
		if c.options.SupervisesEdges && node.Tier == history.TierEdge {
			arguments = append(arguments, supervisedFlag)
		}
		err = errors.Join(err, c.addProcess(configPath, node.Name, node.AdminURL+"/readyz", arguments...))
	}
	for index := range 2 {
		err = errors.Join(err, c.addPublisher(configPath, basePort+1+index*publisherPortCount))
	}
	if err != nil {
		return err
	}
	for _, process := range c.processes {
		process.start()
	}
	for _, process := range c.processes {
		if !process.waitUntilReady() {
			return fmt.Errorf("start cluster: %+v", c.Recorder.Snapshot().Incidents)
		}
	}
	return nil
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// addPublisher adds a publisher that uses publisherPortCount ports from port up. SRT uses the number of RTMP's, in UDP.
func (c *Cluster) addPublisher(configPath string, port int) error {
	publisher := workload.Publisher{
		Name: fmt.Sprint("publisher-", len(c.Publishers)+1), URL: "http://" + formatAddress(port),
		RTMPAddress: formatAddress(port + 1), SRTAddress: formatAddress(port + 1), PullAddress: formatAddress(port + 2),
	}
	c.Publishers = append(c.Publishers, publisher)
	arguments := []string{"publish", "--listen", formatAddress(port), "--rtmp-listen", publisher.RTMPAddress, "--srt-listen", publisher.SRTAddress}
	if stream := c.options.PulledStream; stream != "" {
		arguments = append(arguments, "--pull", stream+"="+publisher.FormatPullURL(stream))
	}
	return c.addProcess(configPath, publisher.Name, publisher.URL+"/v1/status", arguments...)
}

// reservePorts locks a block whose ports are all free and returns its first port.
func (c *Cluster) reservePorts() (int, error) {
	for _, blockIndex := range rand.Perm(portBlockCount) {
		basePort := firstPort + blockIndex*portBlockSize
		var listeners []net.Listener
		for port := basePort; port < basePort+portBlockSize; port++ {
			listener, err := net.Listen("tcp", formatAddress(port))
			if err != nil {
				break
			}
			listeners = append(listeners, listener)
		}
		if len(listeners) == portBlockSize {
			c.portLock, listeners = listeners[0], listeners[1:]
		}
		for _, listener := range listeners {
			listener.Close()
		}
		if c.portLock != nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("no block of %d free ports from %d to %d", portBlockSize, firstPort, firstPort+portBlockCount*portBlockSize)
}

func (c *Cluster) runCommand(arguments ...string) ([]byte, error) {
	output, err := exec.Command(c.options.Binary, arguments...).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("segrelay %s: %w: %s", arguments[0], err, exitError.Stderr)
	}
	return output, err
}

// EndStream runs `segrelay stream end` against publisher.
func (c *Cluster) EndStream(publisher workload.Publisher, stream string) error {
	_, err := c.runCommand("stream", "end", stream, "--publisher", publisher.URL)
	return err
}

// clusterFile is the YAML document that `segrelay init` writes.
type clusterFile struct {
	Nodes []map[string]string `yaml:"nodes"`
	Rest  map[string]any      `yaml:",inline"`
}

// editClusterFile reads sourcePath, applies edit and writes the result to targetPath.
func editClusterFile(sourcePath, targetPath string, edit func(*clusterFile) error) error {
	text, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	var file clusterFile
	if err := yaml.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("parse %s: %w", sourcePath, err)
	}
	if err := edit(&file); err != nil {
		return err
	}
	if text, err = yaml.Marshal(file); err != nil {
		return err
	}
	return os.WriteFile(targetPath, text, 0o600)
}

// applyOptions sets the options for which `segrelay init` has no flag.
func (c *Cluster) applyOptions(file *clusterFile) error {
	file.Rest["viewer"].(map[string]any)["measure_saturation"] = !c.options.AdmitsByLimitOnly
	if c.options.WindowMaxBytes > 0 {
		file.Rest["window"] = map[string]any{"max_bytes": fmt.Sprint(c.options.WindowMaxBytes>>20, "MiB")}
	}
	if c.options.EndGracePeriod > 0 {
		file.Rest["ingest"] = map[string]any{"end_grace_period": c.options.EndGracePeriod.String()}
	}
	if c.CDN != nil {
		file.Rest["cdn"] = map[string]any{"url": "http://" + c.CDN.Address, "token_sha256": []string{fmt.Sprintf("%x", sha256.Sum256([]byte(c.CDN.Token)))}}
	}
	if c.options.ZoneCount == 0 {
		return nil
	}
	file.Rest["routing"] = map[string]any{"reserve": "zone"}
	for index, node := range file.Nodes {
		if node["tier"] == history.TierEdge {
			node["zone"] = fmt.Sprint("zone-", 1+index%c.options.ZoneCount)
		}
	}
	return nil
}

// addProcess writes a copy of the cluster file in which every other node's
// peer_address is a proxy for this process alone.
func (c *Cluster) addProcess(configPath, name, readyURL string, arguments ...string) error {
	prefix := filepath.Join(c.options.Directory, name)
	c.processes[name] = &process{
		name: name, dataDirectory: prefix + ".data", logPath: prefix + ".log", readyURL: readyURL, recorder: c.Recorder,
		arguments: slices.Concat([]string{c.options.Binary}, arguments, []string{"--config", prefix + ".yaml", "--data-dir", prefix + ".data"}),
	}
	return editClusterFile(configPath, prefix+".yaml", func(file *clusterFile) (err error) {
		for _, node := range file.Nodes {
			if node["name"] != name && err == nil {
				node["peer_address"], err = c.network.addProxy(name, node["name"], node["peer_listen"], c.getRoundTrip(name, node["name"]))
			}
		}
		return err
	})
}

// GetReceivedBytes returns the bytes that node has received on connections that it opened.
func (c *Cluster) GetReceivedBytes(node string) int64 { return c.network.getReceivedBytes(node).Load() }

// listTier returns the names of the nodes of tier.
func (c *Cluster) listTier(tier string) []string { return history.ListTier(c.Nodes, tier) }

// Close kills every process and removes the data directories. The logs stay.
func (c *Cluster) Close() {
	for _, process := range c.processes {
		process.stop(syscall.SIGKILL)
		os.RemoveAll(process.dataDirectory)
		os.RemoveAll(process.dataDirectory + ".old")
	}
	c.network.close()
	if c.portLock != nil {
		c.portLock.Close()
	}
}
