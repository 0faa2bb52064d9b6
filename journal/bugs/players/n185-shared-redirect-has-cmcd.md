# N185: a cached redirect carried one viewer's CMCD

**Found by** a model that read the fix of [N159](n159-withdrawn-hint-not-shared.md). A test confirmed it.

**Symptom.** Under `/cdn/`, the 302 to a replacement rendition repeated the request's `CMCD` parameter. A cache omits that from its key, and would give it to other viewers.

**Cause.** N159 made that redirect cacheable.

**Fix.** `/cdn/` removes the parameter from every request before it builds a response. That costs one allocation for such a request.

**Test.** `TestSharedRedirectToAReplacementOmitsCMCD` in `internal/delivery`.
