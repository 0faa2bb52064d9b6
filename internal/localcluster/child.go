package localcluster

import (
	"os"
	"os/exec"
	"runtime"
)

// Child is one execution of a program. On Linux it is killed when the parent process dies.
type Child struct {
	Process *os.Process
	// exitError is valid once exited is closed.
	exited    chan struct{}
	exitError error
}

// StartChild starts command with NewChildAttributes.
func StartChild(command *exec.Cmd) (*Child, error) {
	command.SysProcAttr = NewChildAttributes()
	child, started := &Child{exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread exits, so that thread is held.
		runtime.LockOSThread()
		// A goroutine that ends while locked takes its thread along, which kills other children forked from it.
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			child.exitError = command.Wait()
			close(child.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	child.Process = command.Process
	return child, nil
}

// Wait waits for the exit and returns the result of exec.Cmd.Wait.
func (c *Child) Wait() error {
	<-c.exited
	return c.exitError
}

// Stop sends signal and waits for the exit.
func (c *Child) Stop(signal os.Signal) {
	_ = c.Process.Signal(signal) // It fails only if the process has exited.
	<-c.exited
}

// IsAlive reports whether c is not nil and has not exited.
func (c *Child) IsAlive() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}
