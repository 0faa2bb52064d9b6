package network

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// taskVariable holds a task in JSON. A process that has it runs the task instead of its main function.
const taskVariable = "SEGRELAY_NETWORK_TASK"

// task describes a subprocess: the emulator if Devices is set, and otherwise a CPU throttle.
type task struct {
	CPUs     CPUSet
	Lines    emulator.Profile
	Devices  []string
	CPUShare float64
	// HasConstantSpeed is that of EdgeOptions, and ReferenceTime that of the previous throttle, or 0.
	HasConstantSpeed bool
	ReferenceTime    time.Duration
}

type throttleCounters struct {
	// WithheldTime is the CPU time that the throttle has taken. ReferenceTime is that of a unit of work at the speed to which the share applies.
	WithheldTime, ReferenceTime time.Duration
}

// subprocess is this executable, running a task. It answers each input line with its counters in JSON.
type subprocess struct {
	command *exec.Cmd
	mutex   sync.Mutex
	input   io.Writer
	output  *json.Decoder
}

// startSubprocess returns once assigned is running.
func startSubprocess(prefix []string, assigned task) (*subprocess, error) {
	description, marshalErr := json.Marshal(assigned)
	command := newSelfCommand(context.Background(), prefix, nil)
	command.Env, command.Stderr = append(os.Environ(), taskVariable+"="+string(description)), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(marshalErr, inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	s := &subprocess{command: command, input: input, output: json.NewDecoder(output)}
	if err := s.readCounters(new(any)); err != nil {
		s.kill()
		return nil, fmt.Errorf("start subprocess %s: %w", description, err)
	}
	return s, nil
}

func (s *subprocess) readCounters(counters any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := fmt.Fprintln(s.input); err != nil {
		return err
	}
	return s.output.Decode(counters)
}

// kill ends s, which may be nil, and waits for its exit.
func (s *subprocess) kill() {
	if s != nil {
		s.command.Process.Kill()
		s.command.Wait()
	}
}
