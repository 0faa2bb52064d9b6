# Publishers that both upload all the time

> Rejected: two origins that choose between two uploads give one number two segments, and a choice that they agree on is the lease again. It could save at most 0.05 s on loopback and 0.19 s at 40 ms.

## The idea

With locked encoders, both publishers could upload every number, and an origin could list the first to arrive. A failure would then need no lease, no claim and no pause.

## The experiment

`TestOriginsThatChooseBetweenTwoUploadsGiveOneNumberTwoSegments` gives two real replicas both publishers' segments in one epoch, on virtual time. It is a prototype of the origins' side only.
Each publisher is beside one origin, uploads have 10 ms of exponential jitter, and in every tenth round the writer fails between its two uploads. An origin may hold the standby's upload back.

| Delay between the sites | First to arrive: forks of 900 healthy rounds, of 100 failures | Standby held for 50 ms | For 200 ms |
|---|---|---|---|
| 0 | 429, 45 | 5, 99 | 0, 100 |
| 20 ms | 782, 90 | 19, 100 | 0, 100 |
| 80 ms | 900, 100 | 879, 100 | 0, 100 |

Two encoders' bytes differ, so each fork is a URI that changes when a viewer moves to another edge. With parts it is worse, because a part of one encoder cannot be decoded after a part of the other.

## Comparison

A safe choice needs a timeout that is longer than the jitter, and then the agreement of the other origin or the relays. Those are the lease and the claim. What remains to gain is the standby's first upload and the claim's trip from the publisher.
The pause beyond the lease's 0.41 s bounds that. It was measured with a hung publisher and 200 ms parts, in four runs each:

| Round trip | Pause with the lease | Upper bound of the gain | Viewers who stall with the lease |
|---|---|---|---|
| 0 | 0.43 to 0.46 s | 0.05 s | None |
| 40 ms | 0.56 to 0.60 s | 0.19 s | None |
| 160 ms | 0.90 to 1.07 s | 0.66 s | 68 of 120, for 0.02 s each |

It would double the origins' inbound traffic and the standby's uplink for the whole broadcast, and the origins would have to sign or rewrite what the standby has not numbered. Only distant publishers would gain, and a shorter claim would give them the same.
