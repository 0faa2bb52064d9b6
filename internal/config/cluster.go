// Package config reads, validates and generates the cluster file, the one YAML
// document that every node, publisher and command of a cluster shares.
package config

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"path/filepath"
	"slices"
	"time"
)

// FormatVersion is the only value of the version key that this program reads.
const FormatVersion = 1

// Tier is a node's level in the relay tree.
type Tier string

// The tiers, from the encoder to the viewers.
const (
	TierOrigin   Tier = "origin"
	TierShield   Tier = "shield"
	TierRegional Tier = "regional"
	TierEdge     Tier = "edge"
)

// ListTiers returns every tier, origins first.
func ListTiers() []Tier {
	return []Tier{TierOrigin, TierShield, TierRegional, TierEdge}
}

// Cluster is a validated cluster file with its defaults applied. Callers treat it as immutable.
type Cluster struct {
	Version int `yaml:"version"`
	// CredentialsDirectory holds one bundle per identity; see package credentials.
	CredentialsDirectory Path `yaml:"credentials_directory"`
	// DrainTimeout bounds the time from SIGTERM to a node's exit.
	DrainTimeout time.Duration `yaml:"drain_timeout"`
	// CutThrough makes relays forward a segment while it arrives. It lowers the delay by 2 to 14 ms.
	// It is off because it leaves the p99 at full scale unchanged, costs a tenth more CPU, and sends children bytes that
	// are not yet verified. Turn it on where a hop's transfer takes 100 ms or more. See journal/design/tree/hop-delay.md.
	CutThrough bool    `yaml:"cut_through"`
	Window     Window  `yaml:"window"`
	Ingest     Ingest  `yaml:"ingest"`
	Viewer     Viewer  `yaml:"viewer"`
	Routing    Routing `yaml:"routing"`
	CDN        CDN     `yaml:"cdn"`
	// Streams holds per-stream settings. A stream does not need an entry.
	Streams []Stream `yaml:"streams"`
	Nodes   []Node   `yaml:"nodes"`

	// Digest identifies the file's content, so that status can show which nodes hold an old file.
	Digest string `yaml:"-"`
}

// DefaultListedSegments is the default of Window.ListedSegments.
const DefaultListedSegments = 30

// Window limits what each node lists and keeps.
type Window struct {
	// ListedSegments is the length of a media playlist.
	ListedSegments int `yaml:"listed_segments"`
	// RetainedSegments is the number of fetchable segments per rendition, listed ones included.
	RetainedSegments int `yaml:"retained_segments"`
	// MaxBytes bounds the segment bytes that one node holds over all streams.
	MaxBytes ByteSize `yaml:"max_bytes"`
}

// Ingest configures the publishers.
type Ingest struct {
	// AllowedStreams lists the accepted stream names. Empty accepts every valid name.
	AllowedStreams []string `yaml:"allowed_streams"`
	// MaxSegmentSize bounds the body of one upload.
	MaxSegmentSize ByteSize `yaml:"max_segment_size"`
	// EndGracePeriod is how long EXT-X-ENDLIST is withheld in case the encoder restarts.
	EndGracePeriod time.Duration `yaml:"end_grace_period"`
	// TLSCert and TLSKey are the PEM files of the ingest listener. Both or neither are set.
	TLSCert Path `yaml:"tls_cert"`
	TLSKey  Path `yaml:"tls_key"`
}

// Stream holds the settings of one stream.
type Stream struct {
	Name string `yaml:"name"`
	// Prewarm makes every node follow the stream before it has viewers.
	Prewarm bool `yaml:"prewarm"`
	// Latency applies to a join without the query parameter latency. Empty means LatencyNormal.
	Latency Latency `yaml:"latency"`
	// PartDuration is zero unless the file sets it; see GetPartDuration.
	PartDuration time.Duration `yaml:"part_duration"`
	// IngestTokenSHA256 lists the hexadecimal SHA-256 digests of the accepted ingest tokens.
	// The file is copied to every node, so it never holds a token itself.
	IngestTokenSHA256 []string `yaml:"ingest_token_sha256"`
	// SRTPassphraseFile holds the passphrase of SRT ingest. Only publishers read it.
	SRTPassphraseFile Path `yaml:"srt_passphrase_file"`
	// JWT, when not nil, is required at join.
	JWT *JWT `yaml:"jwt"`
}

