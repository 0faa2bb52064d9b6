package httpclient

import "golang.org/x/net/http2/hpack"

// listRequestFields returns the header fields of a cross-origin XMLHttpRequest in Chrome, except that
// gzip is the only content coding.
func listRequestFields(gzip bool) []hpack.HeaderField {
	fields := []hpack.HeaderField{
		{Name: "sec-ch-ua-platform", Value: `"Windows"`},
		{Name: "user-agent", Value: "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"},
		{Name: "sec-ch-ua", Value: `"Chromium";v="156", "Google Chrome";v="156", "Not_A Brand";v="24"`},
		{Name: "sec-ch-ua-mobile", Value: "?0"},
		{Name: "accept", Value: "*/*"},
		{Name: "origin", Value: "https://player.example"},
		{Name: "sec-fetch-site", Value: "cross-site"},
		{Name: "sec-fetch-mode", Value: "cors"},
		{Name: "sec-fetch-dest", Value: "empty"},
		{Name: "referer", Value: "https://player.example/"},
		{Name: "accept-language", Value: "en-US,en;q=0.9"},
		{Name: "priority", Value: "u=1, i"},
	}
	if gzip {
		fields = append(fields, hpack.HeaderField{Name: "accept-encoding", Value: "gzip"})
	}
	return fields
}
