package neighbor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/segrelay/segrelay/internal/tick"
)

// TrackFileName is a file in an edge's data directory that keepalived watches. It holds 1 while the edge has no
// media to serve, which lowers the machine's priority below its neighbor's, and otherwise 0.
const TrackFileName = "unavailable"

const writeRetryInterval = 10 * time.Second

// UpdateTrackFile keeps the track file in dataDirectory current until ctx ends, and then marks the edge as unavailable.
// Without it, a machine that was cut off would take its addresses back before its edge has caught up.
func UpdateTrackFile(ctx context.Context, dataDirectory string, isServing func() bool, logger *slog.Logger) {
	previous := ""
	write := func(isAvailable bool) {
		content := "1\n"
		if isAvailable {
			content = "0\n"
		}
		if content == previous {
			return
		}
		path := filepath.Join(dataDirectory, TrackFileName)
		if err := errors.Join(os.MkdirAll(dataDirectory, 0o755), renameio.WriteFile(path, []byte(content), 0o644)); err != nil {
			logger.Error("cannot write the track file of keepalived", "file", path, "error", err, "retry_in", writeRetryInterval)
			tick.SleepUntil(ctx, time.Now().Add(writeRetryInterval))
			return
		}
		previous = content
	}
	tick.Repeat(ctx, pollInterval, func(time.Time) { write(isServing()) })
	write(false)
}
