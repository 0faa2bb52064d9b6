# The roofline of an edge

**Problem.** The target is 2.5 times nginx's viewers per core, and an edge had 1.8. Most of its profile is the kernel. Before tuning further, we wanted the cost of
sending the same encrypted bytes over the same lines, and nothing else.

`bench/roofline` is that program: one pinned thread per core, HTTP/1.1, the edge's cipher and shaper, and no sessions, timeouts, priorities, measurements or disk. It is Go
and shares the edge's record writer, so it bounds what *this design* costs. It is no proof about all programs.

```sh
sudo go run ./bench compare --scenarios household --peers nginx-new-short --roofline shaper,full,ring,zerocopy,kernel,cubic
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
  physical network card can judge it. Clearing of pages is not among the largest entries of this kernel's profile.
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

2.5 times nginx is 426 µs, which is 124 less. The cipher takes about 140, and [OpenSSL has no faster code](cipher.md#processors-without-avx-512) for this processor. With
AVX-512 it took 11%. The next trials should be a cipher with 256-bit VAES, and a physical card, which coalesces the interrupts of acknowledgements.
**Not tried:** polled acknowledgements, one write for a playlist and its part, and HTTP/3.

## Does each earlier optimization still gain?

| Removed | Result | Decision |
|---|---|---|
| The own HPACK decoder (5ef5a6a) | In three profiles each on shared Zen 5 cores, header decoding rose from 1.1–1.5% to 2.3–2.9% of the samples, and with parts from 2.1–3.6% to 5.7–6.6% | Kept |
| Prefetching (03d1ed4), segments, Zen 3 | With it 668, 669, 529, 513, 543, 512. Without it 620, 666, 538, 492, 507, 507 | |
| The same with parts | With it 892, 909, 822, 781, 806, 801. Without it 915, 932, 829, 808, 809, 797 | |
| The same on shared Zen 5 cores, as samples in user space per sample in the kernel | With it 0.50, 0.62, 0.55. Without it 0.58, 0.81, 0.55 | Undecided |

**Prefetching shows no gain on Zen 3:** it costs 3% with segments and saves 2% with parts. The Zen 5 runs were too noisy to confirm or refute
[the earlier 13% of the turns' time](cache-misses.md#steps), so it stays until an idle Zen 5 decides. The body's prefetch should be timed apart from the state's.

## Against older commits

| Workload | Now | Older |
|---|---|---|
| 1,300 viewers | 668, 669, 529, 513, 543, 512 | c15e4e7: 682, 658, 555, 528, 514, 506 |
| 500 viewers | 657, 667, 642 | 603f168: 1,456, 1,610, 1,804, with refusals in each run |
