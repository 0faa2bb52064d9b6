# The roofline of an edge

> No io_uring, zero-copy sending, larger bursts or HTTP/3. A program that only sends costs the same as an edge; 1.3 to 1.9 times nginx, by the path, against a target of 2.5.

**Problem.** The target is 2.5 times nginx's viewers per core, and an edge had 1.8. Most of its profile is the kernel. Before tuning further, we wanted the cost of
sending the same encrypted bytes over the same lines, and nothing else.

`bench/roofline` is that program: one pinned thread per core, HTTP/1.1, the edge's cipher and shaper, and no sessions, timeouts, priorities, measurements or disk. It is Go
and shares the edge's record writer, so it bounds what *this design* costs. It is no proof about all programs.

```sh
sudo go run ./bench compare --scenarios household --peers nginx-new-short --roofline shaper,full,ring,zerocopy,splice,kernel,cubic
```

## Results

1,300 viewers on 2 cores of an idle Zen 3 virtual machine, 7 s each, with the three columns side by side. Cells are the median cost of three runs in µs per
viewer-second, its range, and the median p99 in ms. The first four rows alternated in one command. The others alternated with segrelay in a second, where it cost 561, 872 and 792.

| Server | Household lines | `--acknowledge-pairs` | `--link-rate 10 --link-queue 1ms` | Runs of 9 with stalls or late viewers |
|---|---|---|---|---|
| segrelay | 550 (522–567); 428 | 889 (878–915); 680 | 792 (785–801); 569 | 0 |
| nginx 1.31 | 1,066 (1,017–1,071); 1,172 | 1,374 (1,259–1,493); 2,687 | 1,042 (950–1,082); 1,188 | 9 |
| `shaper`: the roofline | 557 (551–560); 541 | 964 (879–970); 1,073 | 825 (818–832); 729 | 7 |
| `full`: 64 KiB bursts for every line | 530 (509–582); 533 | 890 (839–904); 717 | 821 (810–823); 836 | 8 |
| `ring`: io_uring, up to 16 sends a call | 548 (522–556); 528 | 920 (869–953); 1,262 | 828 (812–832); 782 | 8 |
| `zerocopy`: that from registered buffers | 663 (635–666); 594 | 1,010 (926–1,028); 1,966 | 824 (808–843); 725 | At least 2 |
| `kernel`: a full socket, paced by BBR | 545 (532–550); 524 | 883 (832–912); 729 | 811 (796–811); 827 | 5 |
| `cubic`: a full socket, with CUBIC | 568 (567–583); 1,008 | 958 (948–974); 1,655 | 815 (809–824); 1,802 | 9 |

The emulator was late in seven runs of `zerocopy` and two of segrelay, which hides any stall in those runs.

**segrelay is at this roofline.** We had expected the bare program to be a fifth cheaper. No variant gains more than 4% on segrelay, which is within the noise, and each stalls viewers.
None was moved into the edge.

- **The ratio to nginx depends on the emulator:** 1.9 on household lines, 1.5 with an acknowledgement for every second packet, and 1.3 behind a shallow shared queue. The target is missed in all three.
  The last column charges the rate limiter to the edge's cores, and segrelay lost 0.3% of its packets there against nginx's 0.9%.
- **io_uring** saves the entry into the kernel, which is little of a 64 KiB send.
- **Zero-copy sending** loses 19% here. The emulator's TUN device copies the bytes anyway, and we suppose that a buffer which is held until its acknowledgement leaves the cache. Only a
  physical network card can judge it. Clearing of pages is not among the largest entries of the profile on this processor.
- **Larger bursts** have little room: most are already near the 64 KiB that the device takes.
- **Parts** of 200 ms, with 1,000 viewers: segrelay 781 to 909 in six runs, the roofline 832 to 913, `ring` 844 to 999 and nginx 1,401 to 1,495. This is no valid roofline. Over HTTP/1.1
  the viewers stalled about 570 times in each run, at a p99 above 2 s.

## Where the rest is

Three profiles of segrelay on that machine, as shares of busy time:

| Work | Share |
|---|---|
| The kernel in all | 51–52% |
| Of that, `handle_softirqs` itself, where the timer's samples collect after an interrupt | 12–15% |
| Of that, the copy into the socket | 6–8% |
| AES-GCM, without VAES | 22–28% |

