# Date ranges

> A date range is one object, which a record lists with all of its tags or not at all. Seeded ad breaks with takeovers are whole in every playlist but for one case below, and a late hls.js viewer plays a schedule of 42 interstitials correctly.

## Problem

The sequencer carried each tag separately, until the end that this tag alone implied, and kept the newest 32. Two ordinary inputs failed:

- A break planned for 120 s returned after 4 s. Its `SCTE35-IN` tag left the playlist and its `SCTE35-OUT` tag stayed, so new viewers saw a break in progress.
- Of a pre-roll and 40 scheduled interstitials, the pre-roll and the next eight were dropped without a report.

Reading for the same cause found more:

| Input | Before | Now |
|---|---|---|
| A break without a planned duration | Left with its first segment | Listed until its end, or for an hour |
| A break that overruns its plan | Only the end was listed | The start is listed again with the end |
| A takeover or reconnection during a break | The end got another ID, so the break stayed open | The end joins the break |
| A standby's interstitial, with its own clock | Listed twice, under two IDs | One range if the starts are within 3 s |
| A playlist that starts with a gap | No pre-roll | A gap keeps the previous listing |
| An encoder changes an attribute | Contradicting tags, for which hls.js discards the range | The first value stays, with a report |
| A relative `X-ASSET-URI` | Players asked the edge | A pull resolves it; a push reports it |
| The next broadcast | Inherited the ranges unless its dates were earlier | Starts without any |

## Model

`dateRange` holds the published tags of one ID and the union of their attributes. Its end follows from that union, so a later tag ends the earlier ones too.
Each record lists the ranges that a viewer who starts there needs. A tag that the previous record listed goes to `OpenDateRanges`, and any other to `Tags`.
The record format and the renderer are unchanged, so edges of cf66230 serve the same playlists, and a standby rebuilds the objects from one record.

## The limit

| Option | Result |
|---|---|
| A higher count | Still drops the nearest ranges first, and 8 KiB tags could exceed a record |
| Refuse the playlist | Stops a stream because of its metadata |
| **64 KiB, earliest start first** | About 400 interstitials are listed. Later ones appear as earlier ones end, so a schedule of 1,000 loses none. Only a range that has started and does not fit is reported |

The cost is that each segment's record repeats the schedule, about 7 KB for 40 interstitials. Only a segment's first part carries it.

## What remains

- A tag that first appears after the last segment of a broadcast has no record to travel in ([N491](../../bugs/ingest/n491-date-range-after-last-segment.md)).
- A cancelled future range stays listed ([N492](../../bugs/ingest/n492-cancelled-date-range-stays.md)). Its removal from the encoder's playlist looks the same as a tag that has left the encoder's window.
- If a takeover falls between the planned end of a break and its later `SCTE35-IN` tag, new viewers get only that tag, with the start and the duration ([N490](../../bugs/ingest/n490-overrun-break-loses-its-start.md)). The seeded test found this, and permits exactly this case.
- Only the last 2,048 tags of an encoder's playlist are read.
