# Encrypting from the shared body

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
