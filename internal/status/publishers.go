package status

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

const (
	textClusterFileDiffers = "cluster file differs from this one"
	formatVersionDiffers   = "version %s, while most nodes have %s"
)

// CountDaysUntil returns the value of Report.CertificateDays for expiry.
func CountDaysUntil(expiry time.Time) int { return int(math.Floor(time.Until(expiry).Hours() / 24)) }

// listSettingsConditions returns the conditions that nodes and publishers have in common.
func listSettingsConditions(restartKeys []string, certificateDays int) (conditions []condition) {
	if len(restartKeys) > 0 {
		conditions = append(conditions, condition{HealthCritical, "needs a restart to apply " + strings.Join(restartKeys, ", ")})
	}
	if certificateDays < 0 {
		conditions = append(conditions, condition{HealthCritical, "a certificate has expired"})
	} else if certificateDays < minCertificateDays {
		conditions = append(conditions, condition{HealthWarning, fmt.Sprintf("a certificate expires within %d days", minCertificateDays)})
	}
	return conditions
}

// mergePublishers returns the publishers that report to any origin, by name.
func (t *Tree) mergePublishers() map[string]protocol.PublisherSettings {
	publishers := map[string]protocol.PublisherSettings{}
	for _, node := range t.Nodes {
		if node.Reporting && node.Ingest != nil {
			for name, settings := range node.Ingest.Publishers {
				publishers["publisher "+name] = settings
			}
		}
	}
	return publishers
}

func (t *Tree) listPublisherProblems(expectedDigest, commonVersion string) (problems []Problem) {
	publishers := t.mergePublishers()
	for _, name := range slices.Sorted(maps.Keys(publishers)) {
		if !publishers[name].IsReported() {
			problems = append(problems, Problem{Severity: HealthWarning, Message: name + ": runs an earlier version, whose credentials and cluster file cannot be checked"})
			continue
		}
		conditions := listSettingsConditions(publishers[name].RestartKeys, CountDaysUntil(publishers[name].CertificateExpiry))
		if version := publishers[name].Version; version != "" && version != commonVersion {
			conditions = append(conditions, condition{HealthWarning, fmt.Sprintf(formatVersionDiffers, version, commonVersion)})
		}
		if digest := publishers[name].ConfigDigest; digest != "" && digest != expectedDigest {
			conditions = append(conditions, condition{HealthWarning, textClusterFileDiffers})
		}
		for _, node := range t.Nodes {
			if node.Reporting && node.Ingest != nil && !node.Ingest.HasJustStarted && slices.Contains(publishers[name].UnreachableOrigins, node.Name) {
				conditions = append(conditions, condition{HealthCritical, "cannot reach " + node.Name + ", so its streams depend on the other origin"})
			}
		}
		for _, found := range conditions {
			problems = append(problems, Problem{Severity: found.severity, Message: name + ": " + found.text})
		}
	}
	return problems
}
