// Package appendlog stores opaque records in append-only files. One fsync commits any number of records, and a
// released record's blocks return to the file system without any copying, so the log occupies only what its live
// records do. It holds no payload in memory and starts no background work: the owner calls Commit, Reclaim and Audit.
// See journal/design/storage/append-only-log.md.
package appendlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// FileSuffix follows a file's ID, which is 16 hexadecimal digits.
	FileSuffix = ".log"
	// defaultFileSize bounds what the loss of one file takes with it.
	defaultFileSize = 16 << 20
)

// Options configure a Log.
type Options struct {
	// Directory is created by the owner, and may hold other files.
	Directory string
	Logger    *slog.Logger
	// FileSize is the size from which Commit starts a new file. The default is 16 MiB.
	FileSize int64
	// SyncFile replaces (*os.File).Sync, so that tests can simulate a slow or failing device, or a power cut.
	SyncFile func(*os.File) error
	// ReadAt replaces (*os.File).ReadAt, so that tests can simulate read errors.
	ReadAt func(file *os.File, buffer []byte, offset int64) (int, error)
}

// Log permits Release and Reclaim at any time. Calls of the other methods must not overlap.
type Log struct {
	options Options
	lastID  uint64
	// unsynced holds the files that Load has read and SyncLoaded has not.
	unsynced []*logFile

	mu    sync.Mutex
	files map[*logFile]struct{}
	// active receives the next commit. A process appends only to files that it has created, and never after an error.
	active *logFile
}

type logFile struct {
	id   uint64
	path string
	// size is what Audit expects, and end the offset of the next commit.
	size, end int64
	isLost    atomic.Bool

	// Log.mu guards the remaining fields.
	// referenceCount counts the live records, and a Load or Commit in progress.
	referenceCount int
	released       []extent
}

// extent is a range of whole blocks.
type extent struct{ start, end int64 }

// Location identifies a stored record.
type Location struct {
	file *logFile
	extent
}

// IsLost reports whether Audit has found the record's file deleted or resized.
func (l Location) IsLost() bool { return l.file.isLost.Load() }

// Record is the input of Commit.
type Record struct {
	Payload []byte
	// IsDependent is true if no power cut may keep this record and lose an earlier one of its commit. It costs a second fsync.
	IsDependent bool
}

// New returns a log without reading its directory.
func New(options Options) *Log {
	options.FileSize = cmp.Or(options.FileSize, defaultFileSize)
	if options.SyncFile == nil {
		options.SyncFile = (*os.File).Sync
	}
	if options.ReadAt == nil {
		options.ReadAt = (*os.File).ReadAt
	}
	return &Log{options: options, files: map[*logFile]struct{}{}}
}

// Commit appends and fsyncs records, and returns the locations of those that are durable. They are a prefix of
// records, which is shorter only with an error. It follows Load.
func (l *Log) Commit(records []Record) ([]Location, error) {
	target, opened, err := l.openActiveFile()
	if err != nil {
		return nil, err
	}
	locations, err := l.appendRecords(target, opened, records)
	opened.Close() // The fsync has reported every error of the writes.

	l.mu.Lock()
	target.referenceCount += len(locations) - 1
	if err != nil {
		failed := extent{target.end, target.end + measureRecords(records)}
		for _, location := range locations {
			failed.start = location.end
		}
		target.released, l.active = append(target.released, failed), nil
	} else {
		target.end += measureRecords(records)
	}
	l.mu.Unlock()
	if err != nil {
		// A failed fsync may have left pages that are clean and not on the device. The next process must not load them.
		l.Reclaim()
	}
	return locations, err
}

