# RTMP, SRT and streamed fMP4

> Libraries for the transports, own readers for the containers. A part reaches an edge after 47 ms by RTMP and 74 ms by SRT.

**Problem.** ffmpeg's HLS muxer sends a segment when it is complete, so no part could be earlier than its segment. OBS needed a
second ffmpeg process as a gateway, which authenticated nobody.

## Libraries or own readers

| Layer | Choice | Why not the library's |
|---|---|---|
| SRT transport, RTMP handshake and responses, SPS and AAC parsing, MP4 writing | gosrt, gortmplib, mediacommon | |
| RTMP chunks, AMF0, FLV | Own | gortmplib 1.0.1 decodes AMF0 inside its message reader without a depth limit, and Go cannot recover from a stack overflow. The version with a limit needs a mediacommon that is unavailable. It also lets an unauthorized client hold 62 messages of 10 MiB, and holds back 2 s to find tracks. A filter in front would have had to parse the chunks and AMF0 anyway. |
| MPEG-TS | Own | A video PES ends only at the next one's header. That header also gives the frame's duration, which mediacommon's reader does not pass on, so the packager would wait a second frame. |
| MP4 reading | Own | mediacommon ignores `trex` defaults and absolute data offsets, which ffmpeg writes unless told otherwise. |

These reasons come from reading the libraries; the alternatives were not built.

## Delay

Raw 320×180 frames were written to ffmpeg 5.1 at 30 a second (x264 `zerolatency`, 1 Mbit/s, AAC). The delay runs from writing a part's last frame until a
blocking reload at the edge returned the part, through four tiers on loopback. Three runs of 12 s, all rows side by side on 8 cores.

| Input | Median, ms | Worst, ms |
|---|---|---|
| RTMP | 46–48 | 59 |
| RTMP with `-tcp_nodelay 1` | 47–48 | 56 |
| fMP4, fragments of 100 or 200 ms | 46–48 | 63 |
| SRT at 20 ms, `-pes_payload_size 0 -flush_packets 1` | 74 | 92 |
| SRT at 20 ms, ffmpeg's muxer defaults | 171–178 | 280 |
| RTMP, pulled from the edge and sent through the tiers again | 52–55 | 94 |

33 ms of each is the last frame's own duration. With the muxer's defaults, parts wait for batches of audio.

## SRT latency: a wrong guess

A connection uses the greater of both sides' latencies, so the listener first offered 20 ms to everyone, on the assumption that callers ask for 120 ms.
The measurement showed 74 ms with and without the caller's option: libsrt asks its peer for 0. With 2% loss and no added round trip, one of three runs lost
packets for good. Only callers on loopback now get 20 ms. At 120 ms the median was 172–173 ms, but one of three connections still lost its
first keyframe interval; the cause is unknown.

gosrt discards its receive buffer when the caller closes. The listener therefore delays the close until the buffer is read (`srt/shutdown.go`).

## A second connection to one address

Replacing the first at once lets a stray or malformed connection end a broadcast, and two reconnecting encoders would replace each other for ever.
Refusing the second locks out an encoder whose old connection is half open. A new connection therefore changes nothing until it has supplied a valid
segment. It then wins if the first stays silent, and loses at the first's next frame.
