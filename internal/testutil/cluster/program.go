package cluster

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// StartProgram runs the executable called name, such as an encoder or a player, until the test ends.
// Its standard output and standard error go to output.
func StartProgram(t testing.TB, output io.Writer, name string, arguments ...string) *localcluster.Child {
	t.Helper()
	command := exec.Command(testutil.RequireProgram(t, name), arguments...)
	command.Stdout, command.Stderr = output, output
	return StartCommand(t, command)
}

// StartCommand runs command until the test ends.
func StartCommand(t testing.TB, command *exec.Cmd) *localcluster.Child {
	t.Helper()
	child, err := localcluster.StartChild(command)
	testutil.Must(t, err)
	t.Cleanup(func() { child.Stop(os.Kill) })
	return child
}
