package http2

import (
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"github.com/segrelay/segrelay/internal/transport"
)

func isHeaderTooLarge(frame *http2.MetaHeadersFrame) bool {
	var byteCount uint32
	for _, field := range frame.Fields {
		byteCount += field.Size()
	}
	return frame.Truncated || byteCount > transport.MaxHeaderBytes
}

// parseRequest fills request and reports whether it is well-formed (RFC 9113, section 8.3.1).
func parseRequest(frame *http2.MetaHeadersFrame, request *transport.Request) bool {
	var scheme, path, host string
	var seenFields transport.FieldSet
	for _, field := range frame.Fields {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":scheme":
			scheme = field.Value
		case ":path":
			path = field.Value
		case ":authority":
			host = field.Value
		case "host":
			if host == "" {
				host = field.Value
			}
		case "te":
			if field.Value != "trailers" {
				return false
			}
		case ":status", ":protocol", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false
		default:
			request.SetField(field.Name, field.Value, &seenFields)
		}
	}
	isValid := httpguts.ValidHeaderFieldName(request.Method) && (scheme == "https" || scheme == "http") &&
		httpguts.ValidHostHeader(host) && request.SetTarget(path) && request.Host == ""
	request.Host = host
	return isValid
}
