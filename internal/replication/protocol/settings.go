package protocol

import "time"

// PublisherSettings is the part of a Report that changes only at a publisher's start and reloads.
type PublisherSettings struct {
	// Version is the publisher's release.
	Version string `json:"version,omitempty"`
	// ConfigDigest is config.Cluster.Digest of the file in use.
	ConfigDigest string `json:"config,omitempty"`
	// RestartKeys lists the reloaded keys of the cluster file that are not in force until a restart.
	RestartKeys []string `json:"restart_keys,omitempty"`
	// CertificateExpiry is the earlier expiry of the bundle and the ingest certificate.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// Generations is credentials.Bundle.Generations.
	Generations string `json:"generations,omitempty"`
	// AuthorityDigest is credentials.Bundle.GetAuthorityDigest.
	AuthorityDigest string `json:"authorities,omitempty"`
	// UnreachableOrigins names the origins that have not answered the publisher for several seconds.
	UnreachableOrigins []string `json:"unreachable_origins,omitempty"`
}

// IsReported is false for a publisher of an earlier release, which reports no settings.
func (s PublisherSettings) IsReported() bool { return !s.CertificateExpiry.IsZero() }
