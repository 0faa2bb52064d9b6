# One append-only log instead of a file per segment

> Append the segments of all streams to one log, fsync it once per batch, and free space by punching holes. The disk's share of an origin's CPU time fell from 18% to 2%.

## Problem

A segment cost a file's creation, its fsync, a share of the directory's, and a deletion. With 250 streams of four renditions on a
saturated machine, an origin made 800 fsyncs a second for 870 segments, and fell behind: its unsaved segments rose from 66 to
3,331 in 14 s. A batch held 64 files, each with a blocked thread. [Independent streams](../tree/independent-streams.md) has the profile.

## Freeing space

Segments do not expire in the order of their writes. One of 1 s lives for 61 s, one of 6 s for 366 s, and an ended stream's for an hour.
One live record would keep a whole file.

| Option | Verdict |
|---|---|
| Tombstones, and copying the live records out of sparse files | Up to twice the space and twice the writes. It needs free space to free space, so a full disk could stay full, which it does not today. Not built. |
| A log per stream or rendition | Files expire whole, but no fsync is shared. Not built. |
| Align records to 4 KiB, and punch a hole for each run of released ones | Chosen. The hole is the tombstone. The space is that of one file per segment, no byte is copied, and a full disk can do it. A file without a live record is deleted. |

The alignment also means that no write touches a block of a saved record, and that a reader finds the next record after damage
by trying each block. The header's checksum covers the file's ID and the offset, so a stale block or an uploaded log is no record.
Where holes are unsupported, the blocks are zeroed, and the space returns with the file.

## No segment without its predecessor

A power cut may keep any subset of one commit's blocks. With one segment per rendition that is harmless. In a backlog it leaves a hole.

| Option | Verdict |
|---|---|
| Stop reading at the first bad record | One flipped bit, or one erased record, would lose the saved records behind it. |
| One segment per rendition in a commit | A backlog of 61 takes 61 fsyncs. [That was too slow before](saved-status.md). |
| A commit record | It must outlive the records that it confirms. |
| A later segment names a minimum file size, which the file reaches only after the first fsync | Chosen. A backlog takes two fsyncs, and the steady state one. Erasing never shrinks a file. Unlike the renames before, it needs no journaling file system. |

## Faults

- A failed write commits the records before it. After a failed fsync, the commit is erased and its file gets no further record.
- A process never appends to an earlier one's file, and opens its own by path for every commit, so an emptied volume is noticed.
- An unreadable block is retried, and never erased.
- **The cost:** a deleted file takes up to 16 MiB of segments with it instead of one. The other origin has them.

A segment file of an earlier release is just another copy of its segment, deleted once the log holds one durably. The migration
therefore has no state. It needs free space for one batch, 8 MiB. `state.json` is unchanged, so a downgrade keeps its epochs.

## Tests

`TestPowerCutKeepsWhatWasSavedAndLeavesNoHole` restarts a second store before every fsync of a random workload, from an image in which
each unsynced directory entry, file size and 512-byte sector is new, old or garbage. One fsync in 30 fails, and each run starts
with a migration. It fails for a device that ignores fsyncs, and it failed at its first seed when the minimum file size was removed.
No real power cut has tested the log.

With `SEGRELAY_PREVIOUS_BINARY`, `TestDirectoriesOfThePreviousReleaseSurviveKillsDuringTheirMigration` kills an origin and a publisher
ever later after their start on directories that cf66230 wrote.

An archive that keeps no bodies in memory needs one more method, to read a record by its location.
