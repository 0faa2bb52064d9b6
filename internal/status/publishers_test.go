package status

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

func TestEachFaultOfAPublishersFilesIsOneProblem(t *testing.T) {
	nextYear := time.Now().AddDate(1, 0, 0)
	for expected, settings := range map[string]protocol.PublisherSettings{
		"critical publisher a: needs a restart to apply window":    {Generations: "1", CertificateExpiry: nextYear, RestartKeys: []string{"window"}},
		"critical publisher a: credential generations differ":      {Generations: "1,2", CertificateExpiry: nextYear},
		"warning publisher a: cluster file differs":                {Generations: "1", CertificateExpiry: nextYear, ConfigDigest: "old"},
		"warning publisher a: runs an earlier version":             {},
		"warning publisher a: version 0.9, while most nodes":       {Generations: "1", CertificateExpiry: nextYear, Version: "0.9"},
		"critical publisher a: credential generations differ from": {Generations: "1", CertificateExpiry: nextYear, AuthorityDigest: "other"},
		"critical publisher a: a certificate has expired":          {Generations: "1", CertificateExpiry: time.Now().Add(-time.Hour)},
		"critical publisher a: cannot reach origin-2":              {Generations: "1", CertificateExpiry: nextYear, UnreachableOrigins: []string{"origin-2"}},
		"warning publisher a: a certificate expires within":        {Generations: "1", CertificateExpiry: time.Now().AddDate(0, 0, 2)},
	} {
		tree := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
			publishers := map[string]protocol.PublisherSettings{"a": settings, "b": {ConfigDigest: "new", Generations: "1", CertificateExpiry: nextYear}}
			reports["origin-1"].Ingest.Publishers, reports["origin-2"].Ingest.Publishers = publishers, publishers
		})
		if tree.checkGenerations("1", ""); len(tree.Problems) != 1 || !strings.HasPrefix(string(tree.Problems[0].Severity)+" "+tree.Problems[0].Message, expected) {
			t.Errorf("expected only %q, got %v", expected, tree.Problems)
		}
	}
}

func TestPublisherIsNotBlamedForAnOriginThatHasJustStarted(t *testing.T) {
	tree := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
		settings := protocol.PublisherSettings{CertificateExpiry: time.Now().AddDate(1, 0, 0), UnreachableOrigins: []string{"origin-2"}}
		reports["origin-1"].Ingest.Publishers, reports["origin-2"].Ingest.HasJustStarted = map[string]protocol.PublisherSettings{"a": settings}, true
	})
	if len(tree.Problems) > 0 {
		t.Errorf("expected no problem, got %v", tree.Problems)
	}
}
