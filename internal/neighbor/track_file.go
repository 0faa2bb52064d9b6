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
// media to serve or has recently been paused, which lowers the machine's priority below its neighbor's, and otherwise 0.
const TrackFileName = "unavailable"

const (
	writeRetryInterval = 10 * time.Second
	// minPauseDuration is the shortest pause of the machine after which keepalived may have moved its addresses.
	minPauseDuration = 400 * time.Millisecond
	// pausePenaltyDuration is how long an edge counts as unavailable after a pause. It is less than preempt_delay in
	// keepalived.conf, so it moves nothing by itself. After another pause in that time, the neighbor keeps the addresses.
	pausePenaltyDuration = 25 * time.Second
)

// electionDuration is how long an edge stays unavailable after it has recovered. Its tree connection can resume before
// the first VRRP advertisement arrives, and it would then take its addresses from the neighbor's viewers at once.
const electionDuration = time.Second

// UpdateTrackFile keeps the track file in dataDirectory current until ctx ends, and then marks the edge as unavailable.
// Without it, a machine that was cut off would take its addresses back before its edge has caught up, and
// one that pauses repeatedly would cost its viewers two reconnects for each pause.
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
	var penaltyEnd, servedAt, failedAt time.Time
	previousPollEnd := time.Now()
	tick.Repeat(ctx, pollInterval, func(now time.Time) {
		if now.Sub(previousPollEnd) >= minPauseDuration {
			penaltyEnd = now.Add(pausePenaltyDuration)
		}
		if isServing() {
			servedAt = now
		} else if !servedAt.IsZero() {
			failedAt = now
		}
		write(servedAt.Equal(now) && now.Sub(failedAt) > electionDuration && now.After(penaltyEnd))
		previousPollEnd = time.Now()
	})
	write(false)
}
