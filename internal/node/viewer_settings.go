package node

import (
	"crypto/tls"
	"fmt"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/server"
)

// loadViewerSettings maps the cluster file onto the handler's settings, and reads the files that it
// names. The certificate is nil for plain HTTP.
func loadViewerSettings(cluster *config.Cluster, self config.Node) (delivery.Settings, *tls.Certificate, error) {
	viewer := cluster.GetViewer(self)
	if viewer.CongestionControl != "" {
		if err := server.CheckSocketOptions(transport.Options{CongestionControl: viewer.CongestionControl}); err != nil {
			return delivery.Settings{}, nil, fmt.Errorf("viewer.congestion_control: %w", err)
		}
	}
	cpuQuota, maxSessions := readProcessLimits()
	settings := delivery.Settings{
		Self: describeEdge(self),
		Limits: admission.Limits{
			MaxViewers: viewer.MaxViewers, MaxBitsPerSecond: int64(viewer.MaxBandwidth), IsMeasured: viewer.MeasureSaturation,
			InterfaceBitsPerSecond: readInterfaceSpeed(), CPUQuota: cpuQuota, MaxSessions: maxSessions,
		},
		RecordsAddresses:     viewer.RecordAddresses,
		SessionLifetime:      viewer.SessionLifetime,
		SharedURL:            self.SharedURL,
		HasBackupVariants:    viewer.BackupVariants,
		HasContentSteering:   viewer.ContentSteering,
		ReloadTimeout:        viewer.ReloadTimeout,
		FailsReloadOnTimeout: viewer.FailReloadOnTimeout,
	}
	if self.Tier == config.TierEdge {
		if err := loadRoutingSettings(cluster, &settings); err != nil {
			return delivery.Settings{}, nil, err
		}
	}
	for _, stream := range cluster.Streams {
		if stream.Latency == config.LatencyLow {
			settings.LowLatencyStreams = append(settings.LowLatencyStreams, stream.Name)
		}
	}
	if viewer.TLSCert == "" {
		return settings, nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(string(viewer.TLSCert), string(viewer.TLSKey))
	if err != nil {
		return delivery.Settings{}, nil, fmt.Errorf("viewer certificate %s with key %s: %w", viewer.TLSCert, viewer.TLSKey, err)
	}
	return settings, &certificate, nil
}
