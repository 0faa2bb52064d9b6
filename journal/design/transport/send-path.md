# How a segment reaches a socket

> Splice from kernel pages. About 108 µs instead of 186. Its TLS path is **superseded** by cipher.

**Problem.** Every second an edge sends the same few bodies (462 kB on average) to every viewer. On `net/http` that cost 313 µs per
viewer-second, no better than Varnish. Whatever replaces the copy must never let a slow reader see reused memory.

## Plain HTTP

A throwaway C program sent one 462,500-byte body to 1,300 loopback sockets from one core, with CUBIC and no HTTP (AMD EPYC, Linux 7.3).

| Path | µs per send, each run |
|---|---|
| `write` | 142, 124 |
| `sendfile` from a memfd | 180 |
| `sendfile` from a memfd collapsed to a huge page | 154, 170 |
| `vmsplice` and `splice` from memory advised to be a huge page | 148 |
| `tee` and `splice` from a pipe filled from that memory through a Unix socket | 135, 153 |
| **`tee` and `splice` from a pipe filled by `write` to a Unix socket** | **87, 84** |

The plan was the huge-page memfd. It was no better than `write` here. As we read it, these paths handle one pipe buffer and several
reference counts per 4 KiB, however large the page. A Unix socket stores a 32 KiB write as one fragment, and splicing from it keeps
the fragment whole, so a segment is 15 buffers instead of 113. We expected the huge-page variant of that trick to be the best. It
was not, and we did not find out why.

The winner is also the safest. The pages belong to the kernel, are never mapped, and are freed when the last packet releases them.
`vmsplice` from the Go heap would be wrong: on loopback the receiver holds the pages even after it has acknowledged them, so the
sender can never know when the collector may reuse them. `MSG_ZEROCOPY` was not tried, since loopback copies for it anyway.

In the edge (`bench compare --scenarios plain` at 2293263, µs per viewer-second, three rounds):

| Variant | Runs |
|---|---|
| Zero-copy | 131 (the host was busy), 105, 108 |
| Always copy (`hotUseCount` raised) | 191, 186, 183 |
| Zero-copy, `max_unsent_bytes: 1MB` instead of 128 KiB | 108, 88, 105; later 96, 82, 108 against 93, 98, 98 |

The larger socket limit is within the noise and allows eight times the memory, so the default stays.

A loaded body is only an accelerator. A response keeps its offset in the Go slice and can continue by copying at any byte, so expiry,
a full budget and a lack of descriptors need no special state. Each loop loads its own copy on the third use, which needs no lock.

**Roofline.** The bare sender needs 85 µs for the segment alone, and the edge about 105 with the playlist, admission and upstream.
75% of its profile is in system calls, mostly TCP on both ends of eight packets, and waking the reader. The header's own `sendto`
is about 2%; merging it would need a stale `Date` or a second copy, so it stays.

## TLS and HTTP/2

Go's AES-128-GCM ran at 2.8 GB/s here, or 167 µs per viewer-second. With `write` the floor is about 300 µs; the edge needs 418.
In its profile AES-GCM is 43%, and copies in user space 7% (9% with HTTP/2).

| Option | Result |
|---|---|
| `crypto/tls` on the loop, over a `net.Conn` that collects records | Chosen. 692 to 418 µs against `baseline` |
| 1, 4 or 16 records per system call | 505, 356, 370; 443, 342, 405; 419, 370, 356. With BBR: 434, 461; 392, 397; 361, 400 |
| Own record layer with exported keys | Would save two copies, at most 7%. Refused: nonces and key updates are cryptography |
| Kernel TLS | The test kernel does not have it |
| Own HTTP/2 server on x/net's frame parser | Chosen. 1,105 to 441 µs against `baseline`; 5% more than HTTP/1.1 |

We expected batching to matter more. It gains about 10% with BBR and is within the noise without. Four records stay. A socket that
recently blocked gets one record per call, so a slow viewer holds 16 KiB of ciphertext in the process instead of 64.

The remaining headroom is the cipher: Go 1.26 does not use the processor's VAES instructions.
