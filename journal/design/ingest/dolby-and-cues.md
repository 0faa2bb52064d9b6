# AC-3, E-AC-3 and SCTE-35

> One audio group for each codec; SCTE-35 as date ranges. Browsers play the AAC beside Dolby audio.

## Problem

A contribution feed with E-AC-3 became a silent broadcast that the status called healthy, and its ad markers were dropped.

## Dolby audio

mediacommon parses the sync frames and writes the `dac3` and `dec3` boxes. The packager adds the grouping of sync frames into samples of six blocks, and the channel map of dependent substreams.
ffmpeg encodes neither dependent substreams nor Atmos, so 7.1 is untested, and Atmos is passed on without being declared.

Carrying the codec could have made things worse. Before, a feed with AAC and AC-3 played everywhere, because the AC-3 was dropped. With both in one audio group, every variant would name
`ac-3` in `CODECS`, and a browser without that decoder would refuse them all. Each codec therefore has its own group and its own copy of the variants.
`TestPlayersWithoutDolbyPlayTheAACBesideIt` checks hls.js, Shaka Player and video.js in Chromium. A feed with only Dolby audio now fails in such a browser, where it showed a silent picture.
An additional variant without audio was rejected, because a capable player might choose it.

AAC Main and layouts that need a program configuration element stay uncarried. The MP4 library writes neither, and inside the video's rendition they would put the picture at risk in browsers.

## SCTE-35

The Go module proxy offered neither Comcast's scte35-go nor gots, and mp4ff, mediacommon and go-astits do not parse the section. The playlist carries the whole section in hexadecimal, so the
parser reads only the time, the event ID, the direction and the duration, in about 200 lines, and is fuzzed. No hardware encoder's cues were available.

A date range needs a date, which only the sequencer knows, so the packager gives it a media time. The `ID` contains the start time, because encoders reuse event IDs and two tags with one `ID` must agree.

Cutting a segment at the splice point was rejected. After a cut 0.4 s into a segment, the next regular keyframe is too close to be a boundary, and the one after it is beyond the
target duration, which gives a segment without a keyframe.
