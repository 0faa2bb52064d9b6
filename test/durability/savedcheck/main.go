// Command savedcheck tests saved segments against a real power cut, which no test on one machine can do.
// "record" runs on a machine that keeps its power, until the origins have lost theirs. "verify" runs
// after one origin has been restarted alone. docs/storage.md has the procedure.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/test/durability"
)

const pollInterval = 50 * time.Millisecond

type recordCommand struct {
	Publisher string        `required:"" help:"Base URL of the publisher."`
	Origin    string        `required:"" help:"Viewer URL of one origin."`
	Stream    string        `required:"" help:"Stream that segrelay encode pushes."`
	Duration  time.Duration `default:"1m" help:"How long to record. The power cut must fall within it."`
	File      string        `arg:"" help:"File to write."`
}

// Run reads the status once more at the end. The publisher keeps its saved MSNs while the origins are
// down, so that reading includes every segment that was ever reported as saved.
func (c *recordCommand) Run() error {
	ctx, cancel := context.WithTimeout(context.Background(), c.Duration)
	defer cancel()
	recording := durability.NewRecording(c.Stream)
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		// Both fail at times: before the stream starts, and after the power cut.
		_ = recording.RecordStatus(ctx, c.Publisher)
		_ = recording.RecordSegments(ctx, c.Origin)
	}
	if err := recording.RecordStatus(context.Background(), c.Publisher); err != nil {
		return err
	}
	for name, rendition := range recording.Renditions {
		fmt.Printf("%s: %d segments recorded, saved up to MSN %d\n", name, len(rendition.Segments), rendition.SavedMSN)
	}
	encoded, err := json.Marshal(recording)
	if err != nil {
		return err
	}
	return os.WriteFile(c.File, encoded, 0o644)
}

type verifyCommand struct {
	Origin string `required:"" help:"Viewer URL of the restarted origin."`
	File   string `arg:"" help:"File that record wrote."`
}

func (c *verifyCommand) Run() error {
	encoded, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	var recording durability.Recording
	if err := json.Unmarshal(encoded, &recording); err != nil {
		return fmt.Errorf("decode %s: %w", c.File, err)
	}
	verifiedCount, err := recording.Verify(context.Background(), c.Origin)
	fmt.Printf("%s: %d saved segments of %d renditions have the recorded bytes\n", c.Origin, verifiedCount, len(recording.Renditions))
	return err
}

func main() {
	var commands struct {
		Record recordCommand `cmd:"" help:"Record which segments the publisher reports as saved, and their bytes."`
		Verify verifyCommand `cmd:"" help:"Fetch every saved segment of the window from one origin."`
	}
	command := kong.Parse(&commands)
	command.FatalIfErrorf(command.Run())
}
