# N32: tokens reached the log and other streams' clients

**Found by** an independent tester, which is a model.

## A token as the stream key

**Symptom.** An encoder set to `rtmps://HOST/live/TOKEN` was refused, but the log had `stream=TOKEN`, and a client with another stream's
token could read it under `problems` in `/v1/status`.

**Cause.** A token is a valid stream name, and the name was recorded before the authorization. SRT and fMP4 share that code, and HLS push also recorded the
rest of the path.

**Fix.** For a client that has not passed authorization, the publisher records no path, and the stream's name only if the cluster file lists it.
That also covers a token that is not valid yet. A listener that needs no token refuses a configured token as the name of a
stream or of a connection's rendition, where it would have been published.

**Cost.** The status no longer shows a misspelled stream name of a client that is refused for its token.

**Test.** `TestMisplacedTokenIsNeitherLoggedNorListed` in `internal/publisher`.
