package audience

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

const maxReplicaCount = 16

// RevocationReplicas are the nodes to which an operator's command sends a revocation. Every write quorum shares
// a node with every read quorum.
type RevocationReplicas []config.Node

// ListRevocationReplicas returns the first enabled nodes of cluster, from the top tier down.
func ListRevocationReplicas(cluster *config.Cluster) (replicas RevocationReplicas) {
	for _, tier := range config.ListTiers() {
		replicas = append(replicas, cluster.ListEnabledNodes(tier)...)
	}
	return replicas[:min(len(replicas), maxReplicaCount)]
}

// countMembers returns the numbers of the replicas and of the origins for which isMember is true, and of the other origins.
func (r RevocationReplicas) countMembers(isMember func(name string) bool) (memberCount, originCount, absentOriginCount int) {
	for _, node := range r {
		if isMember(node.Name) {
			if memberCount++; node.Tier == config.TierOrigin {
				originCount++
			}
		} else if node.Tier == config.TierOrigin {
			absentOriginCount++
		}
	}
	return memberCount, originCount, absentOriginCount
}

// IsReadQuorum reports whether isMember is true for all origins, or for more than half of the replicas.
func (r RevocationReplicas) IsReadQuorum(isMember func(name string) bool) bool {
	memberCount, _, absentOriginCount := r.countMembers(isMember)
	return absentOriginCount == 0 || 2*memberCount > len(r)
}

// isWriteQuorum reports whether isMember is true for all origins, or for half of the replicas including an origin.
func (r RevocationReplicas) isWriteQuorum(isMember func(name string) bool) bool {
	memberCount, originCount, absentOriginCount := r.countMembers(isMember)
	return absentOriginCount == 0 || originCount > 0 && 2*memberCount >= len(r)
}

// FetchRevocations returns the revocations of each node that answers, by name. They may be empty if their digest is knownDigest.
func (c Client) FetchRevocations(ctx context.Context, nodes []config.Node, knownDigest string) map[string]Rules {
	answers, _ := callNodes[Rules](ctx, c, nodes, http.MethodGet, RevocationsPath+"?digest="+knownDigest, nil) // The status reports a node that is down.
	return answers
}

// SetRevoked revokes subject on nodes, which pass that down the tree, or lifts its revocation.
// It returns the failures of single nodes, and an error unless a write quorum has saved the rule.
func (c Client) SetRevoked(ctx context.Context, nodes RevocationReplicas, subject string, isRevoked bool) ([]error, error) {
	key := computeKey(NormalizeSubject(subject))
	for version := uint64(time.Now().UnixMilli()); ; {
		body, _ := json.Marshal(NewRevocation(subject, isRevoked, version)) // Rules hold only integers.
		answers, failures := callNodes[Rules](ctx, c, nodes, http.MethodPost, RevocationsPath, body)
		var highestVersion uint64
		for _, answer := range answers {
			highestVersion = max(highestVersion, answer[key].Version)
		}
		switch {
		case len(answers) == 0:
			return nil, errors.Join(failures...)
		case highestVersion < version:
			return nil, fmt.Errorf("the cluster has reached its limit of about %d revocations", MaxRuleCount)
		case highestVersion > version:
			version = highestVersion + 1 // An earlier rule came from a clock that is ahead of this one.
		case nodes.isWriteQuorum(func(name string) bool { return answers[name][key].Version == version }):
			return failures, nil
		default:
			return nil, fmt.Errorf("the rule applies only below the %d of %d nodes that answered, and may be lost; repeat the command when all origins run, or half of these nodes including an origin:\n%w",
				len(answers), len(nodes), errors.Join(failures...))
		}
	}
}