2.5 times nginx is 426 µs, which is 124 less. [A cipher with 256-bit VAES](cipher.md#libgcrypt) gains about half of that on this processor.

## Reused pages, and UDP

On a Xeon with AVX-512 the cipher is 6% of the cost, and allocating and clearing the sockets' pages is 22%. `splice` avoids that and the copy: it encrypts into its own
pages, and lends them to the socket with `vmsplice`. Unlike `zerocopy`, the emulator does not copy them on the edge's cores.

Commit f12ab4a adds two senders over UDP with segmentation offload, and that offload to the emulator. Both carry HTTP/1.1 in place of HTTP/3's framing, and the same viewers verify every byte.

- `quic` is one stream of quic-go 0.67.
- `udp` bounds any QUIC from below. It encrypts each packet with Go's AES-GCM, reads the acknowledgements with `recvmmsg` and repairs losses. It has no handshake, header protection or flow control,
  and is told each line's rate instead of measuring it.

The method is that of the first table, on another Zen 3 machine:

| Server | Household lines | `--acknowledge-pairs` | `--link-rate 10 --link-queue 1ms` | Runs of 9 with stalls or late viewers |
|---|---|---|---|---|
| segrelay | 570 (512–613); 432 | 888 (816–987); 667 | 792 (783–798); 577 | 0 |
| nginx | 1,014 (982–1,060); 1,081 | 1,283 (1,234–1,363); 2,113 | 1,039 (1,022–1,067); 1,163 | 9 |
| `shaper` | 551 (535–606); 544 | 875 (868–994); 1,081 | 830 (828–835); 712 | 8 |
| `splice` | 523 (491–551); 524 | 920 (852–935); 1,343 | 829 (822–830); 815 | 7 |
| `udp` | 517 (513–519); 516 | 974 (962–993); 790 | 822 (821–825); 704 | 3 |
| segrelay, 300 viewers | 666 (628–681); 397 | 1,018 (991–1,032); 405 | 852 (832–884); 403 | 0 |
| `quic`, 300 viewers | 4,097 (4,002–4,262); 1,515 | 4,238 (4,202–4,356); 2,916 | 4,220 (4,195–4,393); 2,211 | 7 |

**HTTP/3 cannot reach the target.** Its lower bound is 6% cheaper than the TCP roofline with one acknowledgement per burst, and 11% dearer with one for every second packet, which is QUIC's default.
quic-go costs six times as much as segrelay. Its viewers acknowledge by quic-go's own rule in all three columns.

`splice` gains 5% on `shaper` in one column and nothing in the others. On one shared Xeon core with 500 viewers it cost 493, 405, 555 and 495 against 695, 465, 658 and 618, with a late emulator or stalls in some runs.
It stays out of the edge because it is unsafe: a receiver on the same machine still holds the pages after it has acknowledged them. `MSG_ZEROCOPY` is the safe form, and these figures suggest
what it would gain on a physical card: 5 to 20%.

In the last column every bare sender costs about the same. 4.8 Gbit/s occupy the link for 48% of the time, and two cores that are busy for that long cost 740 µs. We take that column to measure mostly the rate limiter.

## Batched and polled acknowledgements

Commit 477efbe changes how the emulator hands packets to the edge's kernel, for nginx too. By default it does so every millisecond, through receive packet steering.
The runs alternated with those above. Cells are segrelay's cost, and nginx's median.

| Delivery | Household lines | `--acknowledge-pairs` | Shallow queue |
|---|---|---|---|
| The default | 570 (512–613); 1,014 | 888 (816–987); 1,283 | 792 (783–798); 1,039 |
| Every 4 ms, like deferred interrupts | 533 (528–581); 969 | 822 (807–910); 1,271 | 782 (772–786); 991 |
| Polled with GRO by NAPI threads on the edge's cores | 601 (565–634); 985 | 948 (935–1,033); 1,354 | 787 (780–796); 1,038 |
| Processed on other cores and not counted, which bounds any gain | 454 (451–508); 919 | 468 (461–514); 892 | 747 (724–771); 957 |

**Even free acknowledgements give only 2.0 times nginx.** Deferring gains 6 to 7%, within the ranges, and is a setting of the network card. Polling threads lose as much.
Busy polling from the loop was not run: a TUN device has no queue that a socket can poll.

## Parts

A profile of 500 viewers of 200 ms parts on one Xeon core, as shares of the process: `sendto` 30%, the handler 15%, the cipher 12%, reading and decrypting requests 8%,
their headers 6%, prefetching 3% and garbage collection 3%. Interrupts add to that. No function of the handler has 1% by itself.

**A playlist and its part already leave in one write.** We had listed that as untried. A trace of the system calls has 11.0 writes and 5.0 reads per viewer-second, and only 0.1 of those writes is below 8 KiB.
Bursts of 64 KiB need at least 10.5. The one change is that a part's name no longer allocates a parse error, which was 0.7% of the profile and too little to time.

## Does each earlier optimization still gain?

Whole runs differ by more than these gains. So one process changed its variant every second, and summed the loops' busy time by variant. Each figure is one run's ratio to the unchanged edge.
Zen 3 ran 25 s with the audiences above, and the shared Xeon 50 s with 500 viewers on one core.

| Removed | Zen 3, segments | Zen 3, parts | Xeon, segments | Xeon, parts | Decision |
|---|---|---|---|---|---|
| The prefetch of a connection's state | 1.11, 1.06, 1.04 | 1.06, 1.01, 1.01 | 1.23, 1.09, 1.04 | 1.12, 1.11, 1.13 | Kept |
| The prefetch of the body | 1.06, 0.97, 0.99 | 0.99, 0.97, 0.95 | 1.16, 0.98, 0.99 | 1.01, 1.00, 1.00 | **Removed** (2f5b657) |

With paired acknowledgements the first row was 1.02, 0.94 and 0.92, and the second 1.01, 0.86 and 0.90, so neither prefetch shows a gain there.
Whole runs without the body's prefetch cost 613, 629 and 554, and with it 625, 619 and 549. [Its earlier 6%](cache-misses.md#steps) was on a Zen 5, which was not available again.

The own HPACK decoder is kept, narrowly. With that of `x/net` (5ef5a6a), header decoding rose from 1.1–1.5% to 2.3–2.9% of three profiles, and with parts from 2.1–3.6% to 5.7–6.6%.
Six pairs of whole runs with parts agree with those 3%, though two favour `x/net`: 826, 747, 768, 763, 795 and 805, against 800, 796, 822, 760, 815 and 843.

## Against older commits

68a1907 with default settings, three alternating runs each. The hypervisor disturbed the first round with 1,300 viewers, and the emulator was late in five of its runs.

| Workload | Server | Household lines | `--acknowledge-pairs` | Shallow queue |
|---|---|---|---|---|
| 1,300 viewers | Now | 646, 523, 538 | 1,032, 857, 888 | 782, 773, 786 |
| | With the tag `gcrypt` | 531, 477, 489 | 983, 823, 836 | 787, 773, 782 |
| | c15e4e7 | 646, 531, 551 | 1,084, 892, 900 | 783, 782, 787 |
| | nginx | 1,004, 938, 997 | 1,390, 1,264, 1,312 | 1,129, 951, 963 |
| 1,000 viewers of parts | Now | 818, 784, 777 | 1,177, 1,115, 1,067 | 1,003, 979, 955 |
| | c15e4e7 | 781, 765, 752 | 1,135, 1,046, 1,027 | 989, 936, 889 |
| | nginx | 1,621, 1,515, 1,635 | 1,924, 1,837, 1,815 | 1,668, 1,597, 1,605 |
| 500 viewers | Now | 625, 622, 585 | 862, 936, 925 | 822, 837, 836 |
| | 603f168, with refusals in each run | 1,479, 1,655, 1,583 | 1,964, 1,867, 1,718 | 1,316, 1,450, 1,711 |

The default build costs the same as c15e4e7. With parts, c15e4e7 is 1 to 7% cheaper, but in seven of its nine runs it delivered only 70 to 98% of the parts, without a refusal. We take the rest for viewers whom
admission gave whole segments. One of the nine runs of the present code delivered 93%, and one of six longer runs 90%. That was not traced. The ratio to nginx with parts rose from 1.8 to 2.1 because nginx cost more on this machine, not because the edge cost less.
