package testutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	pauseLogVariable = "SEGRELAY_PAUSE_LOG"
	// maxPauseRecovery covers a failover or a takeover that a pause has caused.
	maxPauseRecovery = 2 * time.Second
)

// FailUnlessPaused reports lateness, unless it is nil, like t.Error. But if test/runner has measured pauses of the machine
// after since that explain excess, the time by which the check was missed, the run is invalid instead. The runner repeats it unless
// another check fails.
//
// lateness must come from a check of time alone, such as a stall or a delay. Report a wrong answer with t.Error.
func FailUnlessPaused(t testing.TB, since time.Time, excess time.Duration, lateness error) {
	t.Helper()
	if lateness == nil {
		return
	}
	log := GetPauseLog()
	pauses, err := log.ListPauses()
	Must(t, err)
	pauses = slices.DeleteFunc(pauses, func(pause Pause) bool { return !pause.End.After(since) })
	maxExcess := maxPauseRecovery
	for _, pause := range pauses {
		maxExcess += pause.Duration
	}
	if len(pauses) == 0 || excess > maxExcess {
		t.Error(lateness)
		return
	}
	t.Logf("invalid after a pause of %v: %v", pauses[0], lateness)
	summary, _, _ := strings.Cut(lateness.Error(), "\n")
	Must(t, appendLine(log.getInvalidationsPath(), fmt.Sprintf("%s, after a pause of %v: %s", t.Name(), pauses[0], summary)))
}

// Pause is a period in which a core ran no thread at all, as when a hypervisor suspends it.
type Pause struct {
	End      time.Time
	Duration time.Duration
}

func (p Pause) String() string {
	return fmt.Sprintf("%v until %s", p.Duration.Round(time.Millisecond), p.End.Format("15:04:05.000"))
}

// PauseLog is the path of the file in which test/runner lists the pauses of one job's cores. A missing file is empty.
type PauseLog string

// GetPauseLog returns the log of this process's job, or "" if no pause may excuse a check.
func GetPauseLog() PauseLog { return PauseLog(os.Getenv(pauseLogVariable)) }

// FormatVariable returns the environment variable that makes GetPauseLog return l.
func (l PauseLog) FormatVariable() string { return pauseLogVariable + "=" + string(l) }

// AddPause appends pause to l.
func (l PauseLog) AddPause(pause Pause) error {
	return appendLine(string(l), fmt.Sprint(pause.End.UnixNano(), pause.Duration.Nanoseconds()))
}

// ListPauses returns the pauses in l.
func (l PauseLog) ListPauses() (pauses []Pause, err error) {
	content, err := readOptionalFile(string(l))
	for line := range strings.Lines(content) {
		var endNanoseconds, durationNanoseconds int64
		if _, err := fmt.Sscan(line, &endNanoseconds, &durationNanoseconds); err != nil {
			return nil, fmt.Errorf("parse the line %q of %s: %w", line, l, err)
		}
		pauses = append(pauses, Pause{time.Unix(0, endNanoseconds), time.Duration(durationNanoseconds)})
	}
	return pauses, err
}

// ReadInvalidations returns a line for each check that FailUnlessPaused has excused with a pause in l.
func (l PauseLog) ReadInvalidations() (string, error) {
	return readOptionalFile(l.getInvalidationsPath())
}

func (l PauseLog) getInvalidationsPath() string { return string(l) + ".invalid" }

func readOptionalFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
