package network

import (
	"bufio"
	"encoding/json"
	"log"
	"os"

	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// init lets every executable that imports this package, test binaries included, act as a subprocess.
func init() {
	if description := os.Getenv(taskVariable); description != "" {
		if err := runTask(description); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

func runTask(description string) error {
	var assigned task
	if err := json.Unmarshal([]byte(description), &assigned); err != nil {
		return err
	}
	if len(assigned.Devices) == 0 {
		started, err := startThrottle(assigned)
		if err != nil {
			return err
		}
		return serveCounters(started.readCounters)
	}
	started, err := emulator.Start(assigned.Lines, assigned.Devices)
	if err != nil {
		return err
	}
	return serveCounters(started.ReadCounters)
}

func serveCounters[T any](readCounters func() (T, error)) error {
	for requests := bufio.NewScanner(os.Stdin); requests.Scan(); {
		counters, err := readCounters()
		if err == nil {
			err = json.NewEncoder(os.Stdout).Encode(counters)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
