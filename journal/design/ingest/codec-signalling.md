# Codec signalling

> The packager builds the sample entries from the bitstream itself, and a test compares them with ffmpeg's muxer. 20 of 26 real encodes differed before, and none does now.

## Problem

The `hvcC` box of a High tier stream differed from its SPS. Players derive their codec string from that box, so we asked what else is wrong.
`TestBoxesAndAttributesStateWhatTheBitstreamSignals` sends 26 encodes of x264, x265 and ffmpeg's AAC, AC-3 and E-AC-3 through the SRT input, and
compares the track header and every box of the sample entry with what ffmpeg 5.1 writes for the same transport stream.

| Field | Before | Cause |
|---|---|---|
| `hvcC` tier, constraints, temporal layers and nesting, array completeness | Wrong in all 8 H.265 encodes | mediacommon copies the constraint bytes without removing emulation prevention, and leaves out the others |
| `avcC` chroma format and bit depths | Absent above Main profile | Not written |
| `colr`, `mdcv`, `clli` | Absent | Not written |
| `VIDEO-RANGE=HLG` | Absent if an SEI message replaces the transfer characteristics of the SPS | We read only the SPS |
| `RESOLUTION` of monochrome H.264 | The width was not cropped | mediacommon takes a crop unit of 0 |
| `tkhd` width of anamorphic video | The coded width | Only `pasp` had the ratio |
| `mdhd` language | Always `und` | For multiplexed audio no other place states it |
| Sample rate of the AAC entry at 96 kHz | 30,464 | 16-bit overflow |

`CODECS`, `FRAME-RATE`, `pasp`, `dac3` and `dec3` were right.

## Options

- Patch single bytes after mediacommon, as we did for `pasp`: one special case for each field.
- Write the whole section ourselves: it repeats the structure and the audio descriptors, which were right.
- **Chosen:** mediacommon writes the structure, and one function replaces the payload at a path. The format holds everything that the
  parameter sets and SEI messages signal, so the boxes and the playlist's attributes have one source.

HDR metadata lasts until the SPS changes, because some encoders send it only with their first keyframe. Otherwise the second keyframe would start a new section.

## Protocol version

A multivariant playlist with `INSTREAM-ID="SERVICE1"` needs version 7. The renderer now raises the version for what it actually lists, which also repairs a pushed
playlist that declares too little. It never lowers the encoder's.

## Wrong guess

Two frame rates first failed. The encodes were at fault: ffmpeg's `-r` adds no frames in MPEG-TS, and the packager had measured the true rate.

## Not signalled

- HE-AAC in ADTS, which only the audio payload reveals, is declared as AAC-LC at its core rate.
- E-AC-3's `bsmod` and the extension for Dolby Atmos are not read, so `CHANNELS` has no `/JOC`. No encoder for Atmos was available to check a parser against.
- Dolby Vision and HDR10+ stay in the frames, without `SUPPLEMENTAL-CODECS`.
