package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestInitWritesAFileThatTopologyAndValidateRead(t *testing.T) {
	t.Parallel()
	directory, certificate := t.TempDir(), testutil.WriteCertificate(t)
	path := filepath.Join(directory, "cluster.yaml")
	mustRunCommand(t, "init", "--dir", directory, "--origins", "1", "--shields", "0", "--regionals", "2", "--edges", "1", "--base-port", "9000",
		"--max-viewers", "7", "--tls-cert", string(certificate.CertPath), "--tls-key", string(certificate.KeyPath))
	if output := mustRunCommand(t, "validate", "--config", path); !strings.HasSuffix(output, "is valid: 1 origin, 0 shields, 2 regionals, 1 edge\n") {
		t.Errorf("unexpected output of validate: %s", output)
	}
	var entries []map[string]any
	testutil.Must(t, json.Unmarshal([]byte(mustRunCommand(t, "topology", "--config", path, "--json")), &entries))
	actual, err := json.Marshal([]any{entries[0], entries[1]["parents"], entries[3]["url"], len(entries[3]["parents"].([]any))})
	testutil.Must(t, err)
	expected := `[{"admin_url":"http://127.0.0.1:9002","name":"origin-1","parents":[],"peer_address":"127.0.0.1:9001","tier":"origin","url":"http://127.0.0.1:9000"},` +
		`["origin-1"],"https://127.0.0.1:9009",2]`
	if string(actual) != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}

func TestInvalidCommandsNameTheCause(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path, invalidPath, unused := filepath.Join(directory, "cluster.yaml"), filepath.Join(directory, "invalid.yaml"), filepath.Join(directory, "unused")
	mustRunCommand(t, "init", "--dir", directory)
	testutil.Must(t, os.WriteFile(invalidPath, []byte("version: 1\nnode: []\n"), 0o644))
	testutil.Must(t, os.Rename(filepath.Join(directory, "credentials", "edge-2.pem"), filepath.Join(directory, "credentials", "edge-1.pem")))
	for expected, arguments := range map[string][]string{
		`did you mean "topology"`:                          {"topolgy"},
		"cluster.yaml: file already exists":                {"init", "--dir", directory},
		"--origins: expected 1 or 2, got 3":                {"init", "--dir", unused, "--origins", "3"},
		"--base-port: expected 39 ports":                   {"init", "--dir", unused, "--base-port", "65530"},
		"must be used together":                            {"init", "--dir", unused, "--tls-cert", path},
		"--tls-cert and --tls-key: ":                       {"init", "--dir", unused, "--tls-cert", path, "--tls-key", path},
		"cannot be combined with --edges":                  {"init", "--dir", unused, "--inventory", path, "--edges", "6"},
		"invalid.yaml:2: node: unknown key":                {"validate", "--config", invalidPath},
		`has no node named "edge-99"`:                      {"node", "--config", path, "--name", "edge-99", "--data-dir", unused},
		`a certificate for "edge-1", got one for "edge-2"`: {"validate", "--config", path, "--name", "edge-1"},
		"expected step add, got retire":                    {"credentials", "rotate", "retire", "--config", path},
		`publisher or operator, got "../edge-1"`:           {"credentials", "issue", "--config", path, "../edge-1"},
	} {
		requireFailure(t, expected, arguments...)
	}
	if _, err := os.Stat(unused); err == nil {
		t.Errorf("a failed command created %s", unused)
	}
}
