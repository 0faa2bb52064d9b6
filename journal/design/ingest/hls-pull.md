# Pulling an existing origin

> **Superseded** in its local playlist by [the run model](run-model.md). The puller feeds the push adapter. 6 to 8 ms more on loopback.

**Problem.** A broadcaster's packager may only serve HLS and not push it.

Appending directly to the sequencer would have repeated what the push adapter knows: rendition names, keys and IVs, date ranges, parts, media time across
renditions and gaps. The puller therefore acts as an encoder towards that adapter. It fetches each new file, stores it under a local path, and then supplies
the playlist with those paths. It must itself only tell a stale playlist from a restart, in order to know what to fetch again.

- Local paths come from the MSN, not the URI, because sessions and signatures change URIs between reloads.
- The multivariant playlist is fetched again only when a rendition fails, stalls or restarts, because each fetch may create a session.
- The hinted part is requested together with the blocking reload, which saves a round trip. Not from an origin without blocking reloads, where a file
  server would send half a part. Pulling and passing the tiers again added 6–8 ms on loopback ([method](direct-ingest.md#delay)).
- The host check is in the HTTP transport, so redirects and every kind of URI pass through it. It includes the port, since another port is another service.
- A restarted publisher first skipped what the origin already listed. It now [continues at its last record](../storage/publisher-restart.md).
- Retrying a missing segment for three target durations held back the later ones, and viewers fell 4.2 s behind. It is now retried between reloads, until a later one arrives.