// Node describes one relay process.
type Node struct {
	Name string `yaml:"name"`
	Tier Tier   `yaml:"tier"`
	// Zone is a slash-separated location such as "eu/paris". A longer common prefix is nearer.
	Zone string `yaml:"zone"`
	// Disabled removes the node from every ranking without moving other nodes' children.
	Disabled bool `yaml:"disabled"`
	// Listen is the viewer listener's address, and URL its base URL without a trailing slash.
	Listen string `yaml:"listen"`
	URL    string `yaml:"url"`
	// SharedURL, if set, is a base URL whose host name has the addresses of this edge and of others. Players
	// that use no backup variant play from it, and so connect to another edge when this one stops.
	SharedURL string `yaml:"shared_url"`
	// FloatingAddresses are the IP addresses of an edge's URL that move to the machine of the edge called
	// Neighbor when this one is lost. Two edges name each other.
	FloatingAddresses []string `yaml:"floating_addresses"`
	Neighbor          string   `yaml:"neighbor"`
	// PeerListen is the mutual TLS listener's address, and PeerAddress the host:port that peers dial.
	PeerListen  string `yaml:"peer_listen"`
	PeerAddress string `yaml:"peer_address"`
	// AdminListen is the unauthenticated admin listener's address, and AdminURL its base URL.
	AdminListen string `yaml:"admin_listen"`
	AdminURL    string `yaml:"admin_url"`

	ViewerOverrides `yaml:",inline"`
}

// Path is a file path. Load makes it absolute, relative to the cluster file's directory.
type Path string

func (p Path) resolve(baseDirectory string) Path {
	if p == "" || filepath.IsAbs(string(p)) {
		return p
	}
	return Path(filepath.Join(baseDirectory, string(p)))
}

// NewDefaultCluster returns the value of every key that a file omits. It has no nodes.
func NewDefaultCluster() *Cluster {
	return &Cluster{
		Version:              FormatVersion,
		CredentialsDirectory: "credentials",
		DrainTimeout:         30 * time.Second,
		Window:               Window{ListedSegments: DefaultListedSegments, RetainedSegments: 61, MaxBytes: 2 * GiB},
		Ingest:               Ingest{MaxSegmentSize: 64 * MiB, EndGracePeriod: time.Minute},
		Viewer:               newDefaultViewer(),
		Routing:              Routing{Reserve: ReserveEdge, TrustedProxies: []Network{}},
		CDN:                  CDN{Copies: 4},
	}
}

// FindNode returns the node called name, enabled or not.
func (c *Cluster) FindNode(name string) (Node, bool) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, false
	}
	return c.Nodes[index], true
}

// IndexNodes maps each name to its element of c.Nodes. It replaces FindNode in a loop over thousands of nodes.
func (c *Cluster) IndexNodes() map[string]*Node {
	nodesByName := make(map[string]*Node, len(c.Nodes))
	for index := range c.Nodes {
		nodesByName[c.Nodes[index].Name] = &c.Nodes[index]
	}
	return nodesByName
}

// ListEnabledNodes returns the enabled nodes of tier in file order.
func (c *Cluster) ListEnabledNodes(tier Tier) []Node {
	var nodes []Node
	for _, node := range c.Nodes {
		if node.Tier == tier && !node.Disabled {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetStream returns the settings of the stream called name, or the defaults if it has no entry.
func (c *Cluster) GetStream(name string) Stream {
	for _, stream := range c.Streams {
		if stream.Name == name {
			return stream
		}
	}
	return Stream{Name: name}
}

// AllowsStream reports whether AllowedStreams admits name. It does not check the name's syntax.
func (i Ingest) AllowsStream(name string) bool {
	return len(i.AllowedStreams) == 0 || slices.Contains(i.AllowedStreams, name)
}

// AcceptsIngestToken reports whether the digest of token is in IngestTokenSHA256.
func (s Stream) AcceptsIngestToken(token string) bool {
	return containsDigest(s.IngestTokenSHA256, token)
}

func containsDigest(digests []string, token string) bool {
	actual := []byte(HashIngestToken(token))
	return token != "" && slices.ContainsFunc(digests, func(expected string) bool {
		return subtle.ConstantTimeCompare([]byte(expected), actual) == 1
	})
}

// HashIngestToken returns the form of token that IngestTokenSHA256 lists.
func HashIngestToken(token string) string {
	digest := sha256.Sum256([]byte(token))
	return hex.EncodeToString(digest[:])
}
