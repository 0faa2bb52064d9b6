# N77: a pull omitted its password for absolute URIs, and followed HTTPS to HTTP

**Found by** independent testers, which are models.

**Symptom.** An origin with Basic authentication whose playlists hold absolute URIs answered 401 for every media playlist. A source with an HTTP URL that
redirected to HTTPS was followed back to HTTP, with its signed queries.

**Cause.** Both rules were tied to the wrong object. The password travelled as the user information that a relative URI inherits. The scheme was compared with
the source's, not with that of the response that named the URL.

**Fix.** The transport adds the password to every request for the source's host, and to no other. `checkScheme` refuses a plaintext URL that a redirect, a multivariant playlist or a
media playlist has named over HTTPS. The step from port 80 to 443 on the source's host stays allowed, because most origins redirect that way.

**Cost.** An HTTP source that redirects to HTTPS and then lists `http://` segments is now refused, as the manual always said.

**Tests.** `TestPasswordIsSentToAbsoluteURIsOfTheSourceHost` and `TestHTTPSourceNeverReturnsFromHTTPS` in `internal/ingest/hlspull`.