// openActiveFile returns the file for the next commit, with a reference. It opens the file by its path for every commit,
// so that nothing is appended to one that was deleted or moved.
func (l *Log) openActiveFile() (*logFile, *os.File, error) {
	l.mu.Lock()
	target := l.active
	if target != nil {
		target.referenceCount++
	}
	l.mu.Unlock()
	if target != nil {
		if target.end < l.options.FileSize && !target.isLost.Load() && target.hasExpectedSize() {
			if opened, err := os.OpenFile(target.path, os.O_WRONLY, 0); err == nil {
				return target, opened, nil
			}
		}
		l.dropReference(target)
	}

	// The clock keeps an ID from returning after its file has been deleted.
	l.lastID = max(l.lastID+1, uint64(time.Now().UnixNano()))
	target = l.newFile(l.lastID)
	opened, err := os.OpenFile(target.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active = nil; err != nil {
		return nil, nil, err
	}
	l.files[target], l.active = struct{}{}, target
	return target, opened, nil
}

// newFile returns a file with one reference.
func (l *Log) newFile(id uint64) *logFile {
	return &logFile{id: id, path: filepath.Join(l.options.Directory, fmt.Sprintf("%016x%s", id, FileSuffix)), referenceCount: 1}
}

// appendRecords performs the I/O of Commit. If a write fails, as on a full device, it commits the records before that one.
func (l *Log) appendRecords(target *logFile, opened *os.File, records []Record) (locations []Location, writeError error) {
	// The file reaches confirmedSize only after the first fsync, so that size proves that all these records are complete.
	offset, confirmedSize, needsConfirmation := target.end, target.end+measureRecords(records)+1, false
	for _, record := range records {
		var minFileSize int64
		if record.IsDependent {
			minFileSize = confirmedSize
		}
		if writeError = writeRecord(opened, target.id, offset, record.Payload, minFileSize); writeError != nil {
			break
		}
		end := offset + measureRecord(len(record.Payload))
		locations, offset = append(locations, Location{target, extent{offset, end}}), end
		needsConfirmation = needsConfirmation || record.IsDependent
	}
	var syncError, directoryError error
	if len(locations) > 0 {
		var group sync.WaitGroup
		if target.end == 0 {
			group.Go(func() { directoryError = l.syncPath(l.options.Directory) })
		}
		syncError = l.options.SyncFile(opened)
		group.Wait()
	}
	if syncError = cmp.Or(syncError, directoryError); syncError == nil && needsConfirmation {
		if syncError = opened.Truncate(confirmedSize); syncError == nil {
			syncError = l.options.SyncFile(opened)
		}
	}
	info, statError := opened.Stat()
	if statError == nil {
		target.size = info.Size()
	}
	if err := cmp.Or(syncError, statError); err != nil {
		return nil, err
	}
	return locations, writeError
}

// SyncLoaded makes the records that Load has visited durable. The previous process may have died before its own fsync.
// After an error, the owner commits them again.
func (l *Log) SyncLoaded() error {
	loaded := l.unsynced
	if l.unsynced = nil; len(loaded) == 0 {
		return nil
	}
	paths := []string{l.options.Directory}
	for _, file := range loaded {
		paths = append(paths, file.path)
		defer l.dropReference(file)
	}
	return l.syncPaths(paths)
}

// Audit marks the files that someone else has deleted or resized, and reports whether it found a new one. See Location.IsLost.
func (l *Log) Audit() (hasLoss bool) {
	for _, file := range l.listReferencedFiles() {
		if !file.isLost.Load() && !file.hasExpectedSize() {
			file.isLost.Store(true)
			hasLoss = true
		}
	}
	return hasLoss
}

func (l *Log) listReferencedFiles() (files []*logFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for file := range l.files {
		if file.referenceCount > 0 {
			files = append(files, file)
		}
	}
	return files
}

func (f *logFile) hasExpectedSize() bool {
	info, err := os.Stat(f.path)
	return err == nil && info.Size() == f.size
}

func (l *Log) dropReference(file *logFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	file.referenceCount--
}

// syncPaths runs its fsyncs in parallel, because a device completes several in the time of one.
func (l *Log) syncPaths(paths []string) error {
	const maxParallelCount = 64
	results, slots := make([]error, len(paths)), make(chan struct{}, maxParallelCount)
	var group sync.WaitGroup
	for index, path := range paths {
		slots <- struct{}{}
		group.Go(func() {
			results[index] = l.syncPath(path)
			<-slots
		})
	}
	group.Wait()
	return cmp.Or(results...)
}

func (l *Log) syncPath(path string) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	return l.options.SyncFile(opened)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
