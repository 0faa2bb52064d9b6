# A cached playlist or a restarted encoder

> The bytes tell a cached playlist from a restart. No repeat at any age of the copy that we tried; one extra fetch.

**Problem.** A pull took any playlist that went back by more than two segments for a restart. Behind a cache that returned a copy
three segments old, it published media twice, with a discontinuity. Other file names or dates prove a restart. ffmpeg's defaults give
neither: it writes `0.ts` again.

## Options

| Option | Outcome |
|---|---|
| A larger allowance than two | After a real restart, the stream freezes for as many segments as the allowance |
| Time: a restarted encoder cannot list more media than it had time to encode | Needs no fetch. But a copy that arrives during an encoder outage passes it, and an encoder's initial burst fails it |
| Length: a restarted playlist is shorter | Wrong for playlists that only grow |
| **Fetch the playlist's newest segment again, and compare it with the one that was relayed** | Chosen. It costs one fetch per old copy, and 8 bytes for each of 1,024 segments |

Only the last was built. Two cases have no bytes to compare, or misleading ones:

- An encoder with a constant input, such as a test pattern, repeats its bytes after a restart. A playlist with one or two entries is
  therefore a restart. A copy from the first two segments of the origin's life is misread that way.
- A segment from before the pull began, or one that was fetched as parts, has no checksum. Such a copy is ignored if it is at most 30 segments old. If it was a restart,
  the first segment with a checksum shows that, and streams with parts have dates.

K8 later replaced both rules: such a playlist is a restart once it advances.

The test alternates current windows with copies 3 and 6 segments old, and then repeats that with changed bytes.

## Names with a colon

`cam-2027-01-09T20:45:00.ts` is a valid URI with the scheme `cam-2027-01-09t20`. `12:00:00.ts` had worked only because a scheme cannot start with a digit.
A URI without a host cannot locate media, so it is now a file name. Keys keep `skd:`, `data:` and other opaque URIs, unless they end like an uploaded file.
