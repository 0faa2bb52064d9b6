package publisher

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// describeSettings returns what the cluster's status checks of this publisher's files.
func (s *Server) describeSettings() protocol.PublisherSettings {
	settings := protocol.PublisherSettings{
		Version: s.options.Version, ConfigDigest: s.startCluster.Digest, CertificateExpiry: s.findCertificateExpiry(),
		Generations: s.bundle.Generations(), AuthorityDigest: s.bundle.GetAuthorityDigest(),
	}
	if reloaded := s.reloadedCluster.Load(); reloaded != nil {
		settings.ConfigDigest, settings.RestartKeys = reloaded.Digest, config.ListRestartKeys(s.startCluster, reloaded, config.PublisherName)
	}
	return settings
}

func (s *Server) findCertificateExpiry() time.Time {
	expiry := s.bundle.NotAfter()
	if certificate := s.certificate.Load(); certificate != nil && certificate.Leaf.NotAfter.Before(expiry) {
		return certificate.Leaf.NotAfter
	}
	return expiry
}

func (s *Server) newExpiryCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first of the publisher's certificates expires.",
	}, func() float64 { return float64(s.findCertificateExpiry().Unix()) })
}
