package audiencesync

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/segrelay/segrelay/internal/atomicfile"
	"github.com/segrelay/segrelay/internal/diskstore"
)

// stateFile keeps one value that other nodes have too, so a damaged file is only logged.
type stateFile struct {
	path     string
	getValue func() any
	logger   *slog.Logger
	// mu keeps an older value from replacing a newer one.
	mu sync.Mutex
}

func (s *Service) newStateFile(name string, getValue func() any) *stateFile {
	return &stateFile{path: filepath.Join(s.options.DataDirectory, "audience", "v1", name), getValue: getValue, logger: s.options.Logger}
}

func (f *stateFile) load(value any) {
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = diskstore.DecodeChecksummed(content, value)
	}
	f.logReadError(err)
}

// logReadError ignores nil and a missing file.
func (f *stateFile) logReadError(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("ignoring an unreadable state file", "file", f.path, "error", err)
	}
}

func (f *stateFile) save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	content, err := diskstore.EncodeChecksummed(f.getValue())
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Dir(f.path), 0o700), atomicfile.WriteFile(f.path, content, 0o600))
	}
	if err != nil {
		f.logger.Error("cannot save a state file", "file", f.path, "error", err)
	}
	return err
}
