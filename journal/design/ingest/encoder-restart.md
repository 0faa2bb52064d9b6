# Telling an encoder restart from a late upload

> A listed body that arrives again means a restart. 8,000 generated cases pass; one case is undetectable.

## Problem

ffmpeg restarts at number 0 with the same file names, writes no discontinuity, and by default no program
date-time. It also does not wait for responses, so a playlist often completes before its segment, and a paused
publisher receives whole rounds out of order. The playlist `[0]` after `[0 1 2]` is therefore either a restart or
a delayed upload, with identical text. Taking a delayed upload for a restart repeats media. The opposite mistake
freezes the stream, or pairs a body of one process with an entry of the other.

## Options

| Signal | Verdict |
|---|---|
| The sequence number falls | Wrong for every reordered playlist. With epoch numbering, a restart does not lower it at all. |
| A new multivariant playlist or initialization section | Optional, resent periodically by some settings, and identical for identical settings. |
| Program date-time | Decisive but optional. Used when present. |
| Wait and see | Every segment would pay the wait, out of a 50 ms budget. |
| A listed body arrives again | Chosen. Only a restart uploads both the playlist and the body again. |

A listing that does not continue the run is kept as a candidate for 5 s and becomes a restart when one of its
bodies is present. Bytes are compared by checksum, but equal bytes do not rule out a restart: ffmpeg's test source
produces the same bytes in every run.

Timing covers the rest. A live encoder sends a body and its entry within milliseconds of each other, and a new
process needs at least one segment duration to produce anything. So a body that is three quarters of a duration
early or late waits 200 ms for the upload that would contradict it, and so does the first body after a restart.
Regular uploads wait for nothing. An encoder that is always early or late stops paying after three segments.

## What the tests found

The first version passed all its scenario tests of restarts, which cover 4 run lengths, 5 starting numbers and 4 options.
A property test on virtual time then combined lost uploads, encoder restarts and publisher restarts. Each entry's
title holds its body, so a wrong pair is visible. Every one of these was a real defect:

| Found after | Defect | Fix |
|---|---|---|
| 1 case | After a publisher restart, the first listing has entries whose bodies went to the old process. A restarted encoder's bodies were paired with them. | A late body for a known entry counts as a repeated upload, [unless its playlist may be a delayed one](../players/starved-writer.md#delayed-uploads). |
| 2 cases | A listing below the run's history, arriving before its body, was merged as stale. The restart was never detected, and the stream froze. The black-box promise check found the same freeze. | Such a listing is only a candidate. |
| 41 cases | A segment stuck behind a hole shared a period with another rendition's first segment after the restart. | It is dropped. |
| 42 cases | Publisher restart, then an unlisted body, then an encoder restart: the body was paired with the new entry of that name. | A body well older than the run's first is never used. |
| 235 cases | Epoch numbering reused the number of a lost body. Merging the one-entry candidate erased the evidence that the playlist had shrunk. | Only an advancing listing updates the length. |

The final version passes 8,000 cases. The end-to-end test found one more: the wait for a restarted encoder to
replace an initialization section ran from the restart, so one that was first used 14 segments later could be
the old process's. It now runs from each file's first use.

## What cannot be detected

A process that lists exactly one segment, followed by one that starts at the next number, sends the uploads of a
single healthy encoder. K8 later told them apart by the next playlist.

## Wrong guess: TLS session tickets

ffmpeg closes without reading, so an unread session ticket should turn the close into a TCP reset and cut the
upload short. Tickets were disabled for that reason. With ffmpeg 5.1 and 9.0, Bearer and Basic, with and without
persistent connections, 6 Mbps over a veth pair limited to 200 Mbit/s, all 240 uploads arrived with tickets and
without. The setting was removed. Added delay was not tested.
