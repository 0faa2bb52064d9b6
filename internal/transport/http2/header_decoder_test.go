package http2

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/transport"
)

func parseFields(fields []hpack.HeaderField) (parser requestParser) {
	for _, field := range fields {
		parser.addField(newHeaderField(field.Name).withValue(field.Value))
	}
	return parser
}

func TestDecoderFollowsTheEncoderThroughEvictionsAndSizeUpdates(t *testing.T) {
	names := []string{":method", ":path", ":authority", "range", "user-agent", "cmcd-status", "x-forwarded-for", "cookie", "other", "Upper"}
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		encoder, decoder := hpack.NewEncoder(&block), headerDecoder{sizeLimit: headerTableBytes}
		for range 30 {
			for _, size := range rapid.SliceOfN(rapid.SampledFrom([]uint32{4096, 0, 100, 1000}), 0, 2).Draw(t, "sizes") {
				encoder.SetMaxDynamicTableSize(size)
			}
			fields := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) hpack.HeaderField {
				value := strings.Repeat(rapid.SampledFrom([]string{"a", "~", "\n"}).Draw(t, "character"), rapid.SampledFrom([]int{0, 1, 40, 300, 5000}).Draw(t, "length"))
				return hpack.HeaderField{Name: rapid.SampledFrom(names).Draw(t, "name"), Value: value, Sensitive: rapid.IntRange(0, 5).Draw(t, "sensitivity") == 5}
			}), 1, 10).Draw(t, "fields")
			block.Reset()
			for _, field := range fields {
				_ = encoder.WriteField(field) // A bytes.Buffer does not fail.
			}
			var actual requestParser
			if err := decoder.decodeBlock(block.Bytes(), &actual); err != nil || actual != parseFields(fields) {
				t.Fatalf("expected %+v, got %+v and error %v", parseFields(fields), actual, err)
			}
		}
	})
}

func FuzzDecoderAgreesWithTheLibrary(f *testing.F) {
	// RFC 7541, appendix C.4, and then an invalid index, length, Huffman code, table size and integer.
	first := "\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff"
	for _, second := range []string{"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf", "\xbf", "\x41\x05a", "\x41\x81\x00", "\x3f\xe2\x1f", "\xff\xff"} {
		f.Add([]byte(first), []byte(second))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		library, decoder := hpack.NewDecoder(headerTableBytes, nil), headerDecoder{sizeLimit: headerTableBytes}
		for _, block := range [][]byte{first, second} {
			var actual requestParser
			actualErr := decoder.decodeBlock(block, &actual)
			fields, expectedErr := library.DecodeFull(block)
			if actualErr != nil || expectedErr != nil {
				// The two differ in the accepted positions of a size update, and in the accepted padding of an integer.
				mayDiffer := slices.ContainsFunc(block[1:], func(value byte) bool { return value>>5 == 0b001 }) || bytes.Contains(block, []byte("\x80\x80\x80\x80"))
				if (actualErr == nil || expectedErr == nil) && !mayDiffer {
					t.Fatalf("block %x: expected error %v, got %v", block, expectedErr, actualErr)
				}
				return
			}
			if expected := parseFields(fields); actual != expected || decoder.tableBytes > headerTableBytes {
				t.Fatalf("block %x: expected %+v, got %+v with a table of %d bytes", block, expected, actual, decoder.tableBytes)
			}
		}
	})
}

func TestMalformedRequestsAreDetected(t *testing.T) {
	const valid = ":method=GET :scheme=https :path=/a?b "
	for header, expected := range map[string]bool{
		valid + "host=c range=d range=e te=trailers": true, valid + ":authority=c host=x range=d": true,
		":scheme=https :path=/": false, ":method=GET :path=/": false, ":method=GET :scheme=https": false, ":method=G(T :scheme=https :path=/": false,
		":method=GET :scheme=ftp :path=/": false, ":method=GET :scheme=https :path=https://a/": false, "a=b " + valid: false,
		valid + ":path=/": false, valid + ":status=200": false, valid + ":authority=a/b": false, valid + "Upper=a": false,
		valid + "=a": false, valid + "a=\x00": false, valid + "te=gzip": false, valid + "connection=close": false,
	} {
		var parser requestParser
		for field := range strings.FieldsSeq(header) {
			name, value, _ := strings.Cut(field, "=")
			parser.addField(newHeaderField(name).withValue(value))
		}
		actual := parser.finishRequest()
		if actual != expected || actual && parser.request != (transport.Request{Method: "GET", Path: "/a", Query: "b", Host: "c", Range: "d"}) {
			t.Errorf("%q: expected validity %t, got %t and %+v", header, expected, actual, parser.request)
		}
	}
}
