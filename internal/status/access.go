package status

import (
	"slices"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/config"
)

// expectedAccess is what the operator's cluster file requires of every node.
type expectedAccess struct {
	streamsDigest, configDigest string
	hasRestrictedStream         bool
}

func describeExpectedAccess(cluster *config.Cluster) expectedAccess {
	return expectedAccess{
		streamsDigest: access.ComputeStreamsDigest(cluster), configDigest: cluster.Digest,
		hasRestrictedStream: slices.ContainsFunc(cluster.Streams, func(stream config.Stream) bool { return stream.JWT != nil }),
	}
}

// listConditions covers disabled nodes too, because they serve viewers until they stop.
func (e expectedAccess) listConditions(node *Node) []condition {
	switch {
	case !node.Reporting:
	case node.AccessProblem != "" && node.AccessProblem != node.NotReady:
		return []condition{{HealthCritical, node.AccessProblem}}
	case node.AccessDigest != "" && node.AccessDigest != e.streamsDigest:
		return []condition{{HealthCritical, "requires a JWT for other streams than this cluster file does; reload it and the origins"}}
	case node.AccessDigest == "" && e.hasRestrictedStream && node.ConfigDigest != e.configDigest:
		return []condition{{HealthCritical, "may lack access rules: its cluster file differs, and its release gets none from its parents"}}
	}
	return nil
}
