package operations

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestEachInstallationRunsTheDemoOutsideTheCheckout(t *testing.T) {
	testutil.RequireLongMode(t) // It compiles everything again without cgo.
	unpack, directory := testutil.RequireProgram(t, "dpkg-deb"), t.TempDir()
	for _, arguments := range [][]string{
		{"go", "install", "./cmd/segrelay"},
		{"deploy/build.sh", directory},
		{unpack, "--extract", filepath.Join(directory, "segrelay_1.2.3_"+runtime.GOARCH+".deb"), filepath.Join(directory, "root")},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir, command.Env = cluster.FindModuleRoot(t), append(os.Environ(), "GOBIN="+directory, "VERSION=1.2.3")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v:\n%s", arguments, err, output)
		}
	}
	staticBinary := filepath.Join(directory, "segrelay-linux-"+runtime.GOARCH)
	executable, err := elf.Open(staticBinary)
	testutil.Must(t, err)
	defer executable.Close()
	if version, err := exec.Command(staticBinary, "version").Output(); err != nil || !strings.HasPrefix(string(version), "segrelay 1.2.3 ") || executable.Section(".interp") != nil {
		t.Errorf("expected a static binary of version 1.2.3, got %s, %v", version, err)
	}
	if version, err := exec.Command(filepath.Join(directory, "root/usr/bin/segrelay"), "version").Output(); runtime.GOARCH == "amd64" && !strings.Contains(string(version), "cipher: OpenSSL") {
		t.Errorf("expected OpenSSL's cipher in the package, got %s, %v", version, err)
	}
	_, err = os.Stat(filepath.Join(directory, "root/lib/systemd/system/segrelay@.service"))
	testutil.Must(t, err)
	dependencies, err := exec.Command(unpack, "--field", filepath.Join(directory, "segrelay_1.2.3_"+runtime.GOARCH+".deb"), "Depends").Output()
	if !strings.Contains(string(dependencies), "procps") {
		t.Errorf("expected a dependency on procps for the units' ExecReload, got %s, %v", dependencies, err)
	}
	for name, binary := range map[string]string{
		"go install": filepath.Join(directory, "segrelay"), "static binary": staticBinary, "package": filepath.Join(directory, "root/usr/bin/segrelay"),
	} {
		t.Run(name, func(t *testing.T) { startDemo(t, binary, reserveUpPorts(t)).requireSegment(t) })
	}
}
