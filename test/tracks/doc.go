// Package tracks tests that the tracks of an RTMP, SRT or fMP4 connection are independent. It passes real encoded media
// through the adapters and the packager on a virtual clock, and lets ffmpeg decode the result.
package tracks
