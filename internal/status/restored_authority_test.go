package status

import (
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGenerationWithTheSameNumberAndAnotherKeyIsCritical(t *testing.T) {
	var bundles []*credentials.Bundle
	for range 2 {
		directory := config.Path(t.TempDir())
		authority, err := credentials.NewAuthority()
		testutil.Must(t, err)
		for _, name := range []string{"edge-1", "edge-2"} {
			testutil.Must(t, authority.IssueBundles(directory, credentials.Identity{Name: name, Role: credentials.RoleEdge}))
			bundle, err := credentials.Load(directory, name)
			testutil.Must(t, err)
			bundles = append(bundles, bundle)
		}
	}
	tree := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
		reports["edge-2"].AuthorityDigest, reports["edge-3"].AuthorityDigest = bundles[1].GetAuthorityDigest(), bundles[2].GetAuthorityDigest()
	})
	tree.checkGenerations(bundles[0].Generations(), bundles[0].GetAuthorityDigest())
	if !tree.HasCriticalProblem() || len(tree.Problems) != 1 || !slices.Equal(tree.Problems[0].Nodes, []string{"edge-3"}) {
		t.Errorf("expected one critical problem of edge-3, got %v", tree.Problems)
	}
}
