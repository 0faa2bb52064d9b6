// Package players tests real HLS players against a cluster of node processes:
// hls.js, Shaka Player, video.js and the native player in Chromium, the bundled
// watch page, ffmpeg and GStreamer.
//
// The tests need chromium, ffmpeg, gst-launch-1.0 and haproxy on PATH, and
// `npm ci --prefix test/players`. The player settings and the HAProxy
// configuration are read from docs/players.md, so the documentation is what is
// tested. SEGRELAY_LONG=1 adds the full matrix. SEGRELAY_PLAYER_ARTIFACTS names a
// directory that receives screenshots and each player's request log.
package players
