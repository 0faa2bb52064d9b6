# Saved status comes from inventories, and fsync is off the delivery path

> Relay before the fsync; derive "saved" from inventories. A slow or full disk is off the delivery path.

## Problem

Two requirements conflict. A segment is saved when two origins have fsynced it, and the publisher must say so
truthfully. And a full or slow disk on one origin must not delay the show. Half of the shields are that origin's
children, and to them a parent that waits for its disk looks healthy.

## Options

| Option | Verdict |
|---|---|
| Fsync, then insert into the cache, then acknowledge | The first design. Not built: a disk that takes 10 s per fsync delays the children until their lag timeout (0.7 s), and the upload queue stalls behind each acknowledgement. |
| Insert at once, acknowledge after the fsync | Not built. Delivery is safe, but the queue either stalls or needs out-of-order uploads. An acknowledgement is also a statement about the past: it stays true in the publisher after the disk is gone. Uploading the window again when the origin's incarnation changes repairs that, but sends 90 MB that the origin has usually just copied from its peer. |
| Insert and answer at once; report durability in an inventory | Chosen. |

The publisher long-polls each origin's inventory (MSN, epoch, file name, durable). Both the upload queue and
`saved_msn` are functions of the spool and the inventories, so there is no retry state to get wrong. The same
mechanism covers a lost disk, an origin that copied from its peer, and the part of the window that an earlier
writer published and this one never had.

The price is that a segment can be listed and then lost in a power cut. It was never reported as saved, the spool
has it, and recovery copies it back from any shield that fetched it.

## Numbers

Worst delivery delay of ten viewers on the affected origin, in four runs at a twentieth of the reference bitrate.
The machine's load average was 30 to 70 on 32 cores, so the figures show only that the disk is off the path.

| Fault | Worst delay of each run (ms) |
|---|---|
| Every fsync of the origin takes 10 s or more (strace injection) | 152, 144, 285, 191 |
| Every write of the origin fails | 134, 47, 121, 53 |
| Every write of the publisher fails | 91, 89, 177, 38 |

One run at the full bitrates with 200 viewers, at a load average of 130, gave 547, 110 and 95 ms.

`BenchmarkPublishRound` on an idle 8-core virtual machine, medians of three runs: spooled after 5.5, 6.8 and 7.0 ms,
listed on both origins after 8.0, 9.3 and 9.6 ms, reported as saved after 33.5, 34.6 and 34.3 ms. 25 ms of the last
figure is the delay that merges inventory updates. The spool's fsync is the larger part of the delivery path. Uploading in parallel
with it would save that time, but after a power cut the publisher could then lack a segment that an unreachable
origin has listed, and reuse its MSN. That was not worth 7 ms.

## Details that were not obvious

- A file that is loaded at the start is not durable. The previous process may have died between `write` and
  `fsync`, and the page cache makes the file look fine. The store fsyncs every loaded file before it counts.
- After a failed fsync the file is deleted and written again, because the kernel may have dropped the dirty pages.
- Files need no temporary name. The frame's digest exposes a torn file, which saves a rename per segment.
- The format's version is a directory name. A version file would turn a damaged disk into a refusal to start,
  and could not be written on a full one.
- The spool waits for its fsync before uploading, but only until the disk has been busy for 200 ms. A timeout per
  segment would have added 200 ms to every segment for as long as the disk is slow.
- While an origin is unreachable its last inventory is not used. Otherwise a segment that was durable there
  before a disk loss, and on the other origin afterwards, would count as being on two.
- A backlog was first written 16 files at a time. A power cut during such a batch can keep a segment and lose the one
  before it. The restarted origin would then list and announce only what follows the hole, and the saved window
  before it could not be fetched through a relay. A batch then had one new file per rendition, which was [too slow](#a-backlog-caught-up-too-slowly).
- With a hung disk, the list of files to delete grew without bound although none had been written. Only files
  whose write has begun are queued for deletion now.

## Ready was reported too early

The black-box promise check lost a whole saved window. An origin restarted with an old disk, copied the window from
its peer and reported ready. The peer was destroyed at that signal, and the origin was killed 230 ms later, when the
copies were still only in memory. The test with real processes had missed it, because it also waited for
`segrelay_origin_unsaved_segments` to reach 0, and the simulation excuses any origin that has lost a disk.

Serving and readiness are separate now. Delaying both would put the disk back on the delivery path. The origin serves
as soon as it has the segments, and `/readyz` waits for their fsync ([recovery](recovery.md) has the later changes). The test now kills the origin the
moment it is ready. Before the fix that left 38 to 80 of 120 saved segments on an empty or damaged disk.

## A backlog caught up too slowly

In seed 132 of the promise check, `saved_msn` needed 11 s to catch up with nine segments after a partition healed. Uploads were
not the cause: the origin was reachable again at 209.7 s. From then on `saved_msn` rose one MSN at a time, 20 times in 10.9 s. That
is one round of fsyncs (the files, then the directory) every 0.55 s on a disk shared with other runs, with one new file per rendition
in each round. The stream added one per second, so the backlog shrank by 0.8 per second. At 1 s per round it would never have shrunk.

| Option | Verdict |
|---|---|
| Write the whole backlog under its final names | The original design. A power cut can leave a hole. |
| One file per rendition with several fsyncs in flight | The same hole. |
| A log file per rendition | One fsync and a natural order, but a new format with compaction. |
| Temporary names, parallel fsyncs, then renames in MSN order | Chosen, with up to eight files per rendition. The first file keeps its final name, so the steady state has no rename. |

[The log](append-only-log.md) has since replaced these files. With them, a backlog of 16 took 2 rounds instead of 16. The order of the renames survives a power
cut on a journaling file system; POSIX does not promise it, and it was not tested with a real cut.

## A real power cut

Two origins ran on separate 8-core virtual machines whose disks drop unsynced writes, at the reference bitrates.
After 41 s both lost power together, 40 ms after a round of uploads. Each was restarted alone, loaded 164 segments
(in 382 and 169 ms), and served all 120 saved segments with the recorded bytes. As a control, a build whose fsync did
nothing loaded 0 segments and failed the check. A cut during a backlog on a slow disk was not run on real machines.

## A wrong test

`TestSavedSegmentsSurviveCrashOfBothOrigins` failed several times in 25 runs on a loaded machine, with 105 or 111
of 120 segments verified and no error. Nothing was lost: the setup killed the origins during the encoder's first
burst, before 30 segments were saved. The setup now waits for a whole saved window. The assertion is unchanged.

The black-box promise check later found `saved_msn` above `published_msn` directly after a takeover: the first counted
the previous writer's records and the second did not. Saved now implies published.
