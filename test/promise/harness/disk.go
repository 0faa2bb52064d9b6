package harness

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// diskState is what a process finds in its data directory when it restarts.
type diskState string

const (
	diskIntact  diskState = "intact"
	diskEmpty   diskState = "empty"
	diskOld     diskState = "old"
	diskDamaged diskState = "damaged"
)

// saveSnapshot copies the data directory of a running process for diskOld. Like
// a backup, the copy is not atomic.
func (p *process) saveSnapshot() {
	snapshot := p.dataDirectory + ".old"
	p.recordError("remove snapshot", os.RemoveAll(snapshot))
	p.recordError("save snapshot", visitFiles(p.dataDirectory, func(path string, content []byte) error {
		target := snapshot + path[len(p.dataDirectory):]
		return errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, content, 0o600))
	}))
}

// changeDisk puts the data directory of a stopped process into state.
func (p *process) changeDisk(state diskState, random *rand.Rand) {
	switch state {
	case diskEmpty:
		p.recordError("erase disk", os.RemoveAll(p.dataDirectory))
	case diskOld:
		p.recordError("erase disk", os.RemoveAll(p.dataDirectory))
		if err := os.CopyFS(p.dataDirectory, os.DirFS(p.dataDirectory+".old")); !errors.Is(err, fs.ErrNotExist) {
			p.recordError("restore snapshot", err)
		}
	case diskDamaged:
		p.recordError("damage disk", visitFiles(p.dataDirectory, func(path string, content []byte) error {
			return damageFile(path, content, random)
		}))
	}
}

// damageFile deletes, truncates, zeroes or flips one bit of the file at path,
// each with a probability of one in ten.
func damageFile(path string, content []byte, random *rand.Rand) error {
	if len(content) == 0 {
		return nil
	}
	switch offset := random.IntN(len(content)); random.IntN(10) {
	case 0:
		return os.Remove(path)
	case 1:
		content = content[:offset]
	case 2:
		clear(content)
	case 3:
		content[offset] ^= 1 << random.IntN(8)
	default:
		return nil
	}
	return os.WriteFile(path, content, 0o600)
}

// visitFiles calls visit for each regular file under root that still exists when it is read.
func visitFiles(root string, visit func(path string, content []byte) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			if content, err = os.ReadFile(path); err == nil {
				return visit(path, content)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
