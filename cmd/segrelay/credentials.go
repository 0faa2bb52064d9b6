package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/provision"
)

// authorityFlags are embedded by the commands that issue bundles.
type authorityFlags struct {
	configFlag
	Authority string `placeholder:"FILE" help:"Authority file. Default: authority.pem beside the cluster file."`
}

func (f authorityFlags) getAuthorityPath() string {
	return cmp.Or(f.Authority, filepath.Join(filepath.Dir(f.Config), credentials.AuthorityFileName))
}

func (f authorityFlags) loadClusterAndAuthority() (*config.Cluster, *credentials.Authority, error) {
	cluster, err := f.loadCluster()
	if err != nil {
		return nil, nil, err
	}
	authority, err := credentials.LoadAuthority(f.getAuthorityPath())
	return cluster, authority, err
}

type credentialsCommand struct {
	Issue  issueCommand  `cmd:"" help:"Issue the missing bundles, or renew existing ones."`
	Rotate rotateCommand `cmd:"" help:"Take one of the three steps that replace the authority and the session key."`
}

type issueCommand struct {
	authorityFlags
	Names []string `arg:"" optional:"" help:"Bundles to renew: node names, publisher or operator."`
	All   bool     `help:"Renew every bundle."`
}

func (c *issueCommand) Run() error {
	cluster, authority, err := c.loadClusterAndAuthority()
	if err != nil {
		return err
	}
	identities := credentials.ListIdentities(cluster)
	for _, name := range c.Names {
		if !slices.ContainsFunc(identities, func(identity credentials.Identity) bool { return identity.Name == name }) {
			return fmt.Errorf("expected a node of %s, publisher or operator, got %q", c.Config, name)
		}
	}
	if c.All || len(c.Names) > 0 {
		identities = slices.DeleteFunc(identities, func(identity credentials.Identity) bool { return !c.All && !slices.Contains(c.Names, identity.Name) })
		err = authority.IssueBundles(cluster.CredentialsDirectory, identities...)
	} else {
		identities, err = provision.IssueMissingBundles(authority, cluster)
	}
	if err == nil {
		fmt.Printf("Issued %s in %s.\n", formatCount(len(identities), "bundle"), cluster.CredentialsDirectory)
	}
	return err
}

type rotateCommand struct {
	authorityFlags
	Step credentials.RotationStep `arg:"" enum:"add,activate,retire" help:"add trusts a new generation, activate signs with it, and retire discards the old one."`
}

func (c *rotateCommand) Run() error {
	cluster, authority, err := c.loadClusterAndAuthority()
	if err != nil {
		return err
	}
	if err := authority.Rotate(c.Step); err != nil {
		return err
	}
	// The authority is saved first, so that no bundle refers to a key that was lost.
	if err := authority.Save(c.getAuthorityPath()); err != nil {
		return err
	}
	identities := credentials.ListIdentities(cluster)
	if err := authority.IssueBundles(cluster.CredentialsDirectory, identities...); err != nil {
		return fmt.Errorf("%w; finish this step with: segrelay credentials issue --all", err)
	}
	fmt.Printf("Issued %d bundles with generations %s in %s.\n", len(identities), authority.Generations(), cluster.CredentialsDirectory)
	fmt.Println("Copy each to its machine and send SIGHUP to every node and publisher.")
	switch c.Step {
	case credentials.StepAdd:
		fmt.Println("When segrelay status shows no differing generations, run step activate.")
	case credentials.StepActivate:
		fmt.Println("Run step retire once the viewers who joined before this step have left: after it, no other edge accepts their sessions.")
	}
	return nil
}
