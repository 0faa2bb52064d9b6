package delivery

import "testing"

func TestEveryRefusedJoinHasRetryAfter(t *testing.T) {
	f := newFixture(t)
	f.source.isolatedStream = "final"
	for _, path := range []string{joinPath, "/join/final.m3u8"} {
		if f.get(path, 503).HeaderValue("Retry-After") == "" {
			t.Errorf("%s: expected Retry-After, got none", path)
		}
	}
}
