package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

const (
	// maxDelayMilliseconds is a third of the buffer of a player that is three 1 s segments behind.
	maxDelayMilliseconds = 1000
	minCertificateDays   = 14
	maxNameCount         = 4
)

// Problem is one condition that needs attention. Nodes that have the same condition share one Problem,
// so the list stays short when hundreds of nodes are affected.
type Problem struct {
	Severity Health `json:"severity"`
	// Message is a complete line that names the first few of Nodes.
	Message string   `json:"message"`
	Nodes   []string `json:"nodes,omitempty"`
}

type condition struct {
	severity Health
	text     string
}

// findProblems fills in t.Problems and the Health of t.Nodes.
func (t *Tree) findProblems(cluster *config.Cluster, reports map[string]*Report, hasRecentRejections bool) {
	t.Problems = append([]Problem{}, t.listSharedTokenProblems()...)
	addProblem := func(severity Health, nodes []string, format string, arguments ...any) {
		t.Problems = append(t.Problems, Problem{Severity: severity, Message: fmt.Sprintf(format, arguments...), Nodes: nodes})
	}
	for _, stream := range t.Streams {
		if stream.State == StreamStalled {
			addProblem(HealthCritical, nil, "stream %s: no new segment for %d s", stream.Name, stream.IdleSeconds)
		}
		if stream.State == StreamLive {
			t.Problems = append(t.Problems, listSourceProblems(stream, t.mergeSources(stream.Name))...)
		}
	}
	if t.UnsavedSegments > 0 {
		addProblem(HealthCritical, nil, "%d listed segments are not saved on two origins", t.UnsavedSegments)
	}
	if hasRecentRejections {
		addProblem(HealthWarning, nil, "a publisher is rejecting uploads (%d so far); its /v1/status has the reasons", t.RejectedUploads)
	}
	commonVersion := findMostCommon(reports, func(report *Report) string { return report.Version })
	t.Problems = append(t.Problems, t.listPublisherProblems(cluster.Digest, commonVersion)...)
	var reloadErrors []string // Both origins hear from the same publishers.
	for _, node := range t.Nodes {
		if node.Reporting && node.Ingest != nil && node.Ingest.PublisherReloadError != "" && !slices.Contains(reloadErrors, node.Ingest.PublisherReloadError) {
			reloadErrors = append(reloadErrors, node.Ingest.PublisherReloadError)
			addProblem(HealthWarning, nil, "a publisher's reload failed: %s", node.Ingest.PublisherReloadError)
		}
	}

	commonGenerations := findMostCommon(reports, func(report *Report) string { return report.Generations })
	expectedAccess := describeExpectedAccess(cluster)
	var conditions []condition
	nodesByCondition := map[condition][]string{}
	for index := range t.Nodes {
		node := &t.Nodes[index]
		for _, found := range slices.Concat(expectedAccess.listConditions(node), node.listConditions(cluster.Digest, commonGenerations, commonVersion)) {
			if nodesByCondition[found] == nil {
				conditions = append(conditions, found)
			}
			nodesByCondition[found] = append(nodesByCondition[found], node.Name)
			if node.Health != HealthCritical && node.Health != HealthDisabled {
				node.Health = found.severity
			}
		}
	}
	for _, found := range conditions {
		addProblem(found.severity, nodesByCondition[found], "%s: %s", formatNames(nodesByCondition[found]), found.text)
	}

	var unknownNames []string
	nodesByName := cluster.IndexNodes()
	for name := range reports {
		if nodesByName[name] == nil {
			unknownNames = append(unknownNames, name)
		}
	}
	if slices.Sort(unknownNames); len(unknownNames) > 0 {
		addProblem(HealthWarning, unknownNames, "%s: running, but not in this cluster file", formatNames(unknownNames))
	}
	t.sortProblems()
}

// sortProblems relies on HealthCritical sorting before HealthWarning.
func (t *Tree) sortProblems() {
	slices.SortStableFunc(t.Problems, func(a, b Problem) int { return cmp.Compare(a.Severity, b.Severity) })
}

// checkOperatorCertificate adds a problem if expiry, that of the bundle with which the tree was collected, is near or past.
func (t *Tree) checkOperatorCertificate(expiry time.Time) {
	for _, found := range listSettingsConditions(nil, CountDaysUntil(expiry)) {
		t.Problems = append(t.Problems, Problem{Severity: found.severity, Message: config.OperatorName + ": " + found.text})
	}
	t.sortProblems()
}

