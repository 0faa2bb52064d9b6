# N154: valid HTTP/2 settings crashed an edge with the portable transport

**Found by** an independent tester, a model. One client without credentials alternated requests with changes of `SETTINGS_HEADER_TABLE_SIZE`. The edge ended with `fatal error: concurrent map writes` within about 2 s.

**Cause.** `net/http` of Go 1.26.8 resizes its HPACK encoder's table on the connection's goroutine while another one encodes a response.

**Fix.** The encoder's table is limited to one byte, so it never has an entry and nothing writes its maps. The peer port uses the same server and has the same limit; no crash was attempted there.
The publisher's port and the admin port do not offer HTTP/2.

**What remains.** The library still races on the encoder's size fields. By its code, that can only garble a header on the connection of the client that changes the setting.

**Cost.** These servers repeat their response headers in full, with Huffman coding alone. That was not measured.

**Test.** `TestPortableEngineIndexesNoResponseHeader` in `internal/transport/server`. It checks the empty table, because the race detector would report the remaining race in a test that sends those frames.
