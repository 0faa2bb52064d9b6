package config

// Viewer configures the viewer port of the edges.
type Viewer struct {
	// MaxViewers is each edge's join limit. Zero leaves the limit to measurement.
	MaxViewers int `yaml:"max_viewers"`
	// MaxBandwidth is each edge's egress limit for joins. Zero leaves the limit to measurement.
	MaxBandwidth BitRate `yaml:"max_bandwidth"`
	// TLSCert and TLSKey are the PEM files with which edges serve HTTPS. Both or neither are set.
	TLSCert Path `yaml:"tls_cert"`
	TLSKey  Path `yaml:"tls_key"`
}

// ViewerOverrides holds the keys of Viewer that one node's entry may replace. Nil inherits.
type ViewerOverrides struct {
	MaxViewers   *int     `yaml:"max_viewers"`
	MaxBandwidth *BitRate `yaml:"max_bandwidth"`
}

// JWT describes the token that a stream requires at join.
type JWT struct {
	// KeyFiles lists the verification keys. Several keys allow rotation.
	KeyFiles []Path `yaml:"key_files"`
	// Issuer and Audience, when set, must equal the token's iss and aud claims.
	Issuer   string `yaml:"issuer"`
	Audience string `yaml:"audience"`
}

// viewerTemplate is the viewer section of a generated cluster file. Its data is a Viewer.
// A test compares the values that it shows with newDefaultViewer.
const viewerTemplate = `# The viewer port of the edges. A node's entry may override max_viewers and max_bandwidth.
viewer:
  # Each edge refuses new joins above these limits. With 0, it measures its own saturation.
  max_viewers: {{.MaxViewers}}
  max_bandwidth: {{.MaxBandwidth}}
  # PEM files. When they are set, edges serve HTTPS with HTTP/2.
  tls_cert: {{printf "%q" .TLSCert}}
  tls_key: {{printf "%q" .TLSKey}}
`

func newDefaultViewer() Viewer {
	return Viewer{}
}

// GetViewer returns the viewer settings in force on node. Only edges have TLS and join limits.
func (c *Cluster) GetViewer(node Node) Viewer {
	viewer := c.Viewer
	if node.Tier != TierEdge {
		viewer.TLSCert, viewer.TLSKey, viewer.MaxViewers, viewer.MaxBandwidth = "", "", 0, 0
	}
	if node.MaxViewers != nil {
		viewer.MaxViewers = *node.MaxViewers
	}
	if node.MaxBandwidth != nil {
		viewer.MaxBandwidth = *node.MaxBandwidth
	}
	return viewer
}

func (v Viewer) validate(report *errorReport, key keyPath) {
	report.requireBoth(key, "tls_cert", v.TLSCert, "tls_key", v.TLSKey)
}

func (j JWT) validate(report *errorReport, key keyPath) {
	if len(j.KeyFiles) == 0 {
		report.add(key.join("key_files"), "expected at least one key file")
	}
}