func (n Node) listConditions(expectedDigest, commonGenerations, commonVersion string) []condition {
	// A disabled node is expected to stop, but an edge serves its viewers until then.
	isEnabled := n.Health != HealthDisabled
	if !isEnabled && (n.Tier != config.TierEdge || !n.Reporting || n.Draining) {
		return nil
	} else if !n.Reporting {
		return []condition{{HealthCritical, "not reporting"}}
	}
	var conditions []condition
	check := func(isPresent bool, severity Health, text string) {
		if isPresent {
			conditions = append(conditions, condition{severity, text})
		}
	}
	if n.Ingest != nil {
		check(n.Ingest.DiskError != "", HealthCritical, "disk error: "+n.Ingest.DiskError)
	}
	check(len(n.RevocationHolders) > 0, HealthCritical, "lacks revocations that only edges have: "+formatNames(n.RevocationHolders))
	check(n.IsDuplicated, HealthCritical, "several processes run under this name")
	check(len(n.MissingAddresses) > 0 && isEnabled, HealthCritical, "lacks its floating address "+strings.Join(n.MissingAddresses, ", "))
	check(len(n.NeighborAddresses) > 0 && !n.hasDisabledNeighbor, HealthCritical, "holds its neighbor's floating address "+strings.Join(n.NeighborAddresses, ", "))
	check(n.Draining, HealthWarning, "draining")
	check(n.NotReady != "" && !n.Draining, HealthCritical, "not ready: "+n.NotReady)
	check(n.DelayMilliseconds != nil && *n.DelayMilliseconds > maxDelayMilliseconds, HealthWarning, "segments arrive more than 1 s after their upload, or the clock is off")
	check(len(n.MissingKernelSettings) > 0, HealthWarning, "kernel settings missing: "+strings.Join(n.MissingKernelSettings, ", "))
	check(n.RefusesJoins && isEnabled, HealthWarning, "refusing joins")
	check(n.isOnFallback(), HealthWarning, "on a fallback instead of "+n.PreferredParent)
	check(n.RecentFailover != "" && !n.isOnFallback(), HealthWarning, "failed over in the last minute: "+n.RecentFailover)
	check(n.ReloadError != "", HealthWarning, "reload failed: "+n.ReloadError)
	check(n.ReloadError == "" && n.ConfigDigest != expectedDigest, HealthWarning, textClusterFileDiffers)
	check(n.Generations != commonGenerations, HealthWarning, fmt.Sprintf("credential generations %s, while most nodes have %s", n.Generations, commonGenerations))
	check(n.Version != commonVersion, HealthWarning, fmt.Sprintf(formatVersionDiffers, n.Version, commonVersion))
	return append(conditions, listSettingsConditions(n.RestartKeys, n.CertificateDays)...)
}

// checkGenerations adds a problem for the nodes and publishers whose generations differ from operatorGenerations, or have the same numbers
// and other keys than operatorDigest. It is critical, because the next step of a rotation would isolate them.
func (t *Tree) checkGenerations(operatorGenerations, operatorDigest string) {
	isDifferent := func(generations, digest string) bool {
		return generations != operatorGenerations || digest != "" && digest != operatorDigest // Earlier releases report no digest.
	}
	var names []string
	for index := range t.Nodes {
		if node := &t.Nodes[index]; node.Reporting && isDifferent(node.Generations, node.AuthorityDigest) {
			node.Health, names = HealthCritical, append(names, node.Name)
		}
	}
	nodeNames := slices.Clone(names)
	for name, publisher := range t.mergePublishers() {
		if publisher.IsReported() && isDifferent(publisher.Generations, publisher.AuthorityDigest) {
			names = append(names, name)
		}
	}
	if slices.Sort(names[len(nodeNames):]); len(names) > 0 {
		message := fmt.Sprintf("%s: credential generations differ from the operator's, which are %s", formatNames(names), operatorGenerations)
		t.Problems = slices.Insert(t.Problems, 0, Problem{Severity: HealthCritical, Message: message, Nodes: nodeNames})
	}
}

// findMostCommon returns the most frequent value among reports, and the greater one in a tie.
func findMostCommon(reports map[string]*Report, getValue func(*Report) string) string {
	counts, mostCommon := map[string]int{}, ""
	for _, report := range reports {
		value := getValue(report)
		counts[value]++
		if cmp.Or(cmp.Compare(counts[value], counts[mostCommon]), cmp.Compare(value, mostCommon)) > 0 {
			mostCommon = value
		}
	}
	return mostCommon
}

func formatNames(names []string) string {
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount-1], ", "), len(names)-maxNameCount+1)
}
