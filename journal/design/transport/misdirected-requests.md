# A reused connection does not answer for another edge

> A request for another edge's host gets 421 if its TLS connection was opened for a different name. Chromium then reaches both edges behind one address, and two edges of 4 viewers admit 8 joins instead of 4.

Behind a proxy that routes by the TLS server name, Chromium reused its HTTP/2 connection to one edge for the other's name, as RFC 9113 permits. A redirected join came back to the full edge and was refused.

Comparing only `Host` would have needed no change in the transport, but a neighbor that has taken over an edge's address must answer for that name. It does so before the reports
show the failure, so the other edge's health cannot decide either. The server name does: such a client has opened its connection for that name. `/cdn/` is exempt, because a cache may send one `Host` to several edges.
