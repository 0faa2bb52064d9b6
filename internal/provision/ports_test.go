package provision

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestAssignedPortsAvoidEveryPortOfTheHost(t *testing.T) {
	const header, assigned, explicit = "tier,host,listen,peer_listen,admin_listen\n", "origin,192.0.2.1\n", "edge,192.0.2.1,:8400,:9401,:8405\n"
	for _, text := range []string{header + explicit + assigned, header + assigned + explicit} {
		cluster, err := createFromText(t.TempDir(), text)
		testutil.Must(t, err)
		if origin, _ := cluster.FindNode("origin-1"); origin.Listen != "127.0.0.1:8406" {
			t.Errorf("expected the port 8406, got %s for:\n%s", origin.Listen, text)
		}
	}
}

func TestWildcardListenerConflictsWithEveryAddress(t *testing.T) {
	for _, rows := range []string{"origin,192.0.2.1,127.0.0.1:80\nedge,192.0.2.1,:80", "edge,192.0.2.1,0.0.0.0:80\norigin,192.0.2.1,192.0.2.1:80"} {
		if _, err := createFromText(t.TempDir(), "tier,host,listen\n"+rows); err == nil || !strings.Contains(err.Error(), "already used") {
			t.Errorf("expected a conflict, got %v for:\n%s", err, rows)
		}
	}
}

func TestInventoryWithCarriageReturnsIsRead(t *testing.T) {
	if cluster, err := createFromText(t.TempDir(), "# hosts\rtier;host\rorigin;192.0.2.1\redge;192.0.2.2\r"); err != nil || len(cluster.Nodes) != 2 {
		t.Fatalf("expected 2 nodes, got %v", err)
	}
}
