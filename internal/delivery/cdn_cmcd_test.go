package delivery

import "testing"

func TestRedirectToTheCDNOmitsCMCD(t *testing.T) {
	f := newCDNFixture(t)
	f.get("/join/final.m3u8", 200)
	f.get(newFixture(t).join("")+"low/index.m3u8", 200)
	response := f.get(newFixture(t).join("")+"low/index.m3u8?CMCD=bl%3D100&_HLS_msn=109", 302)
	requireHeader(t, response, "Location", "http://cdn.invalid/cdn/final/low/index.m3u8?_HLS_msn=109")
}
