package hlspush

import (
	"math"
	"strings"
)

// A playlist may list the upload to "upload?key=1&file=5.ts" by that URI or as "5.ts". The file is stored under the
// former, because other parameters may be part of its identity, and is renamed if a playlist uses the latter.

// ObserveQuery records the file names in rawQuery, the query of upload, which has just begun.
func (a *Adapter) ObserveQuery(upload Upload, rawQuery string) {
	requestPath, name := trimQuery(upload.path), ""
	if requestPath == upload.path {
		return
	}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if path, _ := GetUploadPath(requestPath, parameter); trimQuery(path) != requestPath {
			name = path
		}
	}
	if name != "" {
		a.files.queryPaths[name] = upload.path
	}
}

// adoptQueryName stores the upload whose query has name, if any, under that name. It returns the path of such an upload
// that is still in flight, or "".
func (s *fileStore) adoptQueryName(name string) (uploadingPath string) {
	path, isKnown := s.queryPaths[name]
	if !isKnown || s.isUploading(path, 0, math.MaxUint64) {
		return path
	}
	delete(s.queryPaths, name)
	if stored := s.files[path]; stored != nil {
		s.remove(path)
		s.complete(Upload{name, stored.order, stored.startedAt, stored.queueDelay, stored.followsFailure}, stored.data, stored.completedAt)
	}
	return ""
}
