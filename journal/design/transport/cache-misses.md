# An edge's cost is cache misses

> Prefetch each connection's state, and touch less of it. 1.9 times nginx's viewers per core instead of 1.4; the target of 2 is missed.

**Problem.** An edge cost 1/1.4 of nginx, against a target of 1/2. Its profile had no hot spot. `FindSendable`, a loop over one stream, took
1 µs per call, and the cipher ran at 3.5 GB/s where `openssl speed` reached 10. Each core streams over 1 GB/s through a 1 MB cache, so every
turn of a connection begins with about fifteen dependent loads from memory.

Machine A is a shared Zen 5 virtual machine, whose speed changes by 30% within seconds. B is an idle Zen 3. Costs are µs per viewer-second
with 1,300 household viewers on 2 cores.

## Method

Whole runs on A cannot show a gain of 5%. Instead, each connection got one of four variants, rotating every second, and the loop summed the
turns' time by variant. The ratios in three intervals of one run then agree within 4%. Other gains below are shares of two profiles, and less certain.

## Steps

| Step | Gain by itself |
|---|---|
| Prefetch the connection, its protocol and its cipher state at the start of a turn | 7% of the turns' time: 607, 548, 564 against 556, 510, 537 |
| Prefetch the next burst of the body | 6% more: 531, 481, 494. It gained nothing on two other processors, and [was removed](roofline.md#does-each-earlier-optimization-still-gain) |
| An own HPACK decoder, which classifies a field once and drops the values that nobody reads | Receiving fell from 44–55 to 27. It adds about 230 lines, and is fuzzed against `x/net`, which still decodes Huffman strings |
| Keys inside the queue's heap | From 14–17 to 11 |
| Read `TCP_INFO` only when the known window is used up, or when a request has just loaded the socket | From 32–39 to 8 |
| Keep a session's audience record in the session, and prefetch both | The handler fell from 22–31 to 10, and with parts from 93 to 50 |
| [Fewer bursts on shallow buffers](bursts.md#small-bodies-and-small-buffers) | From 613 to 483 in one pair of runs, together with the first half of the `TCP_INFO` step |

## What gained nothing

| Attempt | Result |
|---|---|
| Huge pages for the Go heap | The user-space shares did not fall. The host may map the guest in small pages |
| Prefetch one line per page of the body | 562, 507, 532, the same as none |
| Load the body, copy it first, or prefetch record by record | 482, 499 and 475 against 480 |
| Prefetch the next task's state during this one | Within the noise of alternating intervals |
| Serve each connection on the core that receives its acknowledgements | 365 and 390 process µs, against 302 and 322 on the *other* core |
| Send a nearby peer's body in the turn that reads its request | 112–122 against 115–120 |

## Results on B

| Workload | Now | Before | Peers | Runs |
|---|---|---|---|---|
| Household | 476–584 | 629–667 | nginx 887–1,052 | 6; 3 before |
| The same, 500 viewers | 620–694 | fcbe817 848–985; 603f168 1,276, both with the present kernel settings | | 3; 1 |
| 200 ms parts, admission off | 734–820 | | nginx 1,399–1,467 | 3 |
| The same on A, process µs | 524 | 1,263 | nginx 1,160; MediaMTX 1,764; Varnish with HAProxy 2,594 | 1 |
| Loopback, HTTP/2 | 387–461 | 603f168 1,159–1,315 | nginx 820–958; Traffic Server 923–1,061; Varnish 1,614–1,625 | 3 |
| Loopback, plain | 119–121 | 603f168 266–325 | Varnish 248–290; Traffic Server 325–338; nginx 292–421 | 3 |
| The same, against fcbe817 | 130, 125, 114 | 111, 129, 96 | | 3 |
| Plain through all tiers, p99 in ms | 106, 125, 85 | | Varnish 166, 237, 144 | 3 |

The household ratio is 1.8 to 1.9, and the p99 through all tiers is 0.53 to 0.64 of Varnish's against a target of 0.5. **Both are missed.**
Plain HTTP is still dearer than in fcbe817, by 3% on A and 10% on B. The remainder is `TCP_INFO`, the queue and the audience's records.

On A the kernel now has about 65% of the cost: acknowledgements and their interrupts 35%, and `sendto` 21%. A segment needs 8.8 bursts, where the
limit of 64 KiB allows 7.6. On B, [the cipher](cipher.md#processors-without-avx-512) has nearly 40%.
