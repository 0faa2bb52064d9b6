package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/localcluster"
)

// KernelSettingsPath is the file of the packaged kernel settings, relative to the module root.
const KernelSettingsPath = "deploy/debian/60-segrelay.conf"

// parentVariable holds the ID of the process that called NewIsolatedCommand.
const parentVariable = "SEGRELAY_NAMESPACE_PARENT"

// CheckSupport returns an error unless this process can create a Path.
func CheckSupport() error {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		return errors.New("the household path requires Linux and root")
	}
	_, err := os.Stat("/dev/net/tun")
	return errors.Join(err, RunCommand("unshare", "--net", "--mount", "true"))
}

// NewIsolatedCommand returns a command that runs this executable with arguments in a new network
// namespace, which ends with its last process.
func NewIsolatedCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	const script = `mount -t sysfs sysfs /sys && ip link set lo up && exec "$@"`
	command := newSelfCommand(ctx, []string{"unshare", "--net", "--mount", "sh", "-c", script, "sh"}, arguments)
	command.Env = append(os.Environ(), parentVariable+"="+strconv.Itoa(os.Getpid()))
	return command
}

// IsIsolated reports whether NewIsolatedCommand started this process.
func IsIsolated() bool { return os.Getenv(parentVariable) == strconv.Itoa(os.Getppid()) }

// newSelfCommand returns a command that runs this executable under prefix and ends with this process.
func newSelfCommand(ctx context.Context, prefix, arguments []string) *exec.Cmd {
	executable, err := os.Executable()
	command := exec.CommandContext(ctx, prefix[0], slices.Concat(prefix[1:], []string{executable}, arguments)...)
	command.Err, command.SysProcAttr = errors.Join(command.Err, err), localcluster.NewChildAttributes()
	return command
}

var errNotIsolated = errors.New("expected a process started by network.NewIsolatedCommand")

// ApplyKernelSettings applies settings, in the format of sysctl.conf, to this process's network
// namespace. It leaves the keys that belong to the whole machine unchanged, and returns them.
func ApplyKernelSettings(settings string) (skippedKeys []string, err error) {
	if !IsIsolated() {
		return nil, errNotIsolated
	}
	for line := range strings.Lines(settings) {
		key, value, found := strings.Cut(line, "=")
		if key = strings.Trim(key, "- \t"); !found || strings.HasPrefix(key, "#") {
			continue
		}
		path := "/proc/sys/" + strings.ReplaceAll(key, ".", "/")
		// A namespace omits the machine's network settings or shows them read-only.
		if info, err := os.Stat(path); !strings.HasPrefix(key, "net.") || errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&0o200 == 0 {
			skippedKeys = append(skippedKeys, key)
		} else if err := os.WriteFile(path, []byte(strings.TrimSpace(value)), 0); err != nil {
			return nil, err
		}
	}
	return skippedKeys, nil
}

// RunCommand runs a program. Its error includes the command line and the output.
func RunCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func runScript(format string, values ...any) error {
	return RunCommand("sh", "-ec", fmt.Sprintf(format, values...))
}
