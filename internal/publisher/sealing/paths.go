package sealing

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const maxPathLength = 512

// errExternalURI marks a URI that names a file outside the stream's ingest directory.
var errExternalURI = errors.New("is outside the stream's ingest directory")

// ValidatePath checks the decoded path of an upload, relative to its stream.
func ValidatePath(uploadPath string) error {
	if len(uploadPath) > maxPathLength {
		return fmt.Errorf("path of %d bytes exceeds the limit of %d", len(uploadPath), maxPathLength)
	}
	if !utf8.ValidString(uploadPath) || strings.ContainsFunc(uploadPath, func(r rune) bool { return r == '\\' || unicode.IsControl(r) }) {
		return fmt.Errorf("path %q contains a backslash, a control character or invalid UTF-8", uploadPath)
	}
	for element := range strings.SplitSeq(uploadPath, "/") {
		if element == "" || element == "." || element == ".." {
			return fmt.Errorf("path %q has an empty, \".\" or \"..\" element", uploadPath)
		}
	}
	return nil
}

// HasPlaylistExtension reports whether uploadPath ends with .m3u8 or .m3u.
func HasPlaylistExtension(uploadPath string) bool {
	extension := strings.ToLower(path.Ext(uploadPath))
	return extension == ".m3u8" || extension == ".m3u"
}

// IsPlaylist classifies an upload by its extension or, if that is unknown, by its first line.
func IsPlaylist(uploadPath string, data []byte) bool {
	switch strings.ToLower(getExtension(uploadPath)) {
	case "ts", "m4s", "mp4", "m4a", "m4v", "cmfv", "cmfa", "cmft", "aac", "ac3", "ec3", "mp3", "vtt", "webvtt", "key", "bin":
		return false
	}
	return HasPlaylistExtension(uploadPath) || playlist.HasHeader(data)
}

// getExtension returns the extension for the public name of uploadPath, or "".
func getExtension(uploadPath string) string {
	if extension := strings.TrimPrefix(path.Ext(uploadPath), "."); segment.IsValidExtension(extension) {
		return extension
	}
	return ""
}

// uriResolver maps the URIs in one playlist to upload paths.
type uriResolver struct {
	stream       string
	playlistPath string
}

// resolve returns the upload path that uri names. The error wraps errExternalURI
// for an absolute URL that is not under /ingest/{stream}/. Errors omit the
// query and the user information, which may hold credentials.
func (r uriResolver) resolve(uri string) (string, error) {
	reference, err := url.Parse(uri)
	if err != nil {
		// Encoders do not escape names such as "100%.ts" or "12:00:00.ts".
		name, _, _ := strings.Cut(uri, "?")
		reference = &url.URL{Path: name}
		if strings.Contains(name, "://") {
			return "", fmt.Errorf("a URL that cannot be parsed %w", errExternalURI)
		}
	}
	directory := "/ingest/" + r.stream + "/"
	absolutePath := path.Clean(reference.Path)
	if !path.IsAbs(absolutePath) {
		absolutePath = path.Join(directory, path.Dir(r.playlistPath), absolutePath)
	}
	uploadPath, isInside := strings.CutPrefix(absolutePath, directory)
	isAbsolute := reference.Scheme != "" || reference.Host != ""
	switch {
	case isAbsolute && (!isInside || !path.IsAbs(reference.Path)):
		return "", fmt.Errorf("URL %.120q %w", reference.Scheme+"://"+reference.Host+reference.Path, errExternalURI)
	case !isInside || reference.Path == "":
		return "", fmt.Errorf("URI %.120q names no file in %s", reference.Path, directory)
	}
	return uploadPath, ValidatePath(uploadPath)
}
