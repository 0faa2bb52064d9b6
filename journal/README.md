# Journal

One entry for each design decision, with its options, measurements and wrong guesses. Figures are from the time of the decision, and each entry
gives their method. The [manual](../README.md#documentation) describes the present product. **Superseded** marks a model that has been replaced.

## Ingest

| Entry | Decision | Result |
|---|---|---|
| [media-timeline](media-timeline.md) | Renditions share a media time and number themselves | Drifting encoders lose 0 segments instead of up to 154 of 1,666 |
| [rendition-alignment](rendition-alignment.md) | One sequence number for all renditions | **Superseded** by media-timeline |
| [encoder-restart](encoder-restart.md) | A listed body that arrives again means a restart | 8,000 generated cases pass; one case is undetectable |
| [restored-resources](restored-resources.md) | A stored section or key serves only an encoder that ran when it was current | No wrong file in 2,000 generated cases |
| [outage-segment](outage-segment.md) | Keep the intact start of ffmpeg's segment across an outage | Longest freeze 1.1 s instead of 2.4 s; ffmpeg 9 misses the limit with 1.9 s |
| [crash-receipts](crash-receipts.md) | Write an upload's name before answering, without fsync | A crash reports what it lost; a power cut may not |
| [direct-ingest](direct-ingest.md) | Libraries for the transports, own readers for the containers | A part reaches an edge after 47 ms by RTMP and 74 ms by SRT |
| [packager](packager.md) | Measure the first segment; the first keyframe after 0.74 s ends each one | Variants are cut together; one segment of delay per connection |
| [independent-tracks](independent-tracks.md) | Each track probes, pauses, changes and fails by itself; silence and a frozen picture fill in | No track costs another a frame; browsers play through pauses |
| [part-rules](part-rules.md) | `PART-TARGET` follows only the configuration; a part may end within a frame; records carry the hold-back | Constant at any frame rate, for 24 ms of hold-back |
| [dolby-and-cues](dolby-and-cues.md) | One audio group for each codec; SCTE-35 as date ranges | Browsers play the AAC beside Dolby audio |
| [frame-losses](frame-losses.md) | Count every dropped frame; cut holes at the shared boundaries | Frames written = published + reported |
| [late-variants](late-variants.md) | Align by the encoder's listed durations and numbers | From 31 failures in 12,000 generated cases to none in 26,500 |
| [hls-pull](hls-pull.md) | The puller feeds the push adapter | 6 to 8 ms more on loopback |
| [stale-pull](stale-pull.md) | The bytes tell a cached playlist from a restart | No repeat at any age of the copy that we tried; one extra fetch |
| [many-streams-ingest](many-streams-ingest.md) | Remove two scans under locks | 200 streams pass on 8 cores, with little slack |

## Storage and takeover

| Entry | Decision | Result |
|---|---|---|
| [one-replicated-object](one-replicated-object.md) | Each record embeds what its playlist entry needs | One replication path, for 0.2 to 1.5% more bytes |
| [saved-status](saved-status.md) | Relay before the fsync; derive "saved" from inventories | A slow or full disk is off the delivery path |
| [epochs](epochs.md) | The publisher proposes an epoch, without a quorum | Takeover with one origin down. Its lateness rule is **superseded** by lease |
| [publisher-restart](publisher-restart.md) | Each record names its segment in the encoder's playlist | Retried uploads are published once, a pull skips nothing, and a restart adds one discontinuity |
| [lease](lease.md) | Delivered media renews the writer's lease | Slow and partly failed encoders are replaced in 2.6 to 4.6 s; before, they were not |
| [recovery](recovery.md) | Serve after a bounded time; delay readiness, grants and 404s | No saved segment denied on one core; on half a core some are |
| [stream-budgets](stream-budgets.md) | Each rendition reserves its playlist's bytes | A large stream is refused and evicts nothing listed |
| [listed-numbers](listed-numbers.md) | A numbered record is never refused; a grant first collects what any tier lists; a restarted relay asks every watch | No hole, reused number or older window in the four reproduced cases |
| [slow-disk](slow-disk.md) | No read or log write under a lock that all streams need | A call that blocks for 4 s stalls nobody; 200 streams on 8 cores remain short of CPU |
| [incremental-inventories](incremental-inventories.md) | Send only the changed entries | 7.3 to 8.9 ms of CPU per segment instead of 8.6 to 10.8 |

## Between nodes

| Entry | Decision | Result |
|---|---|---|
| [peer-protocol](peer-protocol.md) | One HTTP/2 connection, exact numbers, one goroutine for all fetches | A failover needs no handshake |
| [parts](parts.md) | Relay verified parts, then only the rest of the segment | No cost for streams without parts; 1.16 times nginx's efficiency, against a target of 2 |
| [parent-ranking](parent-ranking.md) | Stable matching on a rendezvous hash | 15 edges per regional; a failure adds 1 or 2 to a sibling |
| [failover-by-progress](failover-by-progress.md) | Leave a parent for missing progress | Hangs cost 360 to 390 ms instead of over 600; links near the stream's rate miss the 1 s target |
| [failover](failover.md) | Leave a parent after fixed timeouts | **Superseded** by failover-by-progress |
| [overload](overload.md) | Timeouts grow with the announced scheduling delay | 0 to 2 failovers instead of about 1,100. Its formula is **superseded** by failover-by-progress |
| [hop-delay](hop-delay.md) | BBR, restarted between bursts; store and forward | p99 of about 210 ms over four 40 ms hops; cut-through gains 13 ms and is off |
| [idle-cost](idle-cost.md) | Align periodic work to one timer grid | An idle edge uses 0.96% of a core instead of 1.45%. Its heartbeat interval is **superseded** by hop-cost |
| [hop-cost](hop-cost.md) | Fewer wake-ups, and timer slack | 0.008 to 0.009 cores per edge instead of 0.020; with parts, 974 nodes need 89% of one machine |
| [many-streams](many-streams.md) | Plan one stream at a time | A relay's CPU time halves at 50 streams; many-streams-ingest continues it |

## Playlists and players

| Entry | Decision | Result |
|---|---|---|
| [playlist-rendering](playlist-rendering.md) | Render from self-contained records | A cold node renders the same bytes |
| [player-failover](player-failover.md) | Backup variants and content steering | Default hls.js and video.js leave a hung edge; Shaka Player needs settings |
| [stalled-request](stalled-request.md) | One 410 ends a hung request; pathways are cloned | Default hls.js is 2.1 to 2.8 s late, and survives a second crash |
| [single-host-players](single-host-players.md) | A shared host name and a watchdog | Players without failover survive a crash and a frozen process. Its watchdog is **superseded** by silent-edge |
| [silent-edge](silent-edge.md) | A child process kills a hung edge, and does not count a wait for a CPU | Connections close within 0.7 s; default Shaka Player freezes for 0 s instead of 9.5 |
| [address-takeover](address-takeover.md) | A neighbor takes a lost machine's address, serves it, and probes its connections | No default player of whole segments freezes; the address alone makes hls.js worse |
| [player-identification](player-identification.md) | Identify a player only by a header field that its own code sends | Safari and televisions get the standard playlists, and no client bypasses admission |
| [chromium-resume](chromium-resume.md) | Hold a reload of Chromium's player until a new segment is listed, and serve its video and audio playlists together | It no longer ends with a parse error at a start or after a short pause |
| [exoplayer](exoplayer.md) | Test against a model of ExoPlayer's source | Six rules are checked; ExoPlayer itself was not run |
| [encoder-outage](encoder-outage.md) | Remove the oldest entry every 2.7 s of an outage | Six players and the ExoPlayer model resume after 60 s |
| [reload-timeout](reload-timeout.md) | A reload that times out gets the present playlist | **Superseded** by encoder-outage, except for Chrome and Firefox |
| [part-duration](part-duration.md) | Parts of 200 ms | 0.6 to 0.8 s from capture to screen on loopback |
| [part-hold-back](part-hold-back.md) | A ladder's hold-back covers a keyframe interval | Default Shaka Player played ten minutes and 46 switches at 1.39 s without a freeze |
| [latency-recovery](latency-recovery.md) | Browsers get a short playlist of parts, and a disconnect releases the lease | Default Shaka Player keeps its latency through a crash of the encoder, but not through a freeze of under 3 s |
| [takeover](takeover.md) | A late part ends the lease, and the standby continues between two keyframes | No simulated viewer of parts stalls, where all did |
| [starved-writer](starved-writer.md) | A delay that the standby or its claim shares does not count against the writer | No takeover in 724 pauses of all links, against 5 in 242 |
| [player-benchmark](player-benchmark.md) | Measure default players by the frames that they display | At c15e4e7 a silent edge froze Shaka Player for 9 to 10 s |
| [startup](startup.md) | A script's playlists offer nothing that it would load before its first frame | Default players start in 0.45 to 0.61 s instead of 0.60 to 1.47 s |
| [player-states](player-states.md) | Video is live once the playlist has grown | No clock is needed, and old video is not shown as live |
| [demo-stream](demo-stream.md) | Repeat an embedded clip with advancing timestamps | Moving video without ffmpeg, in 411 kB |

## Admission and routing

| Entry | Decision | Result |
|---|---|---|
| [lateness](lateness.md) | Admit at once, fill 73%, and move viewers when a backlog grows | Half the constants, and startup p99 0.4 s instead of 2 to 10 s with slow readers. A surge behind a proxy is no longer held back |
| [hidden-bottlenecks](hidden-bottlenecks.md) | Find a full link by its constant rate, and a full proxy by the lines that it slows | No refusal on slow lines, against about 800. A surge on a traffic shaper or a proxy still stalls viewers |
| [traffic-shaper](traffic-shaper.md) | Keep a traffic shaper's queue in the edge, and let first segments wait for it | A surge stalls for seconds or not at all, instead of up to 500 s. Behind a proxy, a surge cannot be told from slow lines in time |
| [reservations](reservations.md) | Sessions reserve their peak rate; only capacity is measured | 85 to 90% of a link is used instead of 81 to 261%. Its estimators are **superseded** by lateness |
| [interface-queue](interface-queue.md) | Keep TCP from starving viewers behind the edge's own queue | Stalled viewers on a full link fell from 6 to 13 to at most 2 of 160 |
| [overload-stalls](overload-stalls.md) | Protect the second segment, repeat undecided joins, and spread restarts after a pause | No false refusal at a cold edge; 1 or 2 viewers still stall after some pauses |
| [restart-after-pause](restart-after-pause.md) | Withhold a stalled player's last byte until everybody has a segment; shed a CPU by work | Buffers of 0.4 s instead of 0.1 s after a pause. Viewers still stalled in 10 of 165 runs. **Superseded** by lateness |
| [admission-controller](admission-controller.md) | Infer capacity from transfer times and a ramp | **Superseded** by reservations |
| [tls-overload](tls-overload.md) | Queue handshakes behind viewers | Every join got an answer. **Superseded** by order-of-service and reservations |
| [viewer-sessions](viewer-sessions.md) | The session is a signed path element | One rendered playlist serves everyone. Its choice of backups is **superseded** by routing-sessions |
| [routing-by-zone](routing-by-zone.md) | Loads stay in their zone, one summary leaves it, and no slot is held | No refusal at 200,000 joins a second until 99.9% full (simulated) |
| [slow-edge](slow-edge.md) | Reloads are answered as fast as their segments can be sent | A loss of 75% of the CPU costs 0 to 2 stall seconds instead of 1 to 309 |
| [routing-loads](routing-loads.md) | Versioned load records travel through the tree | Every edge knows of a silent zone after 1.0 s (simulated). Its digests are **superseded** by routing-by-zone |
| [routing-joins](routing-joins.md) | Draw by room, and hold a slot before the last redirect | **Superseded** by routing-by-zone |
| [routing-lag](routing-lag.md) | An edge forwards its sessions from a lag of 1.5 segments | A throttled edge stalls no viewer of whole segments |
| [routing-sessions](routing-sessions.md) | Two listed edges, each of which serves or forwards | A lost zone's 115,830 sessions all fit (simulated); a hang costs one timeout |
| [zone-returns](zone-returns.md) | A return that met a failing edge is repeated, and all playlists return together | Both causes were in the subtitles of the session |
| [cdn](cdn.md) | URLs without a session, with reserved bandwidth | 1,000 viewers through a cache, without a stall |
| [audience](audience.md) | Rising counters; admit first and end the oldest session later | Under 0.5% of an edge's CPU time |
| [audience-retention](audience-retention.md) | Fold old counters into a sum, and subtract the expired curve | A daily stream shows 30 days of sessions instead of 120 |
| [authorization](authorization.md) | Parse the route, authorize, then dispatch | Revocation holds on five routes instead of three; a token has one spelling |

## An edge's transport

| Entry | Decision | Result |
|---|---|---|
| [baseline](baseline.md) | `net/http`, as the reference for speed work | **Superseded** by event-loop |
| [event-loop](event-loop.md) | Event loops that yield and leave a shared core | With the next two, 105 µs per viewer-second instead of 313, for plain HTTP on loopback |
| [send-path](send-path.md) | Splice from kernel pages | About 108 µs instead of 186. Its TLS path is **superseded** by cipher |
| [congestion-control](congestion-control.md) | BBR only for distant viewers | No stall at 0.1% loss, and half the cost nearby |
| [cipher](cipher.md) | An own TLS 1.3 record writer, with OpenSSL's cipher | 13 to 22% less CPU time with AVX-512, and no gain without it; there the build tag `gcrypt` gains up to 12% |
| [bursts](bursts.md) | Size bursts by the line's rate, and pace from the loop | About 600 µs instead of 800 on household lines; parts take one round trip; a short shared queue loses more packets |
| [cache-misses](cache-misses.md) | Prefetch each connection's state, and touch less of it | 1.9 times nginx's viewers per core instead of 1.4; the target of 2 is missed |
| [roofline](roofline.md) | No io_uring, zero-copy sending, larger bursts or HTTP/3 | A program that only sends costs the same as an edge; 1.3 to 1.9 times nginx, by the path, against a target of 2.5 |
| [large-edge](large-edge.md) | Every loop accepts, each iteration's work is bounded, and a surge collects garbage less often | 10 cores cost 1.41 times as much per viewer as 2 on an idle machine, and 1.04 times five separate edges; 0.1% of the iterations exceed 5 ms; both targets are missed |
| [join-surge](join-surge.md) | Catch-up yields to joins, and old requests are answered first | A cold edge's startup p99 is 1.4 to 1.6 s instead of 2.1 |
| [edge-memory](edge-memory.md) | No budget for sockets | 167 MB, and 130 to 200 MB in sockets; a budget of 40 MB doubles the median delay |
| [order-of-service](order-of-service.md) | Least slack first, due within 1 s | The best p99 of four orders; it prevents no stall on a saturated edge |

## Operation

| Entry | Decision | Result |
|---|---|---|
| [cluster-file](cluster-file.md) | One YAML file without secrets, decoded from a node tree | Each error names its line and key |
| [credentials](credentials.md) | One bundle per identity; rotation in three steps | Consecutive steps interoperate; open connections outlive a rotation |
| [jwt-key-types](jwt-key-types.md) | Separate lists for public keys and secrets | No key file can act as a secret; one upgrade step |
| [rolling-restart](rolling-restart.md) | A draining edge waits 2 s for a backup | 0 failed requests instead of 33 |
| [status](status.md) | Ask the top tiers in parallel | One 800 ms timeout covers 974 nodes |
| [manual-reading](manual-reading.md) | Rewrite what a model that had not seen the source misread | Eight wrong conclusions, and six statements that the source contradicted |

## Tests and measurements

| Entry | Decision | Result |
|---|---|---|
| [promise-check](promise-check.md) | Record a history from outside, then validate each promise | Every run and finding, the open ones included |
| [promise-sources](promise-sources.md) | Check every ingest protocol by decoding frames; run a cache as the CDN | Eight findings, one of them only on real machines |
| [promise-rules](promise-rules.md) | Replace a wrong rule by a model, not an exemption | Two rules replaced and four gaps closed; five findings, one of them open |
| [promise-compound-faults](promise-compound-faults.md) | Time faults against each other, and excuse a fork only if nobody held the media | It finds four faults of the first release and three regressions; lists every run and each review of a changed test |
| [promise-full-load](promise-full-load.md) | Run the check at full load, on many machines at once | Nine faults fixed, two of them visible only on real machines; lists every run and each review of a changed test |
| [promise-traces](promise-traces.md) | Keep every failed history with its steal time, and trace each violation | 5 of 30 runs violated a rule; three faults of the product, two of them only on real machines |
| [promise-test-review](promise-test-review.md) | Review the simulated viewer, the admission tests and the checker itself | The viewer is more lenient than default players in two ways; one exemption was narrowed |
| [simulation](simulation.md) | Drive the policies from a seeded event queue | 60,000 schedules pass; it found a deposed healthy writer |
| [endurance](endurance.md) | Compare quarters' medians, on processes that are never restarted | Flat through an hour with 120 faults; the latest hour passed with polling viewers and every stall asserted |
| [test-reliability](test-reliability.md) | An expired connection gets one more turn; simulated viewers are tested on a virtual clock | 0 of 40 runs fail on busy cores instead of 3 of 10 |
| [test-reliability-players](test-reliability-players.md) | Force the worst phase of each fault instead of waiting for it | One defect of Chromium, and one wrong check |
| [load-generator](load-generator.md) | An own client that compares with one shared copy | About 126 µs per viewer-second instead of 570 |
| [viewer-model](viewer-model.md) | Simulated viewers behave as hls.js does | Exposed a rule that had worked only for the load generator |
| [viewer-timeouts](viewer-timeouts.md) | Simulated viewers wait 10 s, as default players do | The servers must close a silent connection; a hung zone costs 0.5 s instead of 2.2 |
| [part-stalls](part-stalls.md) | Simulated viewers of parts start as real players do | No stall in three runs of 1,300 viewers, and at most 222 ms on a hung edge; twice the viewers per core of nginx is missed |
| [cost-of-fixes](cost-of-fixes.md) | Measure the bug fixes against ea79850 | No difference at one edge; 974 nodes need more than 24 cores |
| [benchmark-method](benchmark-method.md) | Tuned peers; a schedule instead of a controller | Runs on many machines need no control channel |
| [household-path](household-path.md) | Emulate a line per viewer; count whole cores | The first release's edge cost more than nginx there: 1,123 µs against 931 |
| [scale](scale.md) | Remove each bottleneck on the way to 974 nodes | 1.2 million viewers over plain HTTP, with a p99 of 541 ms |
| [scale-tls](scale-tls.md) | Hand viewers between load generators, and set limits by each machine's speed | 120,000 viewers over TLS, with a p99 of 410 ms instead of 541 |
| [where-the-time-goes](where-the-time-goes.md) | Compare a round at full size with what the machines could do | The p99 is 4.6 to 8.5 times the limit; the edge machines are busy, and the tail is stolen CPU time |
| [scale-unconfigured](scale-unconfigured.md) | Sibling zones share their load; optional moves are paced | 1.2 million viewers without configured limits had 12 stalls instead of 290,041 |

## Bugs

One entry for each bug. Independent testers, which are models, found the N bugs unless an entry says otherwise, and the K bugs come from the entries above. A lead was a suspicion,
and a W entry examines an exception in the guarantees. The open ones are in the [known issues](../README.md#known-issues).

- [N1: `saved_msn` covered segments that only one origin held](n1-saved-on-one-origin.md)
- [N2: two publishers fenced each other without end in a large tree](n2-lease-expires-before-grant.md)
- [N3: a slow uplink at the writer's site prevented any takeover](n3-slow-site-uplink.md)
- [N4: one of two streams froze when the origins' sites were split](n4-second-stream-freezes.md)
- [N5: a delayed takeover omitted media that the standby held](n5-delayed-takeover-omits-media.md)
- [N6: with segments over 10 s, healthy publishers took the stream from each other](n6-long-segments-alternate-publishers.md)
- [N7: after `stream end`, the next broadcast was discarded](n7-end-outlives-broadcast.md)
- [N8: after an earlier `stream end`, the standby never took over](n8-standby-stays-ended.md)
- [N9: a restart of the standby's publisher put an ended stream back on air](n9-standby-revives-ended-stream.md)
- [N10: a normal end gave no `EXT-X-ENDLIST`](n10-end-never-published.md)
- [N11: a live stream got `EXT-X-ENDLIST`](n11-live-stream-ended.md)
- [N12: with clock skew, a normal end suppressed the next broadcast](n12-end-and-clock-skew.md)
- [N13: a second encoder of another protocol stopped the stream for good](n13-second-protocol.md)
- [N14: a brief second HLS encoder left its initialization section on the first one's segments](n14-overlapping-encoders.md)
- [N15: an edge that had been idle answered joins with part of the ladder](n15-partial-ladder-after-idling.md)
- [N16: joins got the previous, ended broadcast while the next one was live](n16-previous-broadcast-offered.md)
- [N17: joins were offered a variant of only gaps](n17-variant-of-only-gaps.md)
- [N18: a rendition that stopped or left the ladder froze its viewers, with status 200](n18-viewers-of-a-stopped-rendition.md)
- [N19: the open segment's key or initialization section was listed and got 404](n19-resource-of-open-segment.md)
- [N20: video.js never started on a stream with a separate audio playlist](n20-videojs-separate-audio.md)
- [N21: a briefly unlisted variant of a pull never returned, or got another variant's bytes](n21-pull-omitted-variant.md)
- [N22: one 503 stranded every viewer of a pull whose playlist names hold a session ID](n22-pull-session-in-names.md)
- [N23: upward switches used up the reserve](n23-switches-use-reserve.md)
- [N24: an empty list entry passed `validate` and panicked every edge](n24-empty-list-entry.md)
- [N25: paused players kept evicted segments in memory](n25-paused-players-retain-segments.md)
- [N26: every server died of SIGPIPE when its log reader exited](n26-closed-log-pipe.md)
- [N27: a refused subtitle segment after a restart crashed the publisher](n27-refused-subtitle-panic.md)
- [N28: one failed accept closed the ingest port for good](n28-failed-accept.md)
- [N29: a reload with an unreadable SRT passphrase file stopped the stream](n29-unreadable-passphrase.md)
- [N30: idle connections without a token locked the encoder out](n30-idle-connections.md)
- [N31: a revoked ingest token still changed the stream](n31-revoked-ingest-token.md)
- [N32: a pull logged the origin's tokens](n32-pull-logs-tokens.md)
- [N32: tokens reached the log and other streams' clients](n32-tokens-in-logs.md)
- [N33: an OpenSSH or UTF-16 public key acted as an HMAC secret](n33-public-key-as-secret.md)
- [N34: a confirmed revocation was lost when an origin was replaced](n34-lost-revocation.md)
- [N35: a restarted node answered a revoked subject before it had the revocations](n35-served-before-revocations.md)
- [N36: behind a local proxy, the publisher's status and metrics needed no token](n36-status-behind-proxy.md)
- [N37: a pause of the common source caused a takeover](n37-common-pause-causes-takeover.md)
- [N38: after an origin had moved, a takeover waited for silence](n38-presence-on-added-origin.md)
- [N39: two publishers exceeded window.max_bytes for good](n39-disputed-reservations.md)
- [N40: an idle stream, or one whose publisher was replaced, could not be ended](n40-idle-stream-cannot-end.md)
- [N41: delta updates omitted `METHOD=NONE`](n41-delta-keeps-old-key.md)
- [N42: an edge that was loading or catching up answered 404 or 400 for what another listed](n42-lagging-edge-answers-404.md)
- [N43: with `cut_through`, an interrupted transfer blocked joins, caused second fetches or marked healthy parents corrupt](n43-interrupted-cut-through.md)
- [N44: a failover to a cold zone behind narrow links took up to 7.6 s](n44-cold-backup-exceeds-6-seconds.md)
- [N45: a script's first playlist had `PART-HOLD-BACK` below twice `PART-TARGET`](n45-part-hold-back-too-short.md)
- [N46: Shaka Player could not load subtitles with content steering](n46-shaka-subtitles-with-steering.md)
- [N47: a 7 s network loss ended the segrelay player with `denied`](n47-player-denied-after-network-loss.md)
- [N48: the documented HAProxy gave no `Retry-After` and no CDN overflow](n48-haproxy-full-edges.md)
- [N49: with the sample caches, a 2 s edge crash ended hls.js](n49-sample-caches-one-edge.md)
- [N50: players that overflowed to the CDN defeated its cache](n50-cmcd-defeats-cache.md)
- [N51: reservations ended in an encoder outage or during gaps](n51-reservation-ends-early.md)
- [N52: an audio-only variant released the video's reservation](n52-audio-only-variant.md)
- [N53: nobody kept a reserve for a larger edge that is alone in its zone](n53-reserve-for-lone-edge.md)
- [N54: one refused join made empty edges refuse every `/join`](n54-refused-join-blocks-other-streams.md)
- [N55: a disabled edge drained its viewers to a dead edge, and steering ignored its failure](n55-disabled-edge.md)
- [N56: an edge with an older cluster file sent joins to a removed or replaced edge](n56-older-cluster-file.md)
- [N57: a healthy edge redirected sessions to one that answered 403](n57-redirect-to-403.md)
- [N58: at `max_connections`, a running download was reset instead of an idle connection](n58-eviction-resets-download.md)
- [N59: a viewer who rewound got 429 for listed 6 s segments](n59-rewind-gets-429.md)
- [N60: the session limit ended a subject's only session, or the newer one](n60-wrong-session-ended.md)
- [N61: the session limit stopped after 65,536 accounts, and `session restore` freed no slot](n61-full-rule-tables.md)
- [N62: a shared session got its byte rate again on every edge](n62-byte-rate-on-every-edge.md)
- [N63: a binary HMAC secret was trimmed](n63-trimmed-binary-secret.md)
- [N64: connections with one clock stayed up to 2 s apart](n64-shifted-connections.md)
- [N65: a lost keyframe in the probe raised the target duration](n65-probe-counts-loss.md)
- [N65: the publisher dropped SRT packets that it had received](n65-srt-read-queue.md)
- [N66: the layout ignored tracks that the PMT or the moov box declared](n66-declared-tracks.md)
- [N67: one unanswered segment stopped a pull for 9.5 s](n67-pull-hung-segment.md)
- [N68: a slightly late keyframe split a segment](n68-late-keyframe.md)
- [N69: an fMP4 broadcast of over 46 minutes never ended](n69-fmp4-large-index.md)
- [N70: one lost SRT packet closed the connection if payloads were not multiples of 188 bytes](n70-srt-unaligned-loss.md)
- [N71: 64 ms of timestamp jitter lost half of the audio](n71-rtmp-audio-jitter.md)
- [N71: audio lost sync if its frames straddled PES packets](n71-srt-straddling-audio.md)
- [N72: one malformed sequence header stopped the video for good](n72-malformed-sequence-header.md)
- [N72: SRT video never started if its only SPS preceded the first PMT](n72-srt-media-before-pmt.md)
- [N73: the pixel aspect ratio and HE-AAC signalling were dropped](n73-dropped-signalling.md)
- [N74: H.265 with sub-layer levels was refused](n74-h265-sub-layers.md)
- [N74: pictures without a PTS were merged, and valid RTMP messages closed the connection](n74-valid-containers.md)
- [N75: one cue started several ad breaks](n75-repeated-cues.md)
- [N75: the loss of an SRT packet with only a cue was not reported](n75-srt-lost-cue.md)
- [N76: a name in a longer query, or a segment that two playlists list, was not published](n76-push-names.md)
- [N77: a pull omitted its password for absolute URIs, and followed HTTPS to HTTP](n77-pull-password-and-scheme.md)
- [N78: `status` missed a rotation that had reached no node](n78-status-misses-rotation.md)
- [N79: a publisher kept its old `window`, and `status` asked for no restart](n79-publisher-restart-unreported.md)
- [N80: nothing warned before `publisher.pem` expired](n80-publisher-certificate-expiry.md)
- [N81: `no standby` disappeared when the origins restarted](n81-forgotten-standby.md)
- [N82: nothing warned that an MPEG-TS standby cannot follow an fMP4 writer](n82-standby-format.md)
- [N82: `status --check` passed with an uncarried track](n82-status-uncarried-track.md)
- [N83: the audience's peak exceeded the viewers, and a crash lost more than a second of joins](n83-audience-miscounted.md)
- [N84: a month of audience history inflated an origin's memory and writes](n84-audience-history.md)
- [N85: the `zone` label stayed old after a reload](n85-stale-zone-label.md)
- [N86: the segrelay player called 23 s old video `live`](n86-player-calls-old-video-live.md)
- [N87: `segrelay load` passed broken runs, and failed when the encoder stopped](n87-load-verdict.md)
- [N88: `segrelay encode` exited with 0 when a whole stream was refused](n88-encode-exit-status.md)
- [N89: `add-nodes` assigned a used port, and `validate` accepted it](n89-add-nodes-used-port.md)
- [N90: 901 edges gave the regionals 9 to 16 children each](n90-uneven-children.md)
- [N91: four error statuses lacked `Segrelay-Reason`, and a reversed range got 416](n91-error-responses.md)
- [N92: the edges of a cut-off zone served a frozen playlist with 200](n92-cut-off-zone-serves-stale-playlist.md)
- [N93: a standby without current video replayed 30 s of audio](n93-takeover-replays-audio.md)
- [N94: publishers alternated while the common source had no video](n94-publishers-alternate-without-video.md)
- [N95: the burst after an outage of the publisher's link isolated every edge](n95-burst-isolates-every-edge.md)
- [N96: a takeover from a late encoder omitted media](n96-late-encoder.md)
- [N97: default Shaka Player stopped within seconds on a packaged stream with one audio track](n97-shaka-multiplexed-audio.md)
- [N98: players ended when a variant gained or lost its audio track](n98-audio-layout-changes.md)
- [N99: the sample nginx stopped coalescing reloads of segments over 5 s](n99-nginx-lock-timeout.md)
- [N100: the segrelay player joined once a second if it could not decode the stream](n100-player-rejoin-loop.md)
- [N101: an encoder with 32 renditions that restarted in a new directory was refused for good](n101-stale-playlists-at-the-limit.md)
- [N102: a long fragment of one track counted as a pause of the others](n102-long-fragments.md)
- [N103: a takeover transferred the open segments twice](n103-open-segments-transferred-twice.md)
- [N104: the short segments of a takeover ended the new writer's lease](n104-short-segments-expire-new-lease.md)
- [N105: a takeover of parts waited two segments after an origin crash](n105-parts-after-origin-crash.md)
- [N106: a machine without a running edge kept or took its floating address](n106-dead-edge-keeps-address.md)
- [N107: joins looped at a neighbor that held the address](n107-joins-loop-at-neighbor.md)
- [N108: a neighbor forwarded the lost edge's viewers to itself](n108-neighbor-forwards-to-itself.md)
- [N109: a parent that had been suspended isolated its edges later](n109-suspended-parent-isolates-edges.md)
- [N110: an unsaved alert after the origins expired a stream at different times](n110-uneven-expiry.md)
- [N111: the counter of rejected uploads fell and rose](n111-rejection-counter.md)
- [N112: the documented HAProxy timed out the reloads of segments over 2 s](n112-haproxy-long-reloads.md)
- [N113: a stream above the origins' limit was discarded silently](n113-stream-limit.md)
- [N114: a key that rotated under one name stopped the stream](n114-key-rotation-under-one-name.md)
- [N115: an RTMP ladder whose encoders restarted in turn stayed ended](n115-restarted-ladder-stays-ended.md)
- [N116: a restarted edge answered 410 for a renamed rendition](n116-cold-edge-refuses-renamed-rendition.md)
- [N117: the redirect from a stopped variant lowered the viewer's MSNs](n117-redirect-lowers-msn.md)
- [N118: the only audio playlist got 410 while its connection was late](n118-late-audio-gets-410.md)
- [N119: a second HLS encoder with other names removed the audio group](n119-second-encoder-replaces-ladder.md)
- [N120: the second of two HLS encoders took over with the wrong section, or not at all](n120-second-encoder-wrong-section.md)
- [N121: with two HLS encoders at one URL, an ended stream resumed](n121-ended-stream-resumes.md)
- [N122: an upgrade by the runbook suspended the session limit](n122-upgrade-order.md)
- [N123: a takeover ended default Shaka Player with error 3000](n123-joined-audio-stops-shaka.md)
- [N124: the session limit ended both of two simultaneous sessions](n124-both-sessions-ended.md)
- [N125: no reserve was kept for the viewers of a disabled edge](n125-no-reserve-for-a-disabled-edge.md)
- [N126: a refused switch was admitted into the backup edge's reserve](n126-refused-switch-at-the-backup.md)
- [N127: a page reload ended the session of another device](n127-reload-ends-other-session.md)
- [N128: a failed-over viewer got 410 for the video that it played](n128-audio-variant-before-video.md)
- [N129: `/join` refused a small stream that fitted](n129-join-of-a-cold-stream.md)
- [N130: a new session limit ended a subject's only session](n130-new-limit-ends-only-session.md)
- [N131: `audience --since` omitted up to 10 minutes after a day](n131-since-omits-merged-interval.md)
- [N132: `stream end` during an outage of the writer's site stopped the next broadcast](n132-next-broadcast-stops-after-site-outage.md)
- [N133: a healed standby site replayed its outage to all viewers](n133-healed-site-replays-outage.md)
- [N134: a standby with a new rendition replayed its backlog](n134-new-rendition-replays-backlog.md)
- [N135: a variant that returned had lower MSNs than its siblings](n135-returning-variant.md)
- [N136: renamed playlists froze the viewers of separate audio for seven segments](n136-renamed-audio-freezes.md)
- [N137: an edge with an older file sent joins to a dead edge whose zone had changed](n137-dead-edge-of-a-changed-zone.md)
- [N138: a reload advertised a listen address that needs a restart](n138-url-before-its-restart.md)
- [N139: a rejected upload's path disclosed the token](n139-token-in-an-upload-path.md)
- [N140: a standby of the earlier release reused MSNs during an upgrade](n140-old-standby-ignores-skip.md)
- [N141: with long segments, a viewer who returned from its backup edge counted twice](n141-returning-viewer-counts-twice.md)
- [N142: `status --check` passed a rotation that missed a disabled edge](n142-rotation-misses-disabled-edge.md)
- [N143: default Shaka Player with parts froze after a publisher outage](n143-shaka-freezes-after-outage.md)
- [N144: one failed receive call stopped the SRT port for good](n144-srt-port-stops.md)
- [N145: an arriving viewer of whole segments waited for the next segment](n145-arriving-viewer-waits.md)
- [N146: a second HLS encoder still left its initialization section on the first one's segments](n146-second-encoder-leaves-section.md)
- [N147: `load` reported a missing segment if it stopped during a switch](n147-load-stops-during-switch.md)
- [N148 and N158: a site outage just after a pause of the source delayed the takeover](n148-pause-delays-takeover.md)
- [N149: after a skip of MSNs, a restarted edge answered 404 for saved segments](n149-saved-segments-below-skip.md)
- [N150: after a long backlog, the publisher discarded a running encoder's files](n150-backlog-stops-fmp4-stream.md)
- [N151: queued uploads were reported as lost although they were published](n151-backlog-reports-false-losses.md)
- [N152: queued uploads were taken for an encoder restart](n152-backlog-taken-for-restart.md)
- [N153: after `stream end`, a broadcast with an earlier one's playlist names was discarded](n153-earlier-names-stay-ended.md)
- [N154: valid HTTP/2 settings crashed an edge with the portable transport](n154-http2-settings-crash.md)
- [N155: a replaced origin was ready before it had saved the audience figures](n155-figures-not-saved-when-ready.md)
- [N156: a standby behind a very slow site link took the stream from a healthy writer](n156-slow-standby-site-takes-stream.md)
- [N157: `status` missed a publisher with an old cluster file](n157-publisher-with-old-cluster-file.md)
- [N159: caches forwarded every request for a withdrawn preload hint](n159-withdrawn-hint-not-shared.md)
- [N160: the segrelay player stayed `ended` through a broadcast that lacked its rendition](n160-player-stays-ended.md)
- [N161: the documented HAProxy timed out Chromium's held reloads](n161-haproxy-times-out-held-requests.md)
- [N162: GStreamer froze if it joined at a broadcast's first segment](n162-gstreamer-joins-at-first-segment.md)
- [N163: an outage of both origins isolated edges during an upgrade](n163-origin-outage-during-upgrade.md)
- [N164: video.js returns to the default audio language after an edge crash](n164-videojs-loses-language.md)
- [N165: a node that had passed a later writer's end never ended its playlist](n165-end-below-the-head.md)
- [N166: through a CDN, a stopped variant froze ffmpeg and mpv](n166-stopped-variant-behind-cdn.md)
- [N167: a late edge moves older viewers before newer ones](n167-order-of-moves.md)
- [N168: the loss of a larger edge refused watching viewers](n168-reserve-of-unequal-edges.md)
- [N169: an ended stream resumed after its publisher was suspended](n169-suspension-resumes-ended-stream.md)
- [N170: a takeover or a publisher restart made silence the default audio](n170-silence-becomes-default-audio.md)
- [N171: a publisher restart restored the replaced encoder's initialization section](n171-restart-restores-replaced-section.md)
- [N172: the redirect from a stopped variant ignored CODECS](n172-redirect-ignores-codecs.md)
- [N173: audio was redirected to another language or track](n173-redirect-to-other-audio.md)
- [N174: a full edge refused the variant to which it had redirected a viewer](n174-full-edge-refuses-replacement.md)
- [N175: a rename with 1% more BANDWIDTH moved viewers one variant down](n175-rename-lowers-variant.md)
- [N176: a slow writer's site with one of two shields kept the stream, or took it back](n176-slow-site-with-two-shields.md)
- [N177: a takeover directly after a socket's backlog replayed the outage](n177-backlog-replayed-at-takeover.md)
- [N178: a restarted pull of a single-file playlist repeated or omitted segments](n178-single-file-pull-restart.md)
- [N179: when earlier playlist names returned, their viewers briefly got an older playlist](n179-returning-names-list-old-gaps.md)
- [N180: a pause gave one of two HLS encoders the other's initialization section](n180-pause-swaps-sections.md)
- [N181: default Shaka Player with parts stalled repeatedly behind a cache](n181-shaka-falls-behind-cached-reloads.md)
- [N182: viewers of an edge that loses most of its CPU fall over 6 s behind](n182-slow-edge-exceeds-six-seconds.md)
- [N183: an encoder that returned after one with other names got lower MSNs](n183-returning-encoder-has-lower-msns.md)
- [N184: the verifying nginx opened a stream whose name differed only in case](n184-open-stream-ignores-case.md)
- [N185: a cached redirect carried one viewer's CMCD](n185-shared-redirect-has-cmcd.md)
- [N186: a reload that changed a tier's peer_listen stopped the stream](n186-reloaded-peer-listen.md)
- [N187: while a listen change waited for a restart, new sessions got the closed port as their backup](n187-closed-backup-after-reload.md)
- [N188: an edge with room refused joins of a small stream](n188-reserve-counted-in-other-viewers.md)
- [N189: with a clock offset between two edges, the session limit ended both sessions, or the newer one](n189-session-limit-with-clock-offset.md)
- [N190: the default audio rendition stopped after a takeover by an encoder without audio](n190-default-audio-stops-after-takeover.md)
- [N191: a remembered variant refused a viewer, and without it a resumed session took the reserve](n191-stale-variant-refuses-viewer.md)
- [N192: a redirected viewer got 410 for the variant that it was playing](n192-redirected-viewer-is-refused.md)
- [N193: a takeover omitted a segment whose date was not later than the writer's](n193-takeover-skips-earlier-dates.md)
- [N194: a standby with new separate audio replayed its backlog](n194-new-audio-replays-backlog.md)
- [N195: one segment above the budget cost a rendition its whole reservation](n195-oversized-segment-ends-reservation.md)
- [N196: ffmpeg could get 410 for its fixed rendition when it arrived at a full edge](n196-fixed-rendition-refused-at-arrival.md)
- [N197: a restarted HLS encoder was taken for its dead predecessor](n197-restart-taken-for-predecessor.md)
- [N198: an edge at 1% of its capacity refused joins, because it timed a wait as a download](n198-wait-timed-as-download.md)
- [N199: the sample nginx waited 60 s for a silent edge](n199-nginx-waits-for-silent-edge.md)
- [N200: a resumed single-file pull repeated or omitted segments](n200-single-file-pull-resumes-at-wrong-segment.md)
- [N201: a reloaded peer_listen was unreachable for new processes and commands](n201-pending-peer-listen.md)
- [N202: long subtitle segments delayed a restart with other names](n202-long-subtitles-delay-restart.md)
- [N203: a publisher restart before the first segment lost the initialization section](n203-restart-before-first-segment.md)
- [N204: a standby behind a slow site link took the stream from a healthy writer, if the site had a shield](n204-slow-standby-site-with-a-shield.md)
- [N205: an earlier EXT-X-ENDLIST ended the next encoder's stream during an outage](n205-earlier-endlist-ends-outage.md)
- [N206: a variant that returned after shorter segments stayed below its sibling](n206-returning-variant-below-sibling.md)
- [N207: a change of names within a segment of parts skipped that segment](n207-rename-skips-open-segment.md)
- [N208: one lost upload moved a full edge's viewers into the reserve for good](n208-gap-moves-viewers-into-the-reserve.md)
- [N209: one 503 made the sample nginx drop its only healthy edge](n209-nginx-drops-healthy-edge.md)
- [N210: a lone origin with an empty disk dropped the revocations](n210-empty-origin-drops-revocations.md)
- [N211: between the two origins' upgrades, the session limit ended both sessions](n211-mixed-origins-end-both-sessions.md)
- [N212: a drain ended before a player of long segments had reloaded](n212-drain-misses-players-of-long-segments.md)
- [N213: Ctrl-C made `load` report missing segments](n213-interrupted-load.md)
- [N214: after `EXT-X-ENDLIST` within a segment, that segment waited for the grace period](n214-end-list-within-segment.md)
- [N215: `load` blamed the relay for a session that ended in an encoder outage](n215-load-outage-at-session-end.md)
- [N216: a reloaded part_duration was pending without a report](n216-reloaded-part-duration.md)
- [N217: a takeover beside a paused origin stalled all viewers of parts](n217-survey-awaits-the-peer.md)
- [N218: after a change of names, gaps in the only audio ended the earlier viewers](n218-gaps-after-rename-get-410.md)
- [N219: after a restart with other names, the variants stayed one MSN apart](n219-renamed-variants-one-msn-apart.md)
- [N220: `status` hid the problems of a disabled edge that still ran](n220-disabled-node-problems-hidden.md)
- [N221: the operator's certificate expired without a warning](n221-operator-certificate-expiry.md)
- [N222: a next broadcast with longer segments caused a takeover from a healthy writer](n222-longer-segments-cause-takeover.md)
- [N223: the segrelay player froze after an edge crash in a browser that wrongly reports being offline](n223-player-freezes-when-browser-reports-offline.md)
- [N224: JavaScript players could not leave a variant whose attributes equal another's](n224-identical-variants-are-merged.md)
- [N225: a quick restart under another playlist name got no discontinuity](n225-restart-under-another-name.md)
- [N226: two HLS encoders that started together were taken for one](n226-encoders-that-start-together.md)
- [N227: a pull that caught up across an encoder restart gave earlier segments the later key](n227-pull-backlog-gets-overwritten-key.md)
- [N228: a variant that a quick restart added joined the previous run](n228-added-variant-joins-previous-run.md)
- [N229: a viewer who moved to a late edge got a playlist that ended earlier](n229-late-edge-ends-earlier.md)
- [N230: a held preload hint got 503 although the viewer's other edge was no better](n230-hint-refused-for-a-dead-backup.md)
- [N231: an origin that restarted with a new session limit ended a subject's only session](n231-restarted-origin-ends-only-session.md)
- [N232: a second takeover with a skip omitted the standby's backlog](n232-skip-omits-backlog.md)
- [N233: a ladder change during an outage with a held socket merged two encoders into one run](n233-ladder-change-in-backlog.md)
- [N234: an HLS encoder that restarts just before `stream end` resumes the stream](n234-restart-just-before-end.md)
- [N235: the documented HAProxy passed on an isolated edge's 503](n235-haproxy-passes-503.md)
- [N236: an edge that was cut off from its parents ended the players without a backup](n236-isolated-edge-ends-players.md)
- [N237: a replaced origin was ready although it could not reach the other](n237-origin-ready-without-the-other.md)
- [N238: a second encoder's first upload made the first encoder look restarted](n238-second-encoder-makes-first-look-restarted.md)
- [N239: after an ended broadcast, the next one waited for the previous writer](n239-ended-writer-keeps-lease.md)
- [N240: a standby with only subtitles took the stream](n240-subtitles-claim-the-stream.md)
- [N241: a zone change that only the upper tiers had reloaded refused joins](n241-zones-of-the-upper-tiers.md)
- [N242: a pending peer_listen isolated a restarted edge](n242-pending-peer-listen-isolates-edge.md)
- [N243: default video.js does not fire `ended` at the end of a broadcast](n243-videojs-never-ends.md)
- [N244: video.js with parts and separate audio freezes at some edge crashes](n244-videojs-overwrites-its-buffer-at-a-failover.md)
- [N245: a second HLS encoder with an equal initialization section never took over](n245-equal-section-blocks-takeover.md)
- [N246: a forwarded viewer was refused although its first edge had room](n246-visited-edge-with-room.md)
- [N247: after a healed split with relays on both sides, viewers repeated up to 4 s](n247-tiers-subtract-the-stall.md)
- [N248: under load, a takeover repeated more than a segment, or omitted media](n248-takeover-under-load.md)
- [N249: arrivals with a high variant locked out the remaining viewers of a failed edge](n249-arrivals-locked-out-by-higher-variants.md)
- [N250: an edge admitted 1.25 times what a configured reserve could take over](n250-configured-reserve-is-overbooked.md)
- [N251: the documented HAProxy repeated timed-out reloads on every edge](n251-haproxy-repeats-held-reloads.md)
- [N252: a confirmed revocation was not yet durable](n252-rename-without-directory-sync.md)
- [N253: add-nodes replaced a symbolic link to the cluster file](n253-symbolic-link-is-replaced.md)
- [N254: an edge did not recognize its own URL with a default port or capitals](n254-own-host-with-default-port.md)
- [N255: the stream stayed stopped after one of two tied encoders had gone](n255-tie-outlasts-second-encoder.md)
- [N256: withheld segments got the next encoder's initialization section](n256-withheld-segments-get-next-section.md)
- [N257: encoders with other playlist names that started together shared a section](n257-simultaneous-ladders-share-section.md)
- [N258: the survivor of two identical encoders repeated its playlist](n258-surviving-twin-repeats-window.md)
- [N259: an overlapping fMP4 restart gave one variant gaps](n259-overlapping-restart-gaps.md)
- [N260: `load` blamed the relay for the segment within which an encoder crashed](n260-load-blames-relay-for-open-segment.md)
- [N261: a healthy link counted as slow, and the next takeover took 12 s](n261-healthy-link-counts-as-slow.md)
- [N262: a standby that caught up omitted a common lag](n262-standby-that-catches-up-omits-media.md)
- [N263: switches on an edge without a limit exceeded the other edge's reserve](n263-switches-exceed-the-others-reserves.md)
- [N264: a return to longer segments still replaced a healthy writer](n264-return-to-longer-segments.md)
- [N265: `load` blamed the relay if the segment that stayed open was a viewer's last](n265-session-ends-after-open-segment.md)
- [N266: an encoder's burst revived its killed predecessor](n266-burst-revives-killed-encoder.md)
- [N267: a restarted encoder's first burst lost a segment](n267-first-burst-loses-a-segment.md)
- [N268: a takeover omitted the last segment of a trailing rendition](n268-takeover-omits-trailing-audio.md)
- [N269: a stream never ended if its writer was lost during the grace period](n269-writer-lost-in-grace-period.md)
- [N270: an edge whose link had collapsed kept its last nine viewers](n270-slow-edge-keeps-its-last-viewers.md)
- [N271: a restart after one segment gets no discontinuity if the new encoder pauses](n271-restart-after-one-segment.md)
- [N272: a lagging origin jumped over segments that its peer held](n272-lagging-origin-jumps.md)
- [N273: an idle edge offered the ended broadcast's ladder to a join of the next one](n273-idle-edge-offers-ended-ladder.md)
- [N274: a grant ignored a failed copy of open parts, and one MSN got two segments](n274-failed-copy-of-parts.md)
- [N275: an encoder that restarted within its first segment was withheld for good](n275-restart-within-first-segment.md)
- [N276: a resent initialization section delayed every segment by 200 ms](n276-resent-section-delay.md)
- [N277: a restart after a long run dropped its first listed window](n277-restart-after-a-long-run.md)
- [N278: an encoder restart within a backlog lost the new process's segments](n278-restart-within-a-backlog.md)
- [N279: in a crash loop, a segment got another process's initialization section](n279-crash-loop-swaps-sections.md)
- [N280: continued numbers mixed the parts of two processes in one segment](n280-continued-numbers-mix-parts.md)
- [N281: a takeover repeats audio that was ahead](n281-takeover-repeats-leading-audio.md)
- [N282: numbers jump when an origin fails while the writer's link is slow](n282-skip-beside-failed-origin.md)
- [N283: the documented settings of video.js missed some ends of a broadcast](n283-videojs-cached-duration.md)
- [N284: an edge answered 400 or 404 for MSNs that its parents had not announced yet](n284-unannounced-msn-gets-400.md)
- [N285: a segment that arrived during its lookup got 404](n285-segment-arrives-during-lookup.md)
- [N286: `load` excused a slow takeover that omitted the standby's backlog](n286-load-excuses-takeover-that-omits-backlog.md)
- [N287: a slow origin replaces a healthy writer just after the other origin has restarted](n287-slow-origin-replaces-healthy-writer.md)
- [N288: a stream that was removed from `allowed_streams` could not be ended](n288-unlisted-stream-cannot-be-ended.md)
- [N289: a delayed segment got the next key of the same name](n289-delayed-segment-later-key.md)
- [N290: a segment whose key was lost or late got another key](n290-lost-key-upload.md)
- [N291: a process whose initialization section was lost got another process's](n291-lost-section-upload.md)
- [N292: with wrapping names, an entry got the body of another cycle](n292-wrapping-names.md)
- [N293: a restart within a segment still mixed or repeated parts](n293-restart-mixes-parts.md)
- [N294: a restart after one segment was missed if its first upload was lost or slow](n294-dated-restart-lost-upload.md)
- [N295: a restart after a short run was missed if an upload was lost (partly open)](n295-short-run-lost-upload.md)
- [N296: an upload that was delayed until its name was reused could be misplaced (partly open)](n296-delay-of-a-name-cycle.md)
- [N297: a restart without a discontinuity mixes byte-range parts (open)](n297-byte-range-restart.md)
- [N298: an unpaired segment got the section of an immediate restart (partly open)](n298-immediate-restart-section.md)
- [N299: a restart made a replaced origin ready although it could not reach the other](n299-restart-makes-replaced-origin-ready.md)
- [N300: a pulling publisher that restarted after the broadcast reopened the stream](n300-pull-restart-revives-ended-stream.md)
- [N301: the next broadcast waited for a standby that had claimed the ended stream](n301-next-broadcast-waits-for-idle-standby.md)
- [N302: an ended encoder with numbers from the clock was published again after an outage of its publisher](n302-clock-numbers-revive-ended-stream.md)
- [N303: Shaka Player failed on a `parts.m3u8` without parts](n303-part-playlist-without-hold-back.md)
- [N304: GStreamer froze a second time, for the length of an outage](n304-gstreamer-freezes-twice.md)
- [N305: the documented HAProxy answered held steering requests with 504](n305-haproxy-times-out-steering.md)
- [N306: a delayed first segment misaligned the variants for the whole broadcast](n306-delayed-first-segment-misaligns-variants.md)
- [N307: the standby could not end a stalled stream for 12 segment durations](n307-standby-cannot-end-stalled-stream.md)
- [N308: a variant without media since a publisher restart split the encoder's next run](n308-reassigned-variant.md)
- [N309: an edge whose link fails in bursts serves playlists that are over 5 s old](n309-reconnects-restart-the-lag.md)
- [N310: mpv freezes when the sample rate of separate audio changes](n310-mpv-freezes-at-a-new-sample-rate.md)
- [N311: video.js loses its subtitles when its edge drains or crashes](n311-videojs-loses-subtitles.md)
- [N312: a cancelled `stream end` ended the stream at the next takeover](n312-cancelled-end-applies-at-takeover.md)
- [N313: a synthesised ladder kept the renditions of an earlier broadcast](n313-ended-renditions-in-a-synthesised-ladder.md)
- [N314: no alert warned before a publisher's certificate expired](n314-no-alert-for-the-publishers-certificate.md)
- [N315: `status --check` passed although a publisher reached only one origin](n315-status-misses-a-publishers-lost-origin.md)
- [N316: an outage let the writer end a stream whose standby was live](n316-end-despite-standby-after-outage.md)
- [N317: a standby that had just started to pull repeated its first segments](n317-restarted-pull-standby-repeats.md)
- [N318: hls.js ended if its edge failed just after its backup had returned](n318-steering-omits-the-returning-backup.md)
- [N319: a pull that started between two broadcasts kept the first one's ladder for 30 s](n319-restarted-pull-keeps-the-old-ladder.md)
- [N320: video.js can stop loading separate audio after an edge crash](n320-videojs-stops-its-audio-loader.md)
- [N321: the segrelay player stayed paused after a decode error](n321-player-paused-after-decode-error.md)
- [N322: the segrelay player froze when a pushed variant lost its audio](n322-player-froze-when-pushed-audio-ended.md)
- [N323: an SRT caller with unsupported options was rejected without a report](n323-srt-handshake-rejected-without-report.md)
- [N324: a gap in the only audio rendition stops three players](n324-gap-in-the-only-audio.md)
- [N325: streams that started together at the origins' limit were discarded without a report](n325-streams-race-for-the-last-slot.md)
- [N326: an RTMP connection from before `stream end` resumed the stream](n326-probing-connection-resumes-an-ended-stream.md)
- [N327: a restart of the publisher lost a rotated key, and its segments got the next one](n327-rotated-key-lost-in-restart.md)
- [N328: a pull never fetched a key again that rotates under one name](n328-pull-keeps-rotated-key.md)
- [N329: the previous broadcast's writer reported a loss when it joined the next as the standby](n329-previous-writer-reports-false-losses.md)
- [N330: a cache's delta update skipped entries that the player never had](n330-shared-delta-skips-unseen-entries.md)
- [N331: a resumed pull missed a key that rotated under one name while the publisher was down](n331-resumed-pull-misses-rotated-key.md)
- [N332: a pull waited for a key that it already had](n332-pull-waits-for-key-that-it-holds.md)
- [N333: Chromium's native player ends if its connection is reset early in a segment](n333-chromium-ends-at-a-reset-in-a-segment.md)
- [N334: an origin that was cut off answered 404 for what other nodes listed](n334-cut-off-origin-answers-404.md)
- [N335: behind a cache, Shaka Player with parts stayed frozen after a second encoder outage](n335-shaka-freezes-behind-a-cache.md)
- [N336: an edge that had just opened its port answered 404 for saved segments](n336-starting-edge-answers-404.md)
- [N337: a restarted encoder of byte-range parts lost its first segment](n337-first-byte-range-segment-lost.md)
- [N338: a persistent connection that had waited in the accept queue held a stream for 5 s](n338-persistent-connection-stays-in-the-backlog.md)
- [N339: a draining edge sent nobody to the CDN](n339-drain-ignores-the-cdn.md)
- [N340: an old request for consent fenced a healthy writer when a hung origin resumed](n340-stale-consent-fences-writer.md)
- [N341: the documented upgrade of two neighbors closed both floating addresses](n341-upgrade-of-neighbors.md)
- [N342: `status` missed a publisher that had not been upgraded](n342-status-misses-old-publisher.md)
- [N343: `status` confused two credential generations with one number](n343-two-generations-with-one-number.md)
- [N344: hls.js with parts froze when it was sent to the CDN](n344-playlist-start-moves-back-at-the-cdn.md)
- [N345: an origin whose link has twice the stream's rate never catches up (open)](n345-lagging-origin-never-catches-up.md)
- [N346: replacing an edge's machine split its pair of neighbors without a report](n346-replaced-machine-splits-neighbors.md)
- [N347: without a backup pathway, default hls.js ends when the variants of a ladder stop in turn](n347-hlsjs-ends-at-a-second-stopped-variant.md)
- [N348: mpv freezes when multiplexed AAC changes from stereo to 5.1](n348-mpv-freezes-at-a-new-channel-count.md)
- [N349: with an SRT latency above about 5 s, a clean stop lost the last seconds](n349-long-srt-latency-loses-the-end.md)
- [N350: a relay that began to follow during a takeover with a skip omitted the standby's backlog](n350-new-follower-omits-backlog.md)
- [N351: a pull's discarded start gave the renditions different discontinuity sequence numbers](n351-discarded-start-splits-discontinuity-sequences.md)
- [N352: a late fMP4 rendition stalled a running pull](n352-late-fmp4-rendition-stalls-running-stream.md)
- [N353: a pull omitted a backlog whose section was never overwritten](n353-backlog-with-unchanged-section-is-omitted.md)
- [N354: a pull's wait after an outage turned one variant into gaps](n354-wait-after-expiry-turns-a-variant-into-gaps.md)
- [N355: a SAMPLE-AES key that changed at a discontinuity lost segments whose key was known](n355-sample-key-change-at-a-discontinuity.md)
- [N356: origins that cannot reach each other each count only their own subtree (open)](n356-separated-origins-count-half.md)
- [N357: the sample caches forwarded every CORS preflight request](n357-caches-forward-preflights.md)
- [N358: after a broadcast that ran faster than real time, the next one's dates were ahead of the clock](n358-fast-rehearsal-shifts-next-broadcast.md)
- [N359: `stream takeover` reported success on a publisher that reached no origin](n359-takeover-succeeds-without-an-origin.md)
- [N360: after a restart of the publisher, every rotation of a wrapped key stalled the stream](n360-wrapped-key-waits-at-every-rotation.md)
- [N361: a successful retry of a wrapped key stopped the stream](n361-retried-wrapped-key-stops-stream.md)
- [N362: a failed `stream takeover` applied when the link healed](n362-failed-takeover-applies-later.md)
- [N363: ffmpeg and mpv skip a segment when their stopped variant returns](n363-ffmpeg-skips-when-its-variant-returns.md)
- [N364: default Shaka Player freezes when two variants stop in turn](n364-shaka-freezes-at-a-second-stopped-variant.md)
- [N365: with separate audio, default video.js freezes when its variant stops](n365-videojs-freezes-when-its-variant-stops.md)
- [N366: an outage of the key server lost all but the last four withheld segments](n366-key-outage-drops-withheld-segments.md)
- [N367: a restarted encoder's first two segments were published in reverse order](n367-first-segments-in-reverse-order.md)
- [N368: a segment got the initialization section of the previous process](n368-section-of-previous-process.md)
- [N369: a backlog after a short run gave each rendition four gaps](n369-backlog-after-short-run-causes-gaps.md)
- [N370: an overlapping restart that ended with `EXT-X-ENDLIST` gave gaps](n370-overlapping-restart-with-endlist-causes-gaps.md)
- [N371: an immediate restart lost a segment of parts](n371-immediate-restart-loses-segment-of-parts.md)
- [N372: default Shaka Player with whole segments freezes after a second encoder outage](n372-shaka-freezes-after-a-second-outage.md)
- [N374: a rejected upload at the start of a pull discarded another rendition's first segments](n374-rejected-upload-discards-another-rendition.md)
- [N375: a rewritten header had every segment published twice](n375-rewritten-header-repeats-segments.md)
- [N376: a segment that waits for its section can get a second encoder's key (open)](n376-waiting-segment-gets-second-encoders-key.md)
- [N377: a second encoder of one shared variant can give another variant gaps (open)](n377-second-encoder-causes-gaps-in-unshared-variant.md)
- [N378: `status --check` failed for good after an edge with a neighbor was disabled and stopped](n378-disabled-neighbor-fails-status.md)
- [N379: a constant SAMPLE-AES key before `EXT-X-MAP` lost a resumed pull's backlog](n379-sample-key-before-map-loses-backlog.md)
- [N380: a takeover replayed an outage if the encoder's persistent connection had a round trip of over 50 ms](n380-round-trip-ends-the-backlog.md)
- [N381: after a fast rehearsal, the publishers' timestamps differed, and a takeover froze mpv](n381-standby-keeps-rehearsal-timestamps.md)
- [N382: after an overlapping restart, all segments could get the old process's section](n382-overlapping-restart-keeps-old-section.md)
- [N383: a header that is rewritten before the last part is listed loses that part (open)](n383-rewritten-header-loses-last-part.md)
- [N384: a restart within a segment of byte ranges can lose its declared discontinuity (open)](n384-byte-range-restart-loses-discontinuity.md)
- [N385: video.js froze when a draining edge redirected it to the CDN](n385-videojs-freezes-at-a-drain-to-the-cdn.md)
- [N386: unanswered requests for a constant SAMPLE-AES key delay a pull's parts (open)](n386-sample-key-request-delays-parts.md)
- [N387: a resumed pull gives audio and video different discontinuity sequence numbers (open)](n387-resumed-pull-splits-discontinuity-sequences.md)
- [N388: a new pull's renditions start on both sides of a discontinuity (open)](n388-start-wait-splits-discontinuity-sequences.md)
- [N389: a new pull with a key file that only players parse started five segments late](n389-wrapped-key-delays-start-of-pull.md)
- [N390: after a restart of the publisher, a wrapped key under one name stopped the stream](n390-wrapped-key-under-one-name-stalls.md)
- [N391: a pulled segment that is retried across an encoder restart gets the later section or SAMPLE-AES key (open)](n391-retried-segment-gets-later-section.md)
- [N392: an encoder that uploads its growing file for each part stopped the stream after its restart](n392-growing-file-stops-stream.md)
- [N393: an outage of the key at a restart left a pull's encrypted section with the old key](n393-key-outage-leaves-section-with-old-key.md)
- [N394: a pulled segment after a restart gets the old section or SAMPLE-AES key if the new one cannot be fetched (open)](n394-failed-section-request-keeps-old-section.md)
- [N395: one late upload during an overlap gave the survivor the other encoder's section](n395-delayed-overlap-keeps-other-section.md)
- [N396: a second encoder's `EXT-X-ENDLIST` leaves its section on the first one's segments (open)](n396-stopped-second-encoder-leaves-its-section.md)
- [N397: a takeover just after an outage omits what a persistent connection delivered during its catch-up (open)](n397-catch-up-is-dated-early.md)
- [N398: a takeover replays an outage if the encoder waits for each response on a new connection (open)](n398-blocking-encoder-replays-outage.md)
- [N399: an overlapping restart can still give all segments the old process's section (open)](n399-overlapping-restart-still-keeps-old-section.md)
- [N400: a JavaScript player without a backup edge ends early in a drain without room (open)](n400-script-without-a-backup-ends-at-a-drain.md)
- [K1: one MSN named two segments when every holder was unreachable](k1-msn-used-twice.md)
- [K2: saved segments got 404 after forks and below holes](k2-saved-segments-get-404.md)
- [K3: a restarted edge listed only nine segments](k3-restarted-edge-lists-nine-segments.md)
- [K4: numbers fell after a restart with only an outdated disk](k4-numbers-fall-after-restart.md)
- [K5: a playlist moved back after a relay's restart, or at a player's backup edge](k5-playlist-moves-back.md)
- [K6: dates moved ahead at each takeover](k6-dates-at-takeover.md)
- [K7: dates or discontinuities were misaligned after a restart of the publisher](k7-alignment-after-restart.md)
- [K8: delayed uploads were taken for an encoder restart, or a restart was missed](k8-false-and-missed-restarts.md)
- [K9: a restarted publisher reported published MSNs as lost](k9-false-loss-report.md)
- [K10: acknowledged uploads were lost without a report](k10-unreported-uploads.md)
- [K11: a file that changed while the publisher was down was served stale](k11-stale-restored-files.md)
- [K12: part of the timeline had no entry when a variant stopped within a segment](k12-gap-after-short-segment.md)
- [K13: playlist parameters changed during a broadcast](k13-playlist-parameters-change.md)
- [K14: SRT did not recover some losses in a connection's first second](k14-srt-first-second.md)
- [K15: an origin copied unsigned records from edges](k15-unsigned-records-from-edges.md)
- [K16: a retired credential kept its open connections](k16-retired-credential.md)
- [K17: a surge behind a proxy stalled watching viewers](k17-surge-behind-proxy.md)
- [K18: viewers stall when an edge loses 75% of its CPU or link, and a 410 ends ffmpeg and mpv](k18-lost-capacity.md)
- [K19: after a partition, an edge with room refused joins](k19-refusals-after-partition.md)
- [K20: joins time out on a full CPU instead of getting 503](k20-joins-time-out.md)
- [K21: a takeover waited up to 30 s, and a slightly slow encoder was never replaced](k21-slow-takeovers.md)
- [K22: held requests of watching viewers got 503 when parents were slow](k22-held-hint-gets-503.md)
- [K23: native players freeze at a discontinuity, or end after a pause](k23-native-players-at-discontinuities.md)
- [K24: default Shaka Player froze after a second crash, and freezes on a lost machine without a neighbor](k24-shaka-silent-edge.md)
- [K25: one oversized stream failed every edge's health check](k25-oversized-stream-fails-health.md)
- [K26: an edge that its CPU limits admitted too many, and then refused the renditions being played](k26-cpu-overfilled.md)
- [K27: some joins are refused although there is room](k27-refusals-with-room.md)
- [Lead: saved segments got 503 below three empty relays](lead-backfill-on-a-starved-machine.md)
- [Lead: backfill had no deadline](lead-backfill-without-deadline.md)
- [Lead: the failover backoff never fell while a stream was loading](lead-backoff-while-loading.md)
- [Lead: the waits for a grant exceed the lease](lead-copy-wait-exceeds-lease.md)
- [Lead: a restarted edge trusted the revocations of a cut-off parent](lead-cut-off-parent-claims-complete-revocations.md)
- [Lead: `TestSnapshotsOfTheFirstReleaseAreRestored` was reported to fail now and then](lead-flaky-snapshot-test.md)
- [Lead: `TestSplitNetworkHealsAboveBothSides` failed now and then](lead-flaky-split-test.md)
- [Lead: a forced takeover without an encoder was discarded](lead-forced-takeover-is-discarded.md)
- [Lead: a session was forwarded to an edge that is isolated for its stream](lead-forward-to-isolated-edge.md)
- [Lead: a new writer reused the MSN of a part that only the other origin held](lead-grant-misses-open-parts.md)
- [Lead: GStreamer aborted once after a gap of 2 s](lead-gstreamer-abort.md)
- [Lead: inventories with CR line ends or an extra column were refused](lead-inventory-line-ends.md)
- [Lead: single joins got `503 full` in a cluster with 8 viewers](lead-joins-refused-with-eight-viewers.md)
- [Lead: an edge accepted `nbf: 1e19`](lead-jwt-date-overflow.md)
- [Lead: kept-alive uploads fail at SIGTERM although systemd holds the socket](lead-kept-alive-uploads-at-sigterm.md)
- [Lead: an encoder that pauses for 630 s gets gaps](lead-long-encoder-pause.md)
- [Lead: failures in the long modes of the simulation and the durability tests](lead-long-simulation-and-durability.md)
- [Lead: parents that hang count more segments sent than their children stored](lead-more-segments-sent-than-stored.md)
- [Lead: viewers of parts stalled behind the sample nginx](lead-nginx-stalls-viewers-of-parts.md)
- [Lead: viewers' numbers jumped during a split network](lead-numbers-jump-during-a-split.md)
- [Lead: the origins restored each other's expired rules](lead-origins-restore-expired-rules.md)
- [Lead: outdated origin disks](lead-outdated-origin-disks.md)
- [Lead: the long check of successive broadcasts failed in two ways](lead-overlap-omits-a-segment.md)
- [Lead: overlapping encoders swap AES keys](lead-overlapping-encoders-swap-keys.md)
- [Lead: a planted fault was changed to expect another invariant](lead-planted-answer-timeout.md)
- [Lead: a polling viewer stalled for 0.2 s when an edge hung with one node of each other tier](lead-polling-viewer-stall.md)
- [Lead: the portable transport's eviction reset an HTTP/2 download](lead-portable-eviction-resets-a-download.md)
- [Lead: the portable transport kept an incomplete HTTP/2 header open](lead-portable-http2-header-timeout.md)
- [Lead: a probe over plain HTTP had no connection timeout](lead-probe-dial-timeout.md)
- [Lead: a viewer got 503 for a segment that only the recovering origin lacked](lead-recovering-origin-blocks-backfill.md)
- [Lead: relays did not lock their data directory](lead-relay-directory-lock.md)
- [Lead: an origin's report could exceed the watch's line limit](lead-report-line-limit.md)
- [Lead: `publish --help` and the manual disagreed on `--require-token`](lead-require-token-help.md)
- [Lead: RTMP continuation chunks without the extended timestamp closed the connection](lead-rtmp-extended-timestamp.md)
- [Lead: each rule resent its shard, and each probe all rules](lead-rules-resent.md)
- [Lead: the sample cache verified JWTs differently from an edge](lead-sample-cache-jwt.md)
- [Lead: `shared_url` could double the audience figures](lead-shared-url-audience.md)
- [Lead: a SIGHUP in a node's first milliseconds ends it](lead-sighup-before-the-handler.md)
- [Lead: a standby's backlog made it refuse its own encoders](lead-standby-backlog-memory.md)
- [Lead: a relay that lacked CPU time kept a hung parent](lead-starved-relay-keeps-hung-parent.md)
- [Lead: content steering sent a session to an edge that refuses its token](lead-steering-of-an-immovable-session.md)
- [Lead: a peer connection was kept after its last HTTP/2 stream ID](lead-stream-ids-exhausted.md)
- [Lead: the survey before a grant missed distant nodes](lead-survey-misses-distant-nodes.md)
- [Lead: a takeover test compared playlists of a rendition that it had not fetched](lead-takeover-test-misses-a-rendition.md)
- [Lead: two changed tests might hide a fault](lead-test-exemptions.md)
- [Lead: the status did not notice two running nodes with one name](lead-two-nodes-with-one-name.md)
- [Lead: `congestion_control: BBR` passed `validate --name`, and the node then failed to start](lead-unknown-congestion-control.md)
- [Lead: a variant without RESOLUTION counted as audio-only](lead-variant-without-resolution.md)
- [Lead: a disabled edge admitted viewers through its own `/join`](lead-disabled-edge-admits-joins.md)
- [Lead: the test of a returning address failed once](lead-flaky-address-move-test.md)
- [Lead: the lag comparison with an edge of ea79850 counts as local lag](lead-lag-call-to-an-earlier-release.md)
- [Lead: the redirect to a lower variant kept `segrelay-listed`](lead-listed-end-in-a-step-down.md)
- [Lead: `saved_msn` is null for a withdrawn rendition](lead-saved-msn-of-withdrawn-rendition.md)
- [Lead: a fenced writer neither publishes nor reports some segments](lead-unreported-segments-at-a-fence.md)
- [W3: do viewers stall when one edge loses 75% of its CPU or link?](row-w03-edge-loses-most-capacity.md)
- [W5: does a 410 for the playing rendition end playback?](row-w05-refused-playing-rendition.md)
- [W7: a playlist could end earlier at the backup edge or the CDN](row-w7-playlist-at-backup-or-cdn.md)
- [W8: numbers could fall when only a disk knew the stream](row-w8-numbers-fall.md)
- [W9: an MSN could be used twice after a split or the loss of every holder](row-w9-msn-used-twice.md)
- [W12: the documented container command ran no watchdog](row-w12-docker-run-without-watchdog.md)
- [W13: does one failure in a full network refuse a watching viewer?](row-w13-one-failure-in-a-full-network.md)
- [W14: a publisher on its own machine seemed a single point of failure](row-w14-publisher-on-its-own-machine.md)
- [W15: a takeover could wait for 30 s](row-w15-takeover-waits.md)
- [W16: does a slow relay below a slow parent leave viewers 6 s behind?](row-w16-slow-relay-and-parent.md)
- [W18: a recovering origin answers 503 for what it has yet to copy](row-w18-recovering-origin.md)
- [W20: `saved_msn` referred only to the higher epoch's records](row-w20-saved-after-takeover.md)
- [W22: a URI that one node has listed can get an error from another](row-w22-errors-for-listed-uris.md)
