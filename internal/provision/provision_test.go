package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
)

const sampleInventory = `tier,host,zone,url
origin,10.0.0.1,eu/paris,
shield,relay.internal,eu/paris,
edge,10.0.0.1,eu/paris,
edge,2001:db8::7,us,https://e2.example.com
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createFromText(directory, content string) (*config.Cluster, error) {
	inventory, err := parseInventory("hosts.csv", []byte(content))
	if err != nil {
		return nil, err
	}
	return CreateFromInventory(directory, config.NewDefaultCluster(), inventory, 8400)
}

func formatNode(node config.Node) string {
	return strings.Join([]string{node.Name, node.Zone, node.Listen, node.URL, node.PeerListen, node.PeerAddress, node.AdminListen}, " ")
}

func TestInventoryExposesOnlyTheViewerPortOfEdges(t *testing.T) {
	cluster, err := createFromText(t.TempDir(), sampleInventory)
	must(t, err)
	for index, expected := range []string{
		"origin-1 eu/paris 127.0.0.1:8400 http://127.0.0.1:8400 10.0.0.1:8401 10.0.0.1:8401 127.0.0.1:8402",
		"shield-1 eu/paris 127.0.0.1:8400 http://127.0.0.1:8400 :8401 relay.internal:8401 127.0.0.1:8402",
		"edge-1 eu/paris :8403 http://10.0.0.1:8403 10.0.0.1:8404 10.0.0.1:8404 127.0.0.1:8405",
		"edge-2 us :443 https://e2.example.com [2001:db8::7]:8401 [2001:db8::7]:8401 127.0.0.1:8402",
	} {
		if actual := formatNode(cluster.Nodes[index]); actual != expected {
			t.Errorf("expected %s, got %s", expected, actual)
		}
	}
	for _, identity := range credentials.ListIdentities(cluster) {
		bundle, err := credentials.Load(cluster.CredentialsDirectory, identity.Name)
		must(t, err)
		if bundle.Identity() != identity {
			t.Errorf("expected %v, got %v", identity, bundle.Identity())
		}
	}
}

func TestSpreadsheetFormsOfAnInventoryGiveTheSameNodes(t *testing.T) {
	expected, err := createFromText(t.TempDir(), sampleInventory)
	must(t, err)
	for name, variant := range map[string]string{
		"BOM and CRLF":  "\ufeff" + strings.ReplaceAll(sampleInventory, "\n", "\r\n"),
		"empty rows":    "# hosts\n" + strings.ReplaceAll(sampleInventory, "\n", ",,\n,,,\n\n"),
		"semicolons":    "# tier, host\n" + strings.ReplaceAll(sampleInventory, ",", ";"),
		"tabs":          strings.ReplaceAll(sampleInventory, ",", "\t"),
		"spaces":        strings.ReplaceAll(sampleInventory, ",", " , "),
		"capital words": strings.NewReplacer("tier,host", "Tier,HOST", "edge,", "Edge,").Replace(sampleInventory),
	} {
		if actual, err := createFromText(t.TempDir(), variant); err != nil || !reflect.DeepEqual(actual.Nodes, expected.Nodes) {
			t.Errorf("%s: expected %v, got %v, %v", name, expected.Nodes, actual, err)
		}
	}
}

func TestInvalidInventoryNamesItsLineAndWritesNothing(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                       "hosts.csv: expected a header row",
		"tier|host\norigin|a\n":                  `hosts.csv:1: unknown column "tier|host"`,
		"tier,zone\norigin,a\n":                  "hosts.csv:1: expected the columns tier and host",
		"tier,host\nedge,a\n":                    "hosts.csv: expected 1 or 2 enabled nodes with tier origin",
		"tier,host\norigin,a,b\n":                `hosts.csv:2: cell 3 ("b") has no column`,
		"tier,host\norigin,a:80\n":               "hosts.csv:2: host: expected a DNS name",
		"tier,host\n\ncache,a\n":                 "hosts.csv:3: tier: expected origin",
		sampleInventory + "edge,b,two words\n":   "hosts.csv:6: zone: expected letters",
		"tier,host,name\norigin,a,x\nedge,b,x\n": `hosts.csv:3: name: "x" is already used`,
	} {
		directory := filepath.Join(t.TempDir(), "cluster")
		if _, err := createFromText(directory, content); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("expected %s, got %v", expected, err)
		}
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: expected no directory, got %v", expected, err)
		}
	}
}

func TestCreateNeverOverwritesAnAuthority(t *testing.T) {
	directory := t.TempDir()
	_, err := createFromText(directory, sampleInventory)
	must(t, err)
	must(t, os.Remove(filepath.Join(directory, ClusterFileName)))
	if _, err := createFromText(directory, sampleInventory); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("expected fs.ErrExist, got %v", err)
	}
}

func TestAddNodesKeepsTheFileAndSkipsUsedNamesAndPorts(t *testing.T) {
	directory := t.TempDir()
	cluster, err := createFromText(directory, sampleInventory)
	must(t, err)
	path := filepath.Join(directory, ClusterFileName)
	original, err := os.ReadFile(path)
	must(t, err)
	original = append(original, "# An operator's comment."...)
	must(t, os.WriteFile(path, original, 0o644))
	authority, err := credentials.LoadAuthority(filepath.Join(directory, credentials.AuthorityFileName))
	must(t, err)
	addNodes := func(content string) ([]config.Node, error) {
		inventory, err := parseInventory("new.csv", []byte(content))
		must(t, err)
		return AddNodes(path, authority, inventory, 8400)
	}

	if _, err := addNodes("tier,host,name\nedge,c,\nedge,d,edge-1\n"); !strings.HasPrefix(fmt.Sprint(err), "new.csv:3: name: ") {
		t.Errorf("expected an error at new.csv:3, got %v", err)
	}
	added, err := addNodes("tier,host\nedge,10.0.0.1\n")
	must(t, err)
	if expected := "edge-3  :8406 http://10.0.0.1:8406 10.0.0.1:8407 10.0.0.1:8407 127.0.0.1:8408"; formatNode(added[0]) != expected {
		t.Errorf("expected %s, got %s", expected, formatNode(added[0]))
	}
	_, err = credentials.Load(cluster.CredentialsDirectory, "edge-3")
	must(t, err)
	content, err := os.ReadFile(path)
	must(t, err)
	if appended, found := strings.CutPrefix(string(content), string(original)+"\n"); !found || strings.Count(appended, "\n") != 1 {
		t.Errorf("expected the original file and one more line, got:\n%s", content)
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add(sampleInventory)
	f.Add("name,tier,host,listen,peer_listen\na,origin,b,:1,c\n")
	f.Fuzz(func(t *testing.T, content string) {
		inventory, err := parseInventory("hosts.csv", []byte(content))
		if err != nil {
			return
		}
		settings := config.NewDefaultCluster()
		settings.Nodes = inventory.buildNodes(settings, 8400)
		_, cluster, err := renderAndValidate("/cluster.yaml", settings)
		if inventory.relocateErrors(err, 0) == nil && len(cluster.Nodes) != len(inventory.rows) {
			t.Fatalf("expected %d nodes, got %d", len(inventory.rows), len(cluster.Nodes))
		}
	})
}

func TestInventorySharedURLReachesTheClusterFile(t *testing.T) {
	const rows, expected = "tier,host,shared_url\norigin,10.0.0.1,\nedge,10.0.0.2,", "http://paris.example.com:8400"
	directory := t.TempDir()
	_, err := createFromText(directory, rows+expected)
	must(t, err)
	cluster, err := config.Load(filepath.Join(directory, ClusterFileName))
	must(t, err)
	if actual := cluster.Nodes[1].SharedURL; actual != expected {
		t.Errorf("expected shared_url %s, got %q", expected, actual)
	}
	if _, err := createFromText(t.TempDir(), rows+"paris"); err == nil || !strings.Contains(err.Error(), "hosts.csv:3: shared_url") {
		t.Errorf("expected an error for shared_url in line 3, got %v", err)
	}
}
