package config

import "time"

// Viewer configures the viewer port of the edges.
type Viewer struct {
	// MaxViewers is each edge's join limit. Zero leaves the limit to measurement.
	MaxViewers int `yaml:"max_viewers"`
	// MaxBandwidth is each edge's egress limit for joins. Zero leaves the limit to measurement.
	MaxBandwidth BitRate `yaml:"max_bandwidth"`
	// MeasureSaturation lets each edge refuse joins when its CPU or link is nearly full.
	MeasureSaturation bool `yaml:"measure_saturation"`
	// TLSCert and TLSKey are the PEM files with which edges serve HTTPS. Both or neither are set.
	TLSCert Path `yaml:"tls_cert"`
	TLSKey  Path `yaml:"tls_key"`

	// SessionLifetime is the age up to which a session token is accepted by a node that does not know it.
	SessionLifetime time.Duration `yaml:"session_lifetime"`
	// RecordAddresses adds each viewer's IP address to its session's log lines and description.
	RecordAddresses bool `yaml:"record_addresses"`
	// BackupVariants lists each variant again on another edge, and lets a draining edge redirect its viewers.
	BackupVariants bool `yaml:"backup_variants"`
	// ContentSteering moves players from a hung edge to their backup.
	ContentSteering bool `yaml:"content_steering"`
	// ReloadTimeout is the longest hold of a blocking reload, in target durations. Clients other than JavaScript
	// players are held for at least 3 and then get 503, as the HLS specification recommends.
	ReloadTimeout float64 `yaml:"reload_timeout"`
	// FailReloadOnTimeout answers every client with 503 after ReloadTimeout. It is off because Shaka Player and
	// video.js then move to their backup edge and a lower rendition during an encoder outage. Turn it on, with
	// ReloadTimeout 3, for a conformance validator that runs in a browser. See journal/design/players/encoder-outage.md.
	FailReloadOnTimeout bool `yaml:"fail_reload_on_timeout"`

	// The remaining keys are the transport.Options of the same names, and apply at start. Zero is the default.
	Transport         string   `yaml:"transport"`
	CongestionControl string   `yaml:"congestion_control"`
	MaxPacingRate     BitRate  `yaml:"max_pacing_rate"`
	MaxUnsentBytes    ByteSize `yaml:"max_unsent_bytes"`
	MaxConnections    int      `yaml:"max_connections"`
}

// ViewerOverrides holds the keys of Viewer that one node's entry may replace. Nil inherits.
type ViewerOverrides struct {
	MaxViewers   *int     `yaml:"max_viewers"`
	MaxBandwidth *BitRate `yaml:"max_bandwidth"`
}

// JWT describes the token that a stream requires at join.
type JWT struct {
	// KeyFiles lists files of PEM public keys, and SecretFiles files of one HMAC secret. Several keys allow rotation.
	KeyFiles    []Path `yaml:"key_files"`
	SecretFiles []Path `yaml:"secret_files"`
	// Issuer, when set, must equal the token's iss claim. Audience must be in its aud claim, if either is set.
	Issuer   string `yaml:"issuer"`
	Audience string `yaml:"audience"`
	// MaxSessionsPerSubject, unless zero, ends the oldest concurrent sessions of one sub claim above this number.
	MaxSessionsPerSubject int `yaml:"max_sessions_per_subject"`
}

// viewerTemplate is the viewer section of a generated cluster file. Its data is a Viewer.
// A test compares the values that it shows with newDefaultViewer.
const viewerTemplate = `# The viewer port of the edges. A node's entry may override max_viewers and max_bandwidth.
viewer:
  # Each edge refuses new joins above these limits. 0 is no limit.
  max_viewers: {{.MaxViewers}}
  max_bandwidth: {{.MaxBandwidth}}
  # Each edge also refuses joins when it measures that its CPU or its link is nearly full.
  measure_saturation: {{.MeasureSaturation}}
  # PEM files. When they are set, edges serve HTTPS with HTTP/2.
  tls_cert: {{printf "%q" .TLSCert}}
  tls_key: {{printf "%q" .TLSKey}}
  # How long after its join a session can still move to another edge.
  session_lifetime: {{.SessionLifetime}}
  # Adds each viewer's IP address to the session log.
  record_addresses: {{.RecordAddresses}}
  # Lists each variant again on a backup edge, and steers players to it when their edge hangs.
  backup_variants: {{.BackupVariants}}
  content_steering: {{.ContentSteering}}
  # A blocking reload from a JavaScript player is held for this many target durations. It then gets the
  # present playlist, or 503. Other clients get 503 after at least 3.
  reload_timeout: {{.ReloadTimeout}}
  fail_reload_on_timeout: {{.FailReloadOnTimeout}}
  # The remaining keys need a restart. transport is auto, or portable for net/http.
  transport: {{.Transport}}
  # TCP settings on Linux, per connection, and the limit on connections. "" and 0 select the defaults.
  congestion_control: {{printf "%q" .CongestionControl}}
  max_pacing_rate: {{.MaxPacingRate}}
  max_unsent_bytes: {{.MaxUnsentBytes}}
  max_connections: {{.MaxConnections}}
`

func newDefaultViewer() Viewer {
	return Viewer{
		MeasureSaturation: true, SessionLifetime: 24 * time.Hour, BackupVariants: true, ContentSteering: true,
		ReloadTimeout: 1.5, Transport: "auto",
	}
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
	if v.SessionLifetime < time.Minute {
		report.add(key.join("session_lifetime"), "expected at least 1m, got %s", v.SessionLifetime)
	}
	if isInRange := v.ReloadTimeout >= 1 && v.ReloadTimeout <= 10; !isInRange {
		report.add(key.join("reload_timeout"), "expected 1 to 10 target durations, got %g", v.ReloadTimeout)
	}
	if v.Transport != "auto" && v.Transport != "portable" {
		report.add(key.join("transport"), "expected auto or portable, got %q", v.Transport)
	}
}

func (j JWT) validate(report *errorReport, key keyPath) {
	if len(j.KeyFiles)+len(j.SecretFiles) == 0 {
		report.add(key.join("key_files"), "expected at least one file here or in secret_files")
	}
}
