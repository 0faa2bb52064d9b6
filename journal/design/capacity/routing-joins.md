# Routing joins on old figures

> Draw by room, and hold a slot before the last redirect. **Superseded** by routing-by-zone.

## Problem

At 14,000 joins a second for one zone, thousands are routed to it after it has filled. Then the whole flow turns to the few
edges whose reports still show room.

## Options

Simulated on the real policy, with 70% of the joins for one of ten zones, until the network is full. Two figures are for two
runs: every edge is asked, or only four. "Left" counts the joins that went to another zone while theirs had room.

| Policy | Left | Most joins a second at an edge |
|---|---|---|
| Best of three draws by room; a full edge redirects again | 0 | 7,499 and 12,171 |
| Also skip a zone with the probability that its demand exceeds its room | 35,407 and 107,901 | 1,699 and 1,886 |
| Wait instead of skipping | 6,977 and 32,868 | 1,530 and 1,968 |
| The same with [staggered reports](routing-loads.md) | 15 and 228 | 847 and 999 |
| The same with short idle digests. Chosen at first | 42 and 491 | 789 and 971 |
| The last hop takes the nearest zone that is a third empty, not any zone | 0, but 799 refusals | 789 and 971 |

The first two also never filled the network: 97 to 694 slots stayed empty while joins ran out of redirects. With that policy,
the joins that left did so when their zone had room for at most 65 of 117,000. The test
counts room that other waiting joins will take as taken: the first version did not, and reported refusals that no policy could avoid.

A router cannot see the total demand from its own 22 joins a second, so each edge reports its join rate too.

## Other decisions

- The old code treated its own redirects as reservations, so clients that never follow them could make `/join` refuse. They now only rank
  the candidates, and delay a join by at most about 1 s.
- A full edge must tell a routed join from a direct one, which gets 503. Hence `segrelay-via`. Adding it everywhere broke the
  independent promise check, which expects 200 or 503 from a join URL (28 violations). A cluster with one zone and no CDN keeps that
  contract. The price is that a surge through several edges may be refused just before the last room is gone.
- On 18 real edges, a surge that filled the network to its last slot had 3 of 1,800 joins refused once.

## Held slots

For a while the tests tolerated those misses. The cause was the same in each: the last redirect was a guess like the others, and no guess from old figures can allocate the last slots.

| Option | Verdict |
|---|---|
| Admit a join into the reserve on its last hop | Overruns `max_viewers`. |
| Divide the free slots among the routers by a hash | With 900 routers and 3 slots, the routers that hold a join own none. |
| One edge per zone allocates the last slots | A coordinator, and earlier hops still take its slots. |
| The last edge joins on the viewer's behalf | The viewer would get its playlist from an edge that is not listed in it. |
| The target holds a slot before the last redirect | **Chosen.** Only the target knows its room, and a refused hold costs no redirect. |

The last hop therefore stays in the nearest zone, and waits for nothing. In the same simulation no join left a zone that had room, instead of 42 and 491. There were about
30,000 calls for 1.23 million joins, and an edge got at most 990 requests a second, calls included.

A new case offers exactly as many joins as there are slots. It had 3 and 6 refusals, of joins that had asked for a hold until their 3 s ended, while the reports
still showed room on edges that had filled. Remembering a refusal for 1 s left 2 of the 6. Those joins still had redirects left, so a join now takes one when its time ends, and none is refused.

### Edges that cannot use their room

On 974 real nodes, seven edges without CPU time kept reporting room. A call that timed out counted as a hold, and every join that had waited 1.5 s skipped the
test for oversubscription. One edge with a limit of 126 got 3,763 joins, and 6,210 were refused beside free zones. The simulation now has such edges. With 60 edges,
one got 1,230 requests a second.

| Option | Result |
|---|---|
| Holds only for a fourth redirect | 673 a second. But where 900 edges fill at once, 118 and 270 refusals: the reported demand was 15,000 a second when 300 joins were left. |
| A timeout marks the edge full for 5 s. A router calls an edge at most once a second for waiting joins, and has a budget of failed calls | **Chosen.** 673 a second, and no refusal. |

At full size such an edge still got 1,107 requests a second, so at most 500 routers may call one edge in a second: 874. Seven joins then left their zone after their 3 s,
for another that was as full. A late join now changes zones only while the network has room to spare.

An edge whose viewers never complete a handshake also kept getting first redirects, which no call precedes. Only the last of these options was built.

| Option | Assessment |
|---|---|
| The edge stops reporting room | It does not see connections that never reach it. |
| Routers exclude an edge whose room does not fall | Clients that ignore redirects would close a healthy edge, and so would viewers who leave as fast as others join. |
| A call before every redirect | One more round trip, and usually one more handshake, per join. |
| Room that has not fallen 2 s after a redirect starts a call on a new connection, at most one a second per router. After two failures the edge ranks below all zones | **Chosen.** A false result refuses nobody. An edge that has deferred every join for 2 s fails the call, holds no join slot and redirects its routed joins. |

Each router finds out alone, about 3.6 s after its first redirect, so the joins of that time still reach the edge. Unit tests cover this, one with a TLS server
whose handshakes block. It was not measured on a cluster.

## Planted faults

Fifteen faults were planted in turn, in returns, forwards, backups, holds, the reserve, failure detection and the CDN's lifetimes. The default unit tests caught fourteen.
Six of those were also run against the process tests, which caught each. Removing the test for oversubscription passed at the default size, until the case with starved edges was added.
