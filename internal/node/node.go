// Package node wires one relay process together from its entry in the cluster file.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/audiencesync"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/loadexchange"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/peeraddress"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/topology"
	"github.com/segrelay/segrelay/internal/upstream"
)

// childDrainTimeout bounds the wait for children that have no other parent. It exceeds one blocking fetch.
const childDrainTimeout = 6 * time.Second

// Options configure a Node.
type Options struct {
	ConfigPath    string
	Name          string
	DataDirectory string
	Version       string
	Logger        *slog.Logger
}

// Node is a running origin, shield, regional or edge.
type Node struct {
	options Options
	logger  *slog.Logger
	// self is the node's entry at start. A reload does not change its tier or listeners.
	self         config.Node
	startCluster *config.Cluster
	startedAt    time.Time
	cluster      atomic.Pointer[config.Cluster]
	// restartKeys is the result of config.ListRestartKeys at the last reload, or nil.
	restartKeys atomic.Pointer[[]string]
	bundle      *credentials.Bundle

	registry *prometheus.Registry
	counters counters
	store    *cache.Store
	peers    *peer.Server
	source   source
	upstream *upstream.Upstream // nil on an origin
	origin   *originRole        // nil on the other tiers
	viewer   *viewerRole
	// peerAddresses passes a reloaded cluster file to origin or upstream.
	peerAddresses *peeraddress.Tracker
	pendingPort   pendingPeerPort
	// misplacedAddresses is nil on a node without a neighbor.
	misplacedAddresses atomic.Pointer[status.MisplacedAddresses]
	// isIdleEdge is true for an edge without viewers' connections.
	isIdleEdge   atomic.Bool
	loads        *loadexchange.Exchange
	routingTable routing.Table
	monitor      *monitor
	audience     *audiencesync.Service
	access       *access.Service

	// hasViewerRole is true once viewer is set.
	hasViewerRole atomic.Bool
	isDraining    atomic.Bool
	closers       []func()
}

// Start binds the node's listeners and starts it. It returns before the node is ready.
func Start(options Options) (*Node, error) {
	cluster, self, err := loadCluster(options)
	if err != nil {
		return nil, err
	}
	n := &Node{options: options, logger: options.Logger.With("node", options.Name), self: self, startCluster: cluster, startedAt: time.Now()}
	n.cluster.Store(cluster)
	if err := n.start(cluster); err != nil {
		n.Close()
		return nil, err
	}
	n.logger.Info("started", "tier", self.Tier, "url", self.URL, "version", options.Version)
	return n, nil
}

// start creates every part before it starts the ones that call into the others.
func (n *Node) start(cluster *config.Cluster) (err error) {
	if n.bundle, err = loadBundle(cluster, n.self); err != nil {
		return err
	}
	lock, err := diskstore.LockDirectory(n.options.DataDirectory)
	if err != nil {
		return err
	}
	n.onClose(func() { lock.Close() })
	n.store = cache.NewStore(cache.Limits{
		ListedSegments: cluster.Window.ListedSegments, RetainedSegments: cluster.Window.RetainedSegments, MaxBytes: int64(cluster.Window.MaxBytes),
		OmitsExpired: n.self.Tier == config.TierEdge,
	})
	n.startExpiry()
	n.registerMetrics()
	n.peers, err = peer.Listen(peer.ServerOptions{
		Address: n.self.PeerListen, TLS: n.bundle.ServerTLS(), Store: n.store, Registerer: n.registry, Logger: n.logger,
		IsOrigin:            n.self.Tier == config.TierOrigin,
		ComputeTopicDigests: func() url.Values { return n.audience.ComputeTopicDigests() },
	})
	if err != nil {
		return err
	}
	n.onClose(n.peers.Close)
	if err := n.startAccess(cluster); err != nil {
		return err
	}
	n.loads = n.newLoadExchange(cluster)
	n.audience = audiencesync.Start(audiencesync.Options{
		Self: n.self, DataDirectory: n.options.DataDirectory, GetCluster: n.cluster.Load, Bundle: n.bundle, Peers: n.peers,
		Registerer: n.registry, Logger: n.logger,
	})
	n.onClose(n.audience.Close)

	if n.self.Tier == config.TierOrigin {
		if n.origin, err = n.newOriginRole(cluster); err != nil {
			return err
		}
		n.source = n.origin
		n.audience.StartOrigin()
	} else {
		n.upstream = n.newUpstream(cluster)
		n.source = n.upstream
	}
	if n.viewer, err = n.startViewerRole(cluster); err != nil {
		return err
	}
	if err := n.startAdmin(); err != nil {
		return err
	}
	n.hasViewerRole.Store(true)
	n.runUntilClose(n.loads.Run)
	n.peers.Start(n.source)
	if n.origin != nil {
		n.origin.start()
	} else {
		n.upstream.Start()
		n.onClose(n.upstream.Close)
	}
	n.peerAddresses = peeraddress.NewTracker(cluster, n.bundle.ClientTLS, n.reconfigureSource)
	n.onClose(n.peerAddresses.Close)
	n.onClose(n.pendingPort.close)
	return nil
}

