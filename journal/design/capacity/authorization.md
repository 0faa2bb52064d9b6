# One authorization step

> Parse the route, authorize, then dispatch. Revocation holds on five routes instead of three; a token has one spelling.

**Problem.** Each route checked its own credential. `/join` verified a JWT only when it overflowed to the CDN, and never looked up
revocations, so a revoked subject got a 302 to the CDN. Content steering verified the session token, but no rule. Separately, a token
with `.` appended was a second session, because the signature's input went through `path.Join`.

## Options

| Option | Outcome |
|---|---|
| Add the revocation check to the two routes that lacked it | Rejected without building it. The next route would lack it again |
| Authorize inside the transport, once per connection | Rejected. A revocation must end a held request, and one connection can carry several sessions |
| **Parse the path into a route, authorize the route, then dispatch** | Chosen. No handler of a viewer route can be reached another way |

`authorize` changes no session. Before, a revoked token created a session and a record on every edge that it was shown to.
A known session's hashes are in its record, so the path of a segment request still allocates nothing.

`/join` now answers 401 itself. A routed join therefore verifies its JWT twice, once on each edge. We accepted that cost, which we did not
time, because routing then sees only authenticated joins.

## The signature

`path.Join(stream, suffix)` was meant to insert a slash. It also cleans: `final` with the suffix `.` signed like `final` alone. A fuzz target
with the property "any edit is refused" showed a second case, which nobody had reported: the stream `""` with the suffix `final`.
Concatenation gives the same bytes for every token that an edge issues, so tokens of c15e4e7 stay valid; a test holds two of them.

The new tests fail on c15e4e7 for the overflow and for both spellings.
