# The baseline

> `net/http`, as the reference for speed work. **Superseded** by event-loop.

Commit `603f168` (tag `baseline`) is the first version that carries a broadcast through all four tiers to
real players. It serves viewers with plain `net/http`, stores and forwards between tiers, and uses Go's default
garbage collector settings. Later speed work is compared with it by one command:

```sh
go run ./bench edge
```

It builds the checkout, runs all tiers with one edge pinned to 2 cores, plays 1,300 verified viewers at the
reference load, and prints one line for each protocol.

## Figures

Three runs on an otherwise idle 8-core AMD EPYC virtual machine, Linux 7.3, loopback.

| Protocol | Edge CPU, µs per viewer-second | p99 delivery delay, ms |
|---|---|---|
| HTTP/1.1 | 216 / 219 / 221 | 191 / 195 / 193 |
| TLS 1.3, HTTP/1.1 | 483 / 526 / 576 | 389 / 408 / 447 |
| TLS 1.3, HTTP/2 | 976 / 948 / 1,023 | 762 / 717 / 881 |

`go run ./bench cluster` on the same machine: 2 + 2 + 3 + 6 nodes, 2,600 viewers, 60 s.

| | p50 | p99 | Maximum | Stalls | Violations | Fetches for stored segments |
|---|---|---|---|---|---|---|
| Healthy | 102 ms | 238 ms | 294 ms | 0 | 0 | 3,080 for 3,080 |
| A regional killed after 30 s | 103 ms | 219 ms | 316 ms | 0 | 0 | 2,800 for 2,800 |

The first run of that command gave a p99 of 619 ms. It shared 18 cores with other work at a load average
of 78, and its kill run gave 301 ms, which showed that the figure measured the neighbours. Every later
delay figure comes from an idle machine.
