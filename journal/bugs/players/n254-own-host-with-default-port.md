# N254: an edge did not recognize its own URL with a default port or capitals

**Found by** independent testers, which are models.

**Symptom.** Found by reading, and confirmed in a unit test. With `url: https://HOST:443`, which `listen: HOST:443` also gives, every join at `/join` took a needless redirect to the same edge. A drain likewise did not recognize the players of such a `shared_url`.

**Cause.** The URL was compared with the `Host` header as text. Clients omit a default port, and browsers send lower case.

**Fix.** One function compares them without case and default port. There is no cost.

**Test.** `TestEdgeRecognizesItsHostWithoutCaseOrDefaultPort` in `internal/delivery`.
