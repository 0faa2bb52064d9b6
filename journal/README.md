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
| [load-generator](load-generator.md) | An own client that compares with one shared copy | About 126 µs per viewer-second instead of 570 |
| [viewer-model](viewer-model.md) | Simulated viewers behave as hls.js does | Exposed a rule that had worked only for the load generator |
| [viewer-timeouts](viewer-timeouts.md) | Simulated viewers wait 10 s, as default players do | The servers must close a silent connection; a hung zone costs 0.5 s instead of 2.2 |
| [part-stalls](part-stalls.md) | Simulated viewers of parts start as real players do | No stall in three runs of 1,300 viewers, and at most 222 ms on a hung edge; twice the viewers per core of nginx is missed |
| [benchmark-method](benchmark-method.md) | Tuned peers; a schedule instead of a controller | Runs on many machines need no control channel |
| [household-path](household-path.md) | Emulate a line per viewer; count whole cores | The first release's edge cost more than nginx there: 1,123 µs against 931 |
| [scale](scale.md) | Remove each bottleneck on the way to 974 nodes | 1.2 million viewers over plain HTTP, with a p99 of 541 ms |
| [scale-tls](scale-tls.md) | Hand viewers between load generators, and set limits by each machine's speed | 120,000 viewers over TLS, with a p99 of 410 ms instead of 541 |
| [scale-unconfigured](scale-unconfigured.md) | Sibling zones share their load; optional moves are paced | 1.2 million viewers without configured limits had 12 stalls instead of 290,041 |
