package http2

import (
	"cmp"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/segrelay/segrelay/internal/transport"
)

// fieldKind is the meaning of a header field for a request.
type fieldKind uint8

const (
	// kindMalformed makes the request malformed (RFC 9113, section 8.2).
	kindMalformed fieldKind = iota
	kindRegular
	kindHost
	kindTE
	// The remaining kinds are pseudo-header fields.
	kindMethod
	kindScheme
	kindPath
	kindAuthority
	kindCount
)

var kindsByName = map[string]fieldKind{
	"host": kindHost, "te": kindTE, ":method": kindMethod, ":scheme": kindScheme, ":path": kindPath, ":authority": kindAuthority,
	"connection": kindMalformed, "keep-alive": kindMalformed, "proxy-connection": kindMalformed, "transfer-encoding": kindMalformed, "upgrade": kindMalformed,
}

// headerField is a classified header field.
type headerField struct {
	// value is empty unless the request needs it.
	value string
	// size is that of RFC 7541, section 4.1. Huffman decoding less than doubles maxHeaderBlockBytes.
	size       uint32
	nameLength uint16
	kind       fieldKind
	// requestField is set for a regular field that transport.Request has.
	requestField  transport.Field
	hasValidValue bool
}

func newHeaderField(name string) headerField {
	kind, isSpecial := kindsByName[name]
	if !isSpecial && httpguts.ValidHeaderFieldName(name) && name == strings.ToLower(name) {
		kind = kindRegular
	}
	return headerField{nameLength: uint16(len(name)), kind: kind, requestField: transport.FindField(name)}
}

// withValue returns the field that has the name of f and value.
func (f headerField) withValue(value string) headerField {
	f.value, f.size = value, uint32(int(f.nameLength)+len(value)+fieldOverheadBytes)
	f.hasValidValue = httpguts.ValidHeaderFieldValue(value)
	switch f.kind {
	case kindRegular:
		if f.requestField == transport.NoField {
			f.value = ""
		}
	case kindHost, kindAuthority:
		f.hasValidValue = httpguts.ValidHostHeader(value)
	case kindTE:
		f.hasValidValue = value == "trailers"
	case kindMethod:
		f.hasValidValue = httpguts.ValidHeaderFieldName(value)
	case kindScheme:
		f.hasValidValue = value == "https" || value == "http"
	}
	return f
}

// requestParser collects the fields of one header block.
type requestParser struct {
	request    transport.Request
	seenFields transport.FieldSet
	// values holds the first value of each kind that has occurred.
	values         [kindCount]string
	hasKind        [kindCount]bool
	byteCount      int
	hasPseudoField bool
	// hasRegularField is set by any field that is not a pseudo-header field.
	hasRegularField bool
	isMalformed     bool
}

func (p *requestParser) addField(field headerField) {
	if p.byteCount += int(field.size); p.isTooLarge() {
		return
	}
	isPseudo := field.kind >= kindMethod
	isMisplacedPseudo := isPseudo && (p.hasRegularField || p.hasKind[field.kind])
	if field.kind == kindMalformed || !field.hasValidValue || isMisplacedPseudo {
		p.isMalformed = true
	}
	p.hasPseudoField, p.hasRegularField = p.hasPseudoField || isPseudo, p.hasRegularField || !isPseudo
	if !p.hasKind[field.kind] {
		p.hasKind[field.kind], p.values[field.kind] = true, field.value
	}
	p.request.SetField(field.requestField, field.value, &p.seenFields)
}

func (p *requestParser) isTooLarge() bool { return p.byteCount > transport.MaxHeaderBytes }

// finishRequest completes request and reports whether it is well-formed (RFC 9113, section 8.3.1).
func (p *requestParser) finishRequest() bool {
	isValid := !p.isMalformed && p.hasKind[kindMethod] && p.hasKind[kindScheme] && p.request.SetTarget(p.values[kindPath]) && p.request.Host == ""
	p.request.Method, p.request.Host = p.values[kindMethod], cmp.Or(p.values[kindAuthority], p.values[kindHost])
	return isValid
}