// Reload applies the cluster file and the credentials again. If the file is invalid, the node keeps the old one.
func (n *Node) Reload() error {
	cluster, self, err := loadCluster(n.options)
	if err != nil {
		return err
	}
	if self.Tier != n.self.Tier {
		return fmt.Errorf("%s: the tier of %s changed from %s to %s, which requires a restart", n.options.ConfigPath, self.Name, n.self.Tier, self.Tier)
	}
	if self.Listen != n.self.Listen { // The file's url may lead to the new address, on which nothing listens until a restart.
		running, _ := n.cluster.Load().FindNode(self.Name)
		self.URL = running.URL
		cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == self.Name })] = self
	}
	applyViewerSettings, err := n.viewer.prepareReload(cluster, self)
	if err != nil {
		return err
	}
	accessFile, err := access.LoadFile(cluster)
	if err != nil {
		return err
	}
	// The bundle is the last step that can fail, because it applies at once.
	if err := n.bundle.Reload(); err != nil {
		return err
	}
	n.peers.CloseRetiredConnections()
	n.access.Reload(accessFile, time.Now())
	applyViewerSettings()
	n.setRoutingNetwork(cluster)
	n.cluster.Store(cluster)
	keys := config.ListRestartKeys(n.startCluster, cluster, self.Name)
	if n.restartKeys.Store(&keys); len(keys) > 0 {
		n.logger.Warn("some changes apply only after a restart", "keys", keys)
	}
	n.openPendingPeerPort(self.PeerListen)
	// An origin may fetch from any other node.
	dialed := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool { return node.Disabled || node.Name == self.Name })
	if tier, hasParents := topology.FindParentTier(cluster, n.self.Tier); hasParents {
		dialed = cluster.ListEnabledNodes(tier)
	}
	n.peerAddresses.Reload(cluster, dialed)
	n.logger.Info("reloaded", "config_digest", cluster.Digest)
	return nil
}

func (n *Node) reconfigureSource(cluster *config.Cluster) {
	if n.origin != nil {
		n.origin.reload(cluster)
	} else {
		n.upstream.Reconfigure(n.buildUpstreamSettings(cluster))
	}
}

// Drain reports the node as not ready, and returns when its children and viewers have moved, or when
// ctx or the cluster's drain timeout ends.
func (n *Node) Drain(ctx context.Context) {
	n.isDraining.Store(true)
	n.logger.Info("draining")
	ctx, cancel := context.WithTimeout(ctx, n.cluster.Load().DrainTimeout)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() {
		n.viewer.drain(ctx)
		n.audience.WaitForFinalReport(ctx)
	})
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, childDrainTimeout)
		defer cancel()
		n.peers.Drain(ctx)
	})
	group.Wait()
}

// Close stops the node at once.
func (n *Node) Close() {
	for _, closePart := range slices.Backward(n.closers) {
		closePart()
	}
	n.closers = nil
}

// CheckReady returns nil if the node is caught up and not draining, and otherwise the reason.
func (n *Node) CheckReady() error {
	accessStatus := n.access.GetStatus()
	switch state, audienceError := n.source.State(), n.audience.CheckReady(); {
	case n.isDraining.Load():
		return errors.New("draining")
	case state != cache.StateServing:
		return errors.New(state.String())
	case accessStatus.IsBlocking:
		return errors.New(accessStatus.Problem)
	case audienceError != nil:
		return audienceError
	case n.origin != nil:
		return n.origin.CheckReady()
	case !n.upstream.IsWarm():
		return errors.New("loading prewarmed streams")
	}
	return nil
}

// onClose registers a function that Close calls, in reverse order of registration.
func (n *Node) onClose(closePart func()) { n.closers = append(n.closers, closePart) }

// runUntilClose runs work in the background. Close cancels its context and waits for it.
func (n *Node) runUntilClose(work func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { work(ctx) })
	n.onClose(func() {
		cancel()
		group.Wait()
	})
}

// repeatForViewers calls work at each multiple of interval, or of twice that on an idle edge, whose cost is mostly wake-ups.
func (n *Node) repeatForViewers(interval time.Duration, work func(now time.Time)) {
	getInterval := func() time.Duration {
		if n.isIdleEdge.Load() {
			return 2 * interval
		}
		return interval
	}
	n.runUntilClose(func(ctx context.Context) { tick.RepeatWithInterval(ctx, getInterval, work) })
}

// CheckFiles returns the error that Start would return for the cluster file, the bundle,
// the viewer certificate, the JWT keys, the TCP settings or the GeoIP database. It binds no port.
func CheckFiles(options Options) error {
	cluster, self, err := loadCluster(options)
	if err != nil {
		return err
	}
	_, bundleError := loadBundle(cluster, self)
	_, _, viewerError := loadViewerSettings(cluster, self)
	_, accessError := access.LoadFile(cluster)
	return errors.Join(bundleError, viewerError, accessError)
}

func loadBundle(cluster *config.Cluster, self config.Node) (*credentials.Bundle, error) {
	bundle, err := credentials.Load(cluster.CredentialsDirectory, self.Name)
	if err == nil && bundle.Identity() != credentials.GetNodeIdentity(self) {
		return nil, fmt.Errorf("the bundle of %s has the role %s, but its tier is %s; run segrelay credentials issue %[1]s", self.Name, bundle.Identity().Role, self.Tier)
	}
	return bundle, err
}

func loadCluster(options Options) (*config.Cluster, config.Node, error) {
	cluster, err := config.Load(options.ConfigPath)
	if err != nil {
		return nil, config.Node{}, err
	}
	self, found := cluster.FindNode(options.Name)
	if !found {
		return nil, config.Node{}, fmt.Errorf("%s has no node named %q; segrelay topology lists the names", options.ConfigPath, options.Name)
	}
	return cluster, self, nil
}
