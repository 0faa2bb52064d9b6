# Encrypting from the shared body

> An own TLS 1.3 record writer, with OpenSSL's cipher. 13 to 22% less CPU time with AVX-512, and no gain without it; there the build tag `gcrypt` gains up to 12%.

**Problem.** Go's AES-GCM took 24% of an edge's time in a profile on household lines, and copies 10%. Each byte was copied three
times before the kernel saw it: into an HTTP/2 frame, into a record of `crypto/tls`, and into the send buffer.

## Design

`crypto/tls` has no hook for another cipher, so `tlsrecord` frames what TLS 1.3 sends. It gets the traffic secret through a `KeyLogWriter`
for each connection, and the suite from the ServerHello.

The hazard is two writers with one key: `crypto/tls` still sends tickets, alerts and key updates, with its own counter.

| Option | Verdict |
|---|---|
| Count its records and start above them | A later alert repeats a nonce |
| Drop its later records | Breaks requested key updates and `close_notify` |
| Advance its counter with `unsafe` | Depends on private fields |
| **Decrypt each of its records and seal the content again** | Only one counter reaches the wire. A record that does not decrypt ends all sending |

The tests decrypt everything sent to Go's client, `openssl s_client` and Chromium, and require record n of each key to open with nonce n.
They cover three suites, both kinds of key update, a HelloRetryRequest, resumption and writes that end inside records. A planted record
of `crypto/tls` fails that check.

Debian 12's OpenSSL 3.0 has no VAES: 2.0 GB/s against 8.1 for 3.6.4, on a busy machine. The release therefore links conda-forge's static
library, and stays one static file.

## What each step gained

Household lines, 1,300 viewers on 2 cores, in µs per viewer-second. Machine A was shared with other work. Machine B was idle.

| Step | Before | After | Runs |
|---|---|---|---|
| [One queue and larger writes](order-of-service.md) | 1,177 | 913 | One, on A |
| Own framing with Go's cipher, which keeps one copy | 868–1,028 | 862 | Not alternated, so within the noise |
| OpenSSL, with fixed bursts | 862 | 792 | One, on A |
| [Shaped bursts](bursts.md) | 780–809 | 590–607 | Three each, on two idle machines |
| OpenSSL, with shaped bursts | 1,151, 1,214, 1,365 | 894, 1,058, 1,095 | Alternating, on A |
| The same | 678, 656, 613 | 711, 694, 640 | Alternating, on B |

**The last row contradicts the others, and we do not know why.** On A, the cipher and copies fell from 3,464 samples to about 1,430.
OpenSSL's fast path needs AVX-512, and B's processor flags were not recorded. Sealing alone runs at 3.4 GB/s with Go and 7.8 with OpenSSL on A, and
ChaCha20 at 1.8 and 1.9. We guessed that the 9-byte frame header would slow the cipher by misaligning the body: it made no difference.

Against older commits on A, with 700 viewers and one run each: 871 now, 1,166 for fcbe817 and 1,692 for 603f168, both with
`tcp_tso_rtt_log=15`. With its own kernel settings and 600 viewers, fcbe817 had 1,996 to 2,061 on B.

On loopback, HTTP/2 fell from 467–523 to 326–380. **Plain HTTP/1.1 rose from 112–133 to 144–160.** That was not profiled. The candidates are the
`TCP_INFO` samples, the queue, and the new work for each session.

## Processors without AVX-512

B is a Zen 3. It has VAES but no AVX-512, and OpenSSL 3.6 has no AES-GCM for that combination. With variants rotating among the connections of one
run, sealing took 200 to 216 µs per viewer-second with OpenSSL, 199 to 208 with Go, and 227 to 240 with OpenSSL after a copy, interrupts included. On A with
AVX-512 masked, a record takes 3.9 to 5.6 µs against 1.5 to 2.0 with it, and 4.2 with Go. That explains the contradiction above. BoringSSL has the missing implementation. conda-forge does not package it, so it was not tried.

## libgcrypt

libgcrypt 1.12.1, from conda-forge, has AES-GCM with 256-bit VAES. On Zen 3 it seals 5.2 to 5.6 GB/s, where OpenSSL seals 3.4 to 3.6.

| Workload on Zen 3, alternating | OpenSSL | libgcrypt | Gain of the medians |
|---|---|---|---|
| Household lines | 613, 629, 554 | 561, 537, 496 | 12% |
| `--acknowledge-pairs` | 1,020, 967, 827 | 929, 910, 791 | 6% |
| `--link-rate 10 --link-queue 1ms` | 791, 796, 789 | 794, 795, 776 | None |
| 200 ms parts, six runs | 747–826 | 706–774 | 7% |

On a Xeon with AVX-512 it **loses**: with the cipher changing every second, the loops' time rose by 2 to 16% in six runs.

| Option | Verdict |
|---|---|
| Replace OpenSSL | Slower on processors with AVX-512 |
| Link both and choose by processor | conda-forge has only a shared library, under the LGPL. The release would no longer be one static file |
| **The build tag `gcrypt`** | An operator of such processors gains a tenth by building from source |

The tests run with Debian 12's version 1.10, whose speed was not measured.

[cache-misses.md](cache-misses.md) has the later figures for plain HTTP.
