// Package provision writes the files of a cluster: the cluster file, the authority and the bundles.
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/segrelay/segrelay/internal/atomicfile"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
)

// ClusterFileName is the name of the cluster file that Create writes.
const ClusterFileName = "cluster.yaml"

// Create writes cluster, a new authority and one bundle per identity into directory, and returns
// the cluster as nodes will load it. It never overwrites a cluster file or an authority, and it
// writes nothing if cluster is invalid.
func Create(directory string, cluster *config.Cluster) (*config.Cluster, error) {
	clusterPath := filepath.Join(directory, ClusterFileName)
	authorityPath := filepath.Join(directory, credentials.AuthorityFileName)
	for _, path := range []string{clusterPath, authorityPath} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s: %w; choose another directory, or remove the file to discard that cluster", path, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	content, loaded, err := renderAndValidate(clusterPath, cluster)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	authority, err := credentials.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := authority.IssueBundles(loaded.CredentialsDirectory, credentials.ListIdentities(loaded)...); err != nil {
		return nil, err
	}
	if err := authority.Save(authorityPath); err != nil {
		return nil, err
	}
	return loaded, writeAtomically(clusterPath, content)
}

// WriteClusterFile validates cluster, replaces path with it atomically, and returns it as nodes will load it.
func WriteClusterFile(path string, cluster *config.Cluster) (*config.Cluster, error) {
	content, loaded, err := renderAndValidate(path, cluster)
	if err != nil {
		return nil, err
	}
	return loaded, writeAtomically(path, content)
}

// IssueMissingBundles issues a bundle for each identity of cluster that has none, and returns those identities.
func IssueMissingBundles(authority *credentials.Authority, cluster *config.Cluster) ([]credentials.Identity, error) {
	var missing []credentials.Identity
	for _, identity := range credentials.ListIdentities(cluster) {
		if _, err := os.Stat(credentials.GetBundlePath(cluster.CredentialsDirectory, identity.Name)); errors.Is(err, fs.ErrNotExist) {
			missing = append(missing, identity)
		}
	}
	return missing, authority.IssueBundles(cluster.CredentialsDirectory, missing...)
}

func renderAndValidate(path string, cluster *config.Cluster) ([]byte, *config.Cluster, error) {
	content, err := config.Render(cluster)
	if err != nil {
		return nil, nil, err
	}
	loaded, err := config.Parse(path, content)
	return content, loaded, err
}

func writeAtomically(path string, content []byte) error {
	return atomicfile.WriteFile(path, content, 0o644)
}
