# A viewer's request passes five stages

> `delivery` only orders the packages `authorize`, `route`, `admit`, `wait` and `hls`. No response changed, playback still allocates nothing, and a viewer's second costs 3.3 µs instead of 3.6.

## Problem

`Handler` had 135 methods in 35 files and the state of all of them. One function interleaved authorization, routing, admission, waiting and rendering, and
`Request.State` held one of seven types. Nobody could replace the admission or routing policy without editing the same files as everybody else.

## Options

| Option | Result |
|---|---|
| One `Stage` interface and a slice of stages | Not built. A pointer that passes through an interface escapes, so every request would allocate its `Target` and `Reload`. The order also differs by route: a reload is found before it is admitted, and held afterwards |
| Files by stage in one package | Not built. Nothing would keep a stage from reading another's fields |
| **Concrete stage types, called in order by `Handler`** | Where one stage needs another's knowledge it declares a small interface that takes only strings and values: `route.Capacity`, `admit.Fleet`, `wait.Fleet` |

`Request.State` is now always an immutable `*inbound.State`. The two values that playback needs are shared, so only the rare holds allocate.
A typed field in `transport.Request` would have been simpler, but the transport would have had to import the handler's types.

The handler's tests stayed in `delivery`, and changed only in the names of what they reach into. They need some of the stages' constants, which are exported for that reason alone.

## Measurements

`BenchmarkPlaybackCycle` makes one viewer's three requests of a second. These are 40 alternating runs on one core of a busy Xeon, in ns. Other tenants cause the slow runs, so compare the first two columns.

| Build | Fastest | First quartile | Median | Slowest |
|---|---|---|---|---|
| Before | 3,424 | 3,554 | 4,129 | 6,612 |
| Stages alone | 3,608 | 3,669 | 3,966 | 6,643 |
| With [access rules](../operation/access-rules.md) and the two savings | 3,194 | 3,345 | 3,550 | 6,191 |

Five runs had suggested that the split was free. It cost 3 to 5%, probably for the large `transport.Result` that each further call returns. The access rules added nothing measurable.
The profile showed two older costs, which were removed together and not timed apart: a reload searched the ladder for another holder of its file, which only
a segment can have, and each lookup of an absent query parameter split the whole query.
