package audiencesync

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/diskstore"
)

// An origin keeps each stream's figures in historyDirectory, and all that has changed since in changesFileName. It
// rewrites a stream's history when that has had changes for historySaveInterval, or has more than maxUnsavedPointCount.
const (
	changesFileName, historyDirectory, historyExtension = "figures.json", "history", ".json"
	historySaveInterval, maxUnsavedPointCount           = 30 * time.Minute, 360
)

// incompleteFileName exists while the saved figures may lack those of the other origin. See Counter.isIncomplete.
const incompleteFileName = "incomplete.json"

func getHistoryFileName(stream string) string {
	return filepath.Join(historyDirectory, stream+historyExtension)
}

// listSavedStreams returns the streams that have a history file.
func (c *Counter) listSavedStreams() (streams []string) {
	directory := c.service.newStateFile(historyDirectory, nil)
	entries, err := os.ReadDir(directory.path)
	directory.logReadError(err)
	for _, entry := range entries {
		if stream, isHistory := strings.CutSuffix(entry.Name(), historyExtension); isHistory {
			streams = append(streams, stream)
		}
	}
	return streams
}

// loadFigures reads one stream at a time, because the changes of an earlier release are its whole history.
func (c *Counter) loadFigures() {
	loadFile := func(name string) {
		file := c.service.newStateFile(name, nil)
		file.logReadError(diskstore.ReadChecksummedMap(file.path, func(stream string, loaded *audience.StreamFigures) {
			if c.figures.Merge(audience.Figures{stream: loaded}); name != changesFileName {
				c.figures.MarkSaved(audience.Figures{stream: loaded})
			} else {
				c.hasChanged.Store(true)
			}
		}))
	}
	for _, stream := range c.listSavedStreams() {
		loadFile(getHistoryFileName(stream))
	}
	loadFile(changesFileName)
	c.service.newStateFile(incompleteFileName, nil).load(&c.hasIncompleteFile)
	c.isIncomplete.Store(len(c.figures) == 0 || c.hasIncompleteFile)
}

func (c *Counter) saveFigures() {
	c.saveMu.Lock()
	defer c.saveMu.Unlock()
	if !c.hasChanged.Swap(false) {
		return
	}
	isIncomplete, incompleteFile := c.isIncomplete.Load(), c.service.newStateFile(incompleteFileName, func() any { return true })
	if isIncomplete && !c.hasIncompleteFile {
		c.hasIncompleteFile = incompleteFile.save() == nil
	}
	savedStreams := c.listSavedStreams()
	c.mu.Lock()
	unsavedCounts := c.figures.CountUnsavedPoints()
	expiredStreams := slices.DeleteFunc(savedStreams, func(stream string) bool { return c.figures[stream] != nil })
	c.mu.Unlock()
	for _, stream := range expiredStreams {
		_ = os.Remove(c.service.newStateFile(getHistoryFileName(stream), nil).path) // The next save tries again.
	}
	unsavedSince := map[string]time.Time{}
	for stream, pointCount := range unsavedCounts {
		since := cmp.Or(c.unsavedSince[stream], time.Now())
		if isDue := time.Since(since) >= historySaveInterval || pointCount > maxUnsavedPointCount; !isDue || c.saveHistory(stream) != nil {
			unsavedSince[stream] = since
		}
	}
	c.unsavedSince = unsavedSince
	c.mu.Lock()
	changes := c.figures.CopyUnsaved()
	c.mu.Unlock()
	if c.service.newStateFile(changesFileName, func() any { return changes }).save() != nil {
		c.hasChanged.Store(true)
	} else if !isIncomplete && c.hasIncompleteFile {
		c.hasIncompleteFile = os.Remove(incompleteFile.path) != nil // The next save tries again.
	}
}

func (c *Counter) saveHistory(stream string) error {
	history := c.CopyFigures(stream)
	if err := c.service.newStateFile(getHistoryFileName(stream), func() any { return history }).save(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.figures.MarkSaved(history)
	return nil
}
