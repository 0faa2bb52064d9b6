# K26: an edge that its CPU limits admitted too many, and then refused the renditions being played

It showed in load runs. 15,000 joins at once on one core were all admitted in one of three runs. With TLS on a third of a core, hundreds of viewers got 410. One run of
`TestHouseholdOverload` on a third of a core repeated it: 329 were admitted on a capacity of 313, and 139 stepped down.

| Cause | Fix | Test in `internal/session` |
|---|---|---|
| Joins that arrive before the first measurement met no limit | They need [evidence of room](k17-surge-behind-proxy.md) | `TestSimultaneousJoinsDoNotOverfillAnUnmeasuredCPU` |
| Behind a queue of handshakes, admitted joins start seconds later. In one trace the capacity was measured 15% lower once they did | While handshakes wait, they count at the highest rendition | `TestJoinsCountAtTheHighestRenditionWhileHandshakesWait` |
| Refused viewers keep retrying, so they filled the edge to the best moment of a varying CPU | Above half of the capacity, joins and switches use its lowest recent value, and at least 75% of the present one | `TestVaryingCPUIsFilledOnlyToItsLowerSpeed` |

With the first fix, two floods of 15,000 on one core admitted 6,013 and 5,284 within 30 s, without a step-down or stall. With all three, three overloads with TLS on a third of a core
had neither, at 73, 77 and 102% of the capacity measured afterwards. That capacity varied from 313 to 658 viewers on the shared machine, so these runs are weak evidence.

**Cost.** In those floods the admitted viewers' startup p99 was 3.9 to 4.0 s, and more waited for their retry than the CPU required. After a slow period, an edge takes up to three minutes to use all of its room.

## Repeated load cases

The cases that had shown the bug ran again on 4 cores of a shared machine. **None had a step-down, a timeout, or a stall outside the encoder's outage.**

| Case | Admitted | Result |
|---|---|---|
| 15,000 joins at once on one core, plain HTTP, three runs of 45 s | 4,413; 2,045; 4,712 | Worst delay 1.2, 2.1 and 1.4 s |
| TLS on a third of a core at 150 joins a second: plain, polling, retries without a pause | 354; 374; 366 | 69, 87 and 87% of the capacity measured afterwards |
| The same with an encoder outage of 30 s | 414 | 105% of it |

The capacity varied from 389 to 521 viewers between the measurements. The flood that admitted 2,045 was not traced.
