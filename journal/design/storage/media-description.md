# A typed description of each record's media

> Records carry their broadcast, period and tracks, read once by the publisher. About 0.7 kB for a segment of five parts; nodes of cf66230 relay it unchanged.

## Problem

A record had only HLS text. Rewind needs to know which broadcast it belongs to, DASH each track's times and bytes, and a takeover the timestamp at which each track ends.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who reads the timestamps | Each adapter: five places. Each node: the result would depend on its release, and not be signed | The sequencer, when it seals. It reads box headers only, and no sample |
| The reader | mediacommon's parser, which the packager uses. It allocates for every sample, and fails on a fragment that it cannot decode completely | `mediatime`, on the box cursor that the fMP4 adapter had. Both now share the code for track runs |
| The tracks of a segment of parts | Reading the assembled body. An origin assembles the segment that a publisher signs, so the two releases would have to read alike for ever | Each part carries its own, and `Assemble` adds them up |
| IDs | The epoch's counter, which both sides of a split network may propose | The discontinuity sequence number and a hash of the epoch |
| MPEG-TS | Parsing the PMT, which a byte range may lack | The PES stream ID gives the kind. The last packet's duration is an estimate |

A body that cannot be read has no tracks, and is published as before. A record without a description encodes as it did, so origins of both releases assemble the same bytes from an older publisher's parts.

## Checks

With four tiers of cf66230 below a new publisher and ffmpeg over RTMP, three viewers of parts had no violation, and the origin's file equalled the publisher's. The reader was fuzzed for 140,000 inputs.
