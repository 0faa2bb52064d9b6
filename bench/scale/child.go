package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"

	"github.com/segrelay/segrelay/internal/localcluster"
)

// logByteLimit bounds the uncompressed log excerpt of one host.
const logByteLimit = 200 << 10

// buildCommand returns a command that gets SIGKILL when ctx or this process ends.
func buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.SysProcAttr = localcluster.NewChildAttributes()
	return command
}

// runChild runs command with its standard error in the log called name, and stores its process ID in pid.
func (r *hostRun) runChild(name string, command *exec.Cmd, pid *atomic.Int64) error {
	logFile, err := os.Create(filepath.Join(r.cluster.LogDirectory, name+".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stderr = logFile
	// Linux sends the parent-death signal when the forking thread exits, so that thread is held.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err = command.Start(); err == nil {
		pid.Store(int64(command.Process.Pid))
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("run %s: %w", name, err)
	}
	return nil
}

var sessionLogLine = regexp.MustCompile(`(?m)^\S+ \S+ msg="session .*\n`)

// readLogTail returns the end of the file at path. A collapse can write gigabytes.
func readLogTail(path string) []byte {
	const maxByteCount = 8 << 20
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	file.Seek(-maxByteCount, io.SeekEnd) // It fails for a shorter file, which is then read whole.
	content, _ := io.ReadAll(io.LimitReader(file, maxByteCount))
	return content
}

// collectLogs returns the end of each process's log, without the line for each session.
func (r *hostRun) collectLogs() (excerpt []byte) {
	paths, _ := filepath.Glob(filepath.Join(r.cluster.LogDirectory, "*.log"))
	for _, path := range paths {
		if content := readLogTail(path); len(content) > 0 {
			content = sessionLogLine.ReplaceAll(content, nil)
			excerpt = fmt.Appendf(excerpt, "==> %s\n%s\n", filepath.Base(path), content[max(0, len(content)-logByteLimit/(len(r.nodes)+1)):])
		}
	}
	return excerpt
}
