package operations

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestServersSurviveAClosedLogPipe(t *testing.T) {
	t.Parallel()
	created := cluster.Create(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}})
	publisherAddress, pageAddress := created.AllocateAddress(), created.AllocateAddress()
	for url, arguments := range map[string][]string{
		created.ListNodes(config.TierOrigin)[0].AdminURL + "/healthz": {"node", "--name", "origin-1", "--data-dir", t.TempDir()},
		"http://" + publisherAddress + "/healthz":                     {"publish", "--listen", publisherAddress, "--data-dir", t.TempDir()},
		"http://" + pageAddress + "/":                                 {"status", "--listen", pageAddress},
	} {
		reader, writer, err := os.Pipe()
		testutil.Must(t, err)
		reader.Close()
		command := exec.Command(cluster.BuildBinary(t), append(arguments, "--config", created.ConfigPath)...)
		command.Stdout, command.Stderr = writer, writer
		server := cluster.StartCommand(t, command)
		writer.Close()
		testutil.WaitUntil(t, waitTimeout, func() error {
			if status, body := sendRequest(http.MethodGet, url); status != http.StatusOK && server.IsAlive() {
				return fmt.Errorf("%s: expected status 200, got %d: %s", url, status, body)
			}
			return nil
		})
		if server.Stop(syscall.SIGTERM); server.Wait() != nil {
			t.Errorf("segrelay %s: expected exit status 0 after SIGTERM, got %v", arguments[0], server.Wait())
		}
	}
}
