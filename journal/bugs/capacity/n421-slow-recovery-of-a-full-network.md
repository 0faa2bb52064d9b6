# N421: a full network is not back to normal 10 s after its faults

**Open. Found by** the [fleet simulation](../../design/capacity/fleet-simulation.md), and not tried on real processes.

`TestFleetRecoversFromRandomFaults` in `test/fleet` combines two to four faults, often beyond every promise. Of 200 seeds, 15 fail, and 13 of those offer at least 66% of the capacity. We traced three causes. Admission now sheds a standing backlog and closes only a client's first handshake, which reduces the first and the last.

| Cause | Effect |
|---|---|
| An edge that has taken over a failed edge's viewers stays at 90 to 97% of its capacity. It is not late, because its backlog does not grow. Sessions do not return within one zone, so only viewers who leave relieve it | Some viewers stay two or three segments behind, without a stall |
| Retries of refused joins take the CPU time that the viewers leave, and have more weight in the scheduler than a catch-up | The same, on edges at their join limit |
| A viewer from a failed edge cannot be told from a join before its handshake. While joins exceed the fleet's CPU, its connection is closed with theirs | It stalls until the surge ends |
