# Which encoder process a stored file belongs to

> A stored section or key serves only an encoder that ran when it was current. No wrong file in 2,000 generated cases.

## Problem

An encoder sends its initialization section and keys once, under the names of the previous process. The publisher persisted them and
used them after a restart without a check. The promise check found the result in seeds 3759988942 and 2367971925: a publisher returned
with an old disk and sealed the segments of the encoder's fifth or sixth run with the section of its first. Every digest was valid, and
no player could have decoded them if the settings had changed.

An intact disk has the same defect if the encoder restarts while the publisher is down.

## Options

| Option | Verdict |
|---|---|
| Never restore the files | Safe, but every publisher restart would need an encoder restart. |
| Prefer the files in the grant's heads | Not enough. A standby's heads are from another encoder, and after a missed restart the heads are as stale as the disk. |
| Check the section against the segment | Segments are opaque, and two H.264 sections that differ in their parameter sets both parse. |
| Check a key by the padding of the last AES block | Accepts 1 wrong segment in 256, and does not cover SAMPLE-AES. |
| Persist the encoder's last number, and require continuity | ffmpeg's numbers stand still during an outage, and an old disk has an old number. |
| Compare the encoder's start with the time at which the file was current | Chosen, together with the heads. |

The first playlist gives the age of the encoder process: its first number times the median duration, plus the listed durations. If the
process is older than the snapshot's `observed_at`, the publisher was listening when it started, so the stored files are its own. The
margin is the whole age of the process, so a pause or a clock step matters only in its first seconds. The price is one small snapshot
write per stream every 2 s, off the segments' path.

The publisher's own heads are a second, newer snapshot. Each resource in a record now has its upload path, because a head's key
cannot otherwise be told from a newer key that was missed.

A section that fails the comparison is discarded, although it is often identical to the missed one. Publishing it would keep a standby
from taking over in the case where it is not. Keys are kept if the publisher saw the encoder's first playlist, since ffmpeg does not
upload a key from `-hls_key_info_file` and an operator pushes it once.

## What the tests found

| Test | Defect |
|---|---|
| An empty disk, then an encoder restart | Segments that waited for a section got that of the next process. This was the documented remedy. A late file now applies only after another playlist of the same run. |
| The same, with the restart 100 ms after the last segment | The first fix measured lateness per segment, so the last one still got the wrong section. It is measured from the oldest that waits. |
| Epoch numbering and two publisher restarts | The first process discarded the section, and the second adopted it again from the old heads. Only heads newer than the snapshot count. |
| A flipped bit in the snapshot | Base64 stays valid, so a damaged section was served. The snapshot and `state.json` now have a SHA-256. In the latter, one digit of a floor could have made an origin delete its window. |
| Epochs with a process ID in the fixture | The fixture reused one publisher string across restarts, and the product does not. A restarted publisher took its own records for another's, and never published a withheld `EXT-X-ENDLIST`. |

A property test restores any earlier snapshot, restarts the encoder with and without a listening publisher, and checks both directions:
no segment has another process's file, and a current snapshot is never discarded. It failed on its first case before the change and passes 2,000 after.
