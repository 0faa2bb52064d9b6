# Playlists are rendered from self-contained records

> Render from self-contained records. A cold node renders the same bytes.

## Problem

A playlist is stateful: `EXT-X-MAP`, `EXT-X-KEY`, the discontinuity sequence and date ranges apply to later
segments, after the segment that introduced them has left the window. A node that starts cold has only the newest
records and must render the same bytes as one that saw everything.

## Options

| Option | Verdict |
|---|---|
| An existing M3U8 library | The two candidates drop unknown tags, and one applies the last `EXT-X-MAP` to every segment. |
| Store each segment's original lines | Small, but the first segment of a window or of a delta then lacks its state. |
| Store the state in effect in every record, and render the differences | Chosen. Each record repeats its initialization section, about 1 kB against 100 to 750 kB of media. |

## Details that were not obvious

- **Keys and the map.** An AES-128 key in effect at `EXT-X-MAP` encrypts the initialization section. Writing keys
  first would make clients decrypt a clear section, and writing them last would break an encrypted one. Records
  therefore store the section's keys apart from the segment's. A property test reads every window and delta back
  and compares each entry with its record.
- **Removing one key format** needs `METHOD=NONE`, because a key replaces only the key of its own format.
- **Date ranges** outlive their segment, and encoders often put new ones above segments that are already
  published. The publisher attaches each to the next record, and lists it as open in every later record to which
  it applies. The renderer prints the first record's open ranges.
- **The first segment keeps its `EXT-X-DISCONTINUITY`,** with the header's sequence one lower. Dropping the tag
  early is valid, but would change a listed entry.
- **Version 3 is not enough for 1.002667 s** under a target duration of 1: the rounding rule dates from version 6.
- **Small deltas froze video.js.** It compares the segment count before it expands `EXT-X-SKIP`, so a viewer with
  six segments ignored a delta that listed six, until the window slid 24 s later. Deltas now skip at least four.
