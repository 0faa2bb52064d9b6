package hlspush

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	ingestPrefix = "/ingest/"
	// runPrefix starts an optional first directory that names the encoder process.
	runPrefix     = "run="
	maxPathLength = 512
	// maxSuffixLength bounds the elements of a public address that can be part of an upload path.
	maxSuffixLength = 6
	// fairPlayScheme starts a key URI whose remainder is an arbitrary ID.
	fairPlayScheme = "skd"
)

// errExternalURI marks a URI that names a file outside the stream's ingest directory.
var errExternalURI = errors.New("is outside the stream's ingest directory")

// GetUploadPath returns the path that identifies an upload. requestPath is decoded and relative to the stream.
// The query of a name with an HLS extension is a signature. Any other query is part of the name, as in
// "upload?file=5.ts" or "upload?id=5", and is replaced by its digest, since it may hold credentials.
func GetUploadPath(requestPath, rawQuery string) (string, error) {
	if err := validatePath(requestPath); err != nil || rawQuery == "" || hasKnownExtension(requestPath) {
		return requestPath, err
	}
	parameters, extension := strings.Split(rawQuery, "&"), ""
	for _, parameter := range parameters {
		_, value, _ := strings.Cut(parameter, "=")
		name, _ := url.QueryUnescape(value)
		if !hasKnownExtension(name) {
			continue
		}
		if (len(parameters) == 1 || HasPlaylistExtension(name)) && validatePath(name) == nil {
			return path.Join(path.Dir(requestPath), name), nil
		}
		extension = path.Ext(name)
	}
	return fmt.Sprintf("%s?%.8x%s", requestPath, sha256.Sum256([]byte(rawQuery)), extension), nil
}

// trimQuery returns uploadPath without the digest of its query.
func trimQuery(uploadPath string) string { return queryDigestPattern.ReplaceAllString(uploadPath, "") }

var queryDigestPattern = regexp.MustCompile(`\?[0-9a-f]{16}[.\w]*$`)

func validatePath(uploadPath string) error {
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

func hasMediaExtension(uploadPath string) bool {
	switch strings.ToLower(getExtension(uploadPath)) {
	case "ts", "m4s", "mp4", "m4a", "m4v", "cmfv", "cmfa", "cmft", "aac", "ac3", "ec3", "mp3", "vtt", "webvtt", "jpg", "png":
		return true
	}
	return false
}

func hasKnownExtension(uploadPath string) bool {
	extension := strings.ToLower(getExtension(uploadPath))
	return hasMediaExtension(uploadPath) || HasPlaylistExtension(uploadPath) || extension == "key" || extension == "bin"
}

// IsPlaylist classifies an upload by its extension or, if that is unknown, by its first line.
func IsPlaylist(uploadPath string, data []byte) bool {
	return HasPlaylistExtension(uploadPath) || isManifest(uploadPath, data) || !hasKnownExtension(uploadPath) && playlist.HasHeader(data)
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
	// isPulled makes each URI resolve to its file name, because no upload has to match it.
	isPulled bool
}

// parseURI parses uri as encoders write it: they do not escape names such as "100%.ts", "12:00:00.ts" or "cam#1.ts".
func parseURI(uri string) (*url.URL, error) {
	if name, _, _ := strings.Cut(uri, "#"); !hasKnownExtension(name) && !strings.Contains(name, "?") {
		uri = strings.ReplaceAll(uri, "#", "%23")
	}
	reference, err := url.Parse(uri)
	if err == nil && hasKnownExtension(reference.Opaque) && reference.Scheme != fairPlayScheme {
		return parseURI("./" + uri) // The colon of a name such as "cam-T12:00.ts" starts no scheme.
	} else if err == nil {
		return reference, nil
	}
	name, query, _ := strings.Cut(strings.ReplaceAll(uri, "%23", "#"), "?")
	if strings.Contains(name, "://") {
		return nil, fmt.Errorf("a URL that cannot be parsed %w", errExternalURI)
	}
	return &url.URL{Path: name, RawQuery: query}, nil
}

// resolve returns the upload paths that uri may name, most likely first. The error wraps errExternalURI for an
// absolute URL that is not under /ingest/{stream}/. Errors omit the query and the user information, which may
// hold credentials.
func (r uriResolver) resolve(uri string) ([]string, error) {
	if r.isPulled {
		name, _, _ := strings.Cut(uri, "?")
		return []string{strings.Clone(fmt.Sprintf("%.100s", path.Base(name)))}, nil
	}
	reference, err := parseURI(uri)
	if err != nil {
		return nil, err
	}
	directory := ingestPrefix + r.stream + "/"
	absolutePath := path.Clean(reference.Path)
	if !path.IsAbs(absolutePath) {
		absolutePath = path.Join(directory, path.Dir(r.playlistPath), absolutePath)
	}
	requestPath, isInside := strings.CutPrefix(absolutePath, directory)
	isAbsolute := reference.Scheme != "" || reference.Host != ""
	switch {
	case isAbsolute && (!isInside || !path.IsAbs(reference.Path)):
		return nil, fmt.Errorf("URL %.120q %w", reference.Scheme+"://"+reference.Host+reference.Path, errExternalURI)
	case !isInside || reference.Path == "":
		return nil, fmt.Errorf("URI %.120q names no file in %s", reference.Path, directory)
	}
	requestPath = strings.Clone(requestPath)
	uploadPath, err := GetUploadPath(requestPath, reference.RawQuery)
	return slices.Compact([]string{uploadPath, requestPath}), err
}

// resolveMedia is resolve for a file that the encoder must upload. An absolute URI outside the ingest directories is
// the file's public address, as with ffmpeg's -hls_base_url. The upload path is then one of its suffixes,
// relative to the playlist or to the stream. Nothing is fetched from that address.
func (r uriResolver) resolveMedia(uri string) ([]string, error) {
	paths, err := r.resolve(uri)
	if err == nil {
		return paths, nil
	}
	reference, _ := parseURI(uri)
	if reference != nil && reference.Opaque != "" && reference.Scheme != "data" {
		return r.resolve("./" + uri) // No other scheme can locate media without a host.
	}
	if reference == nil || !path.IsAbs(reference.Path) || strings.HasPrefix(path.Clean(reference.Path), ingestPrefix) {
		return nil, err
	}
	publicPath, err := GetUploadPath(path.Clean(reference.Path)[1:], reference.RawQuery)
	if err != nil {
		return nil, err
	}
	paths = nil
	elements := strings.Split(publicPath, "/")
	for index := len(elements) - 1; index >= max(0, len(elements)-maxSuffixLength); index-- {
		suffix := path.Join(elements[index:]...)
		paths = slices.Insert(paths, 0, path.Join(path.Dir(r.playlistPath), suffix), suffix)
	}
	return slices.Compact(paths), nil
}

// splitRunID returns the run identifier of uploadPath, or "", and the path without its directory. The files of a named run keep
// that directory, so no other run can replace them.
func splitRunID(uploadPath string) (runID, remainder string) {
	if directory, remainder, isNested := strings.Cut(uploadPath, "/"); isNested && strings.HasPrefix(directory, runPrefix) {
		return directory, remainder
	}
	return "", uploadPath
}

// isManifest reports whether an upload is a DASH manifest.
func isManifest(uploadPath string, data []byte) bool {
	head := data[:min(len(data), 512)]
	isXML := bytes.HasPrefix(head, []byte("<")) && bytes.Contains(head, []byte("<MPD"))
	return strings.EqualFold(path.Ext(uploadPath), ".mpd") || isXML && !hasKnownExtension(uploadPath)
}
