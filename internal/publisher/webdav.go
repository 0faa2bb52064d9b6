package publisher

import (
	"fmt"
	"html"
	"net/http"
	"path"
	"strings"
)

// ingestMethods is the Allow header of every ingest path.
const ingestMethods = "PUT, POST, DELETE, OPTIONS, MKCOL, PROPFIND"

// serveWebDAV answers the requests with which a WebDAV encoder prepares an upload to uploadPath, and reports whether
// request was one. The publisher has no directories: each can be created and exists, and no file does.
func serveWebDAV(writer http.ResponseWriter, request *http.Request, uploadPath string) bool {
	switch {
	case request.Method == http.MethodOptions:
		writer.Header().Set("Allow", ingestMethods)
		writer.Header().Set("DAV", "1")
	case request.Method == "MKCOL":
		writer.WriteHeader(http.StatusCreated)
	case request.Method != "PROPFIND":
		return false
	case path.Ext(uploadPath) != "" && !strings.HasSuffix(uploadPath, "/"):
		writer.WriteHeader(http.StatusNotFound)
	default:
		writer.Header().Set("Content-Type", "application/xml; charset=utf-8")
		writer.WriteHeader(http.StatusMultiStatus)
		fmt.Fprintf(writer, `<?xml version="1.0" encoding="utf-8"?><multistatus xmlns="DAV:"><response><href>%s</href>`+
			`<propstat><prop><resourcetype><collection/></resourcetype></prop><status>HTTP/1.1 200 OK</status></propstat>`+
			`</response></multistatus>`, html.EscapeString(request.URL.EscapedPath()))
	}
	return true
}
