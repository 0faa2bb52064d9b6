# Design decisions

<!-- Generated by: go test ./test/reference -run Journal -update -->

## Ingest

- [Codec signalling](ingest/codec-signalling.md): The packager builds the sample entries from the bitstream itself, and a test compares them with ffmpeg's muxer. 20 of 26 real encodes differed before, and none does now.
- [Uploads that a crash loses](ingest/crash-receipts.md): Write an upload's name before answering, without fsync. A crash reports what it lost; a power cut may not.
- [Date ranges](ingest/date-ranges.md): A date range is one object, which a record lists with all of its tags or not at all. Seeded ad breaks with takeovers are whole in every playlist but for one case below, and a late hls.js viewer plays a schedule of 42 interstitials correctly.
- [RTMP, SRT and streamed fMP4](ingest/direct-ingest.md): Libraries for the transports, own readers for the containers. A part reaches an edge after 47 ms by RTMP and 74 ms by SRT.
- [AC-3, E-AC-3 and SCTE-35](ingest/dolby-and-cues.md): One audio group for each codec; SCTE-35 as date ranges. Browsers play the AAC beside Dolby audio.
- [Telling an encoder restart from a late upload](ingest/encoder-restart.md): A listed body that arrives again means a restart. 8,000 generated cases pass; one case is undetectable.
- [Frames that a connection loses](ingest/frame-losses.md): Count every dropped frame; cut holes at the shared boundaries. Frames written = published + reported.
- [Pulling an existing origin](ingest/hls-pull.md): **Superseded** in its local playlist by the run model. The puller feeds the push adapter. 6 to 8 ms more on loopback.
- [Independent tracks](ingest/independent-tracks.md): Each track probes, pauses, changes and fails by itself; silence and a frozen picture fill in. No track costs another a frame; browsers play through pauses.
- [Late variants after restarts and lost uploads](ingest/late-variants.md): Align by the encoder's listed durations and numbers. From 31 failures in 12,000 generated cases to none in 26,500.
- [200 streams through one publisher and two origins](ingest/many-streams-ingest.md): Remove two scans under locks. 200 streams pass on 8 cores, with little slack.
- [One media timeline instead of one number](ingest/media-timeline.md): Renditions share a media time and number themselves. Drifting encoders lose 0 segments instead of up to 154 of 1,666.
- [ffmpeg's segment across a publisher outage](ingest/outage-segment.md): Keep the intact start of ffmpeg's segment across an outage. Longest freeze 1.1 s instead of 2.4 s; ffmpeg 9 misses the limit with 1.9 s.
- [Cutting frames into parts](ingest/packager.md): Measure the first segment; the first keyframe after 0.74 s ends each one. Variants are cut together; one segment of delay per connection.
- [Part rules at any frame rate](ingest/part-rules.md): `PART-TARGET` follows only the configuration; a part may end within a frame; records carry the hold-back. Constant at any frame rate, for 24 ms of hold-back.
- [Keeping renditions aligned without making them wait](ingest/rendition-alignment.md): One sequence number for all renditions. **Superseded** by media-timeline.
- [Which encoder process a stored file belongs to](ingest/restored-resources.md): A stored section or key serves only an encoder that ran when it was current. No wrong file in 2,000 generated cases.
- [One model of an encoder's run](ingest/run-model.md): A run owns its sections and keys, the newer of two runs is published, and the pull passes typed segments. Scenarios with a wrong section or key fell from 28 to 2 or 3 of 1,000 with timestamps, and to 0 with run identifiers. The code did not become smaller.
- [A cached playlist or a restarted encoder](ingest/stale-pull.md): The bytes tell a cached playlist from a restart. No repeat at any age of the copy that we tried; one extra fetch.

## Storage and takeover

- [One append-only log instead of a file per segment](storage/append-only-log.md): Append the segments of all streams to one log, fsync it once per batch, and free space by punching holes. The disk's share of an origin's CPU time fell from 18% to 2%.
- [Publishers that both upload all the time](storage/dual-uploads.md): Rejected: two origins that choose between two uploads give one number two segments, and a choice that they agree on is the lease again. It could save at most 0.05 s on loopback and 0.19 s at 40 ms.
- [Epochs with two origins and no quorum](storage/epochs.md): The publisher proposes an epoch, without a quorum. Takeover with one origin down. Its lateness rule is **superseded** by lease.
- [Incremental inventories](storage/incremental-inventories.md): Send only the changed entries. 7.3 to 8.9 ms of CPU per segment instead of 8.6 to 10.8.
- [A lease renewed by delivered media](storage/lease.md): Delivered media renews the writer's lease. Slow and partly failed encoders are replaced in 2.6 to 4.6 s; before, they were not.
- [One entry for each listed number](storage/listed-numbers.md): A numbered record is never refused; a grant first collects what any tier lists; a restarted relay asks every watch. No hole, reused number or older window in the four reproduced cases.
- [A typed description of each record's media](storage/media-description.md): Records carry their broadcast, period and tracks, read once by the publisher. About 0.7 kB for a segment of five parts; nodes of cf66230 relay it unchanged.
- [One replicated object](storage/one-replicated-object.md): Each record embeds what its playlist entry needs. One replication path, for 0.2 to 1.5% more bytes.
- [One time axis for two encoders](storage/one-time-axis.md): One mapping from media time to arrival replaces seven estimators, and equal timestamps replace that mapping. Two ffmpeg encoders change over without a discontinuity or a lost frame, by all five inputs.
- [Continuing an encoder's playlist after a publisher restart](storage/publisher-restart.md): Each record names its segment in the encoder's playlist. Retried uploads are published once, a pull skips nothing, and a restart adds one discontinuity.
- [A recovery that is slow](storage/recovery.md): Serve after a bounded time; delay readiness, grants and 404s. No saved segment denied on one core; on half a core some are.
- [Saved status comes from inventories, and fsync is off the delivery path](storage/saved-status.md): Relay before the fsync; derive "saved" from inventories. A slow or full disk is off the delivery path.
- [A slow disk beside many streams](storage/slow-disk.md): No read or log write under a lock that all streams need. A call that blocks for 4 s stalls nobody; 200 streams on 8 cores remain short of CPU.
- [Per-stream byte budgets](storage/stream-budgets.md): Each rendition reserves its playlist's bytes. A large stream is refused and evicts nothing listed.
- [A takeover beside hung nodes](storage/takeover-beside-hung-nodes.md): The tier below replaces a hung origin's consent, behind a fence, and no node is awaited twice. A hung writer and origin stall nobody, where all viewers of parts stalled; with a hung node in every tier, no viewer of segments stalls.

## Between nodes

- [Failover by progress](tree/failover-by-progress.md): Leave a parent for missing progress. Hangs cost 360 to 390 ms instead of over 600; links near the stream's rate miss the 1 s target.
- [When to leave a parent](tree/failover.md): Leave a parent after fixed timeouts. **Superseded** by failover-by-progress.
- [The CPU cost of a hop](tree/hop-cost.md): Fewer wake-ups, and timer slack. 0.008 to 0.009 cores per edge instead of 0.020; with parts, 974 nodes need 89% of one machine.
- [The delay of a hop](tree/hop-delay.md): BBR, restarted between bursts; store and forward. p99 of about 210 ms over four 40 ms hops; cut-through gains 13 ms and is off.
- [The cost of an idle node](tree/idle-cost.md): Align periodic work to one timer grid. An idle edge uses 0.96% of a core instead of 1.45%. Its heartbeat interval is **superseded** by hop-cost.
- [Streams that do not wait for each other](tree/independent-streams.md): Give each stream its own lock and timer, spread the streams over connections, and remove the origin's scans. A publisher on 8 cores carries 600 streams of 1 s segments, but not 1,000.
- [Streams that share a slow link](tree/link-sharing.md): Frames and unsent bytes of about 10 ms each, instead of priorities. Beside a stream that exceeds a link of 10 Mbit/s, a small one plays with a p99 of 0.2 s, where it was refused.
- [Long links](tree/long-links.md): Erasure-coded UDP below TLS, on links of 20 ms or more. Over four hops of 160 ms with 1% loss the p99 is 0.4 s, against 2.5 to 4.8 s before and 1.5 s with tuned TCP.
- [Many streams on one cluster](tree/many-streams.md): Plan one stream at a time. A relay's CPU time halves at 50 streams; many-streams-ingest continues it.
- [Merged reports](tree/merged-reports.md): Health travels as changes, loads as one sum per zone, and details on request. Above 10,000 emulated edges an origin uses 0.11 to 0.13 cores.
- [Failover under overload](tree/overload.md): Timeouts grow with the announced scheduling delay. 0 to 2 failovers instead of about 1,100. Its formula is **superseded** by failover-by-progress.
- [Parent ranking](tree/parent-ranking.md): Stable matching on a rendezvous hash. 15 edges per regional; a failure adds 1 or 2 to a sibling.
- [Parts through the tree](tree/parts.md): Relay verified parts, then only the rest of the segment. No cost for streams without parts; 1.16 times nginx's efficiency, against a target of 2.
- [The protocol between nodes](tree/peer-protocol.md): One HTTP/2 connection, exact numbers, one goroutine for all fetches. A failover needs no handshake.
- [10,000 real edges](tree/ten-thousand-edges.md): Two runs, both invalid by their generators' lag. In the second, the control traffic met its targets at the peak, and an origin used 0.35 cores against a target of 0.3.
- [Queries down the tree, and probes in a stall](tree/tree-queries.md): Heads and status are asked for on the existing connections, and answers stream up. Only the highest tier in doubt probes. A stall no longer raises the tree's CPU use.

## Playlists and players

- [A lost machine becomes a closed connection](players/address-takeover.md): A neighbor takes a lost machine's address, serves it, and probes its connections. No default player of whole segments freezes; the address alone makes hls.js worse.
- [Chromium's native player at a start and after a pause](players/chromium-resume.md): Hold a reload of Chromium's player until a new segment is listed, and serve its video and audio playlists together. It no longer ends with a parse error at a start or after a short pause.
- [The demo stream and the watch page](players/demo-stream.md): Repeat an embedded clip with advancing timestamps. Moving video without ffmpeg, in 411 kB.
- [A playlist that keeps every player alive through an encoder outage](players/encoder-outage.md): Remove the oldest entry every 2.7 s of an outage. Six players and the ExoPlayer model resume after 60 s.
- [ExoPlayer's fatal errors, as a model](players/exoplayer.md): Test against a model of ExoPlayer's source. Six rules are checked; ExoPlayer itself was not run.
- [Latency after a freeze](players/latency-recovery.md): Browsers get a short playlist of parts, and a disconnect releases the lease. Default Shaka Player keeps its latency through a crash of the encoder, but not through a freeze of under 3 s.
- [Part duration, and latency in real players](players/part-duration.md): Parts of 200 ms. 0.6 to 0.8 s from capture to screen on loopback.
- [Rendition switches with parts](players/part-hold-back.md): A ladder's hold-back covers a keyframe interval. Default Shaka Player played ten minutes and 46 switches at 1.39 s without a freeze.
- [Measuring what default players display](players/player-benchmark.md): Measure default players by the frames that they display. At c15e4e7 a silent edge froze Shaka Player for 9 to 10 s.
- [Moving real players off a failed edge](players/player-failover.md): Backup variants and content steering. Default hls.js and video.js leave a hung edge; Shaka Player needs settings.
- [Which clients get another playlist than the standard one](players/player-identification.md): Identify a player only by a header field that its own code sends. Safari and televisions get the standard playlists, and no client bypasses admission.
- [What the player may call live](players/player-states.md): Video is live once the playlist has grown. No clock is needed, and old video is not shown as live.
- [Playlists are rendered from self-contained records](players/playlist-rendering.md): Render from self-contained records. A cold node renders the same bytes.
- [Surviving an encoder outage: the answer to a blocking reload that times out](players/reload-timeout.md): A reload that times out gets the present playlist. **Superseded** by encoder-outage, except for Chrome and Firefox.
- [A session outlives both of its edges](players/scale-in.md): Steering replaces a departed edge with a pathway clone, or with a pathway under a shared name for players that cannot use one. Default hls.js, Shaka Player and video.js freeze for at most 0.1 s through four drains; Shaka Player needs the name.
- [A hung edge becomes a closed connection](players/silent-edge.md): A child process kills a hung edge, and does not count a wait for a CPU. Connections close within 0.7 s; default Shaka Player freezes for 0 s instead of 9.5.
- [Players that never take a backup](players/single-host-players.md): A shared host name and a watchdog. Players without failover survive a crash and a frozen process. Its watchdog is **superseded** by silent-edge.
- [Default hls.js on a hung edge, repeated failures, and a status that no player dies of](players/stalled-request.md): One 410 ends a hung request; pathways are cloned. Default hls.js is 2.1 to 2.8 s late, and survives a second crash.
- [Time to first frame in default browser players](players/startup.md): A script's playlists offer nothing that it would load before its first frame. Default players start in 0.45 to 0.61 s instead of 0.60 to 1.47 s.
- [The writer on a starved machine](players/starved-writer.md): A delay that the standby or its claim shares does not count against the writer. No takeover in 724 pauses of all links, against 5 in 242.
- [A takeover without a hole](players/takeover.md): A late part ends the lease, and the standby continues between two keyframes. No simulated viewer of parts stalls, where all did. **Superseded** in where the standby continues by one time axis, and beside a paused origin by witnesses.

## Admission and routing

- [Finding an edge's capacity without being told](capacity/admission-controller.md): Infer capacity from transfer times and a ramp. **Superseded** by reservations.
- [Routing by arrival rates](capacity/arrival-rates.md): Joins, moves and returns each take a share of their target's arrival rate. That replaced six rules, but not their lines. Most of the gain in stability is admission's.
- [Thirty days of audience figures](capacity/audience-retention.md): Fold old counters into a sum, and subtract the expired curve. A daily stream shows 30 days of sessions instead of 120.
- [Counting and revoking viewers without a coordinator](capacity/audience.md): Rising counters; admit first and end the oldest session later. Under 0.5% of an edge's CPU time.
- [One authorization step](capacity/authorization.md): Parse the route, authorize, then dispatch. Revocation holds on five routes instead of three; a token has one spelling.
- [One budget, and one decision](capacity/budget-model.md): Price bytes, requests and connections, and shed only what exceeds the present budget. An edge of phones that lost 60% of its CPU kept 30 to 49% of them, where it used to keep none.
- [Serving downstream caches](capacity/cdn.md): URLs without a session, with reserved bandwidth. 1,000 viewers through a cache, without a stall.
- [A simulation of the whole fleet](capacity/fleet-simulation.md): The real policy runs on virtual time with measured costs. It reproduced the evacuation at `697b319f`, and the collapse only in part. It is optimistic about noisy machines.
- [Tell a shared bottleneck from the viewers' own lines](capacity/hidden-bottlenecks.md): Find a full link by its constant rate, and a full proxy by the lines that it slows. No refusal on slow lines, against about 800. A surge on a traffic shaper or a proxy still stalls viewers. Its rule for a proxy is **Superseded** by proven-rate.
- [Stalls behind the edge's own queue](capacity/interface-queue.md): Keep TCP from starving viewers behind the edge's own queue. Stalled viewers on a full link fell from 6 to 13 to at most 2 of 160.
- [Admit at once, and act on lateness](capacity/lateness.md): Admit at once, fill 73%, and move viewers when a backlog grows. Half the constants, and startup p99 0.4 s instead of 2 to 10 s with slow readers. A surge behind a proxy is no longer held back. Its estimate of the CPU is **Superseded** by budget-model.
- [The remaining stalls and false refusals of a full edge](capacity/overload-stalls.md): Protect the second segment, repeat undecided joins, and spread restarts after a pause. No false refusal at a cold edge; 1 or 2 viewers still stall after some pauses.
- [540,000 phones on 60 edges: where the time goes](capacity/phones-on-sixty-edges.md): The capacity model refuses nobody and halves the startup p99, but it does not end the stalls: 13,000 to 21,000 a run, against 16,000 to 24,000 for cf66230. Every run was invalid by its generators' lag.
- [One rule behind a proxy](capacity/proven-rate.md): Joins fill 73% of the rate that viewers have provably received, and one set of timed downloads replaces four estimators. 15,000 phones on loopback had no refusal instead of 7,883. Its median stalled far more viewers than before, until N470 replaced it.
- [Admission by reservation](capacity/reservations.md): Sessions reserve their peak rate; only capacity is measured. 85 to 90% of a link is used instead of 81 to 261%. Its estimators are **superseded** by lateness.
- [Restarting a full edge's viewers after a pause](capacity/restart-after-pause.md): Withhold a stalled player's last byte until everybody has a segment; shed a CPU by work. Buffers of 0.4 s instead of 0.1 s after a pause. Viewers still stalled in 10 of 165 runs. **Superseded** by lateness.
- [Routing by zone, without held slots](capacity/routing-by-zone.md): Loads stay in their zone, one summary leaves it, and no slot is held. No refusal at 200,000 joins a second until 99.9% full (simulated). Its rules for late edges are **superseded** by arrival-rates. Its transport of reports is **superseded** by merged-reports.
- [Routing joins on old figures](capacity/routing-joins.md): Draw by room, and hold a slot before the last redirect. **Superseded** by routing-by-zone.
- [Leaving a lagging edge, and returning](capacity/routing-lag.md): An edge forwards its sessions from a lag of 1.5 segments. A throttled edge stalls no viewer of whole segments.
- [How an edge learns the other edges' room](capacity/routing-loads.md): Versioned load records travel through the tree. Every edge knows of a silent zone after 1.0 s (simulated). Its digests are **superseded** by routing-by-zone.
- [Moving a session any number of times](capacity/routing-sessions.md): Two listed edges, each of which serves or forwards. A lost zone's 115,830 sessions all fit (simulated); a hang costs one timeout.
- [Leaving an edge that has lost most of its CPU](capacity/slow-edge.md): Reloads are answered as fast as their segments can be sent. A loss of 75% of the CPU costs 0 to 2 stall seconds instead of 1 to 309. Its rules for moves are **superseded** by arrival-rates and budget-model.
- [Answering every join when TLS handshakes exceed the CPU](capacity/tls-overload.md): Queue handshakes behind viewers. Every join got an answer. **Superseded** by order-of-service and reservations.
- [Keep a traffic shaper's queue in the edge](capacity/traffic-shaper.md): Keep a traffic shaper's queue in the edge, and let first segments wait for it. A surge stalls for seconds or not at all, instead of up to 500 s. Behind a proxy, a surge cannot be told from slow lines in time.
- [Sessions, backups and draining](capacity/viewer-sessions.md): The session is a signed path element. One rendered playlist serves everyone. Its choice of backups is **superseded** by routing-sessions.
- [Sessions that did not return to their zone](capacity/zone-returns.md): A return that met a failing edge is repeated, and all playlists return together. Both causes were in the subtitles of the session.

## An edge's transport

- [The baseline](transport/baseline.md): `net/http`, as the reference for speed work. **Superseded** by event-loop.
- [Bursts and pacing for distant viewers](transport/bursts.md): Size bursts by the line's rate, and pace from the loop. About 600 µs instead of 800 on household lines; parts take one round trip; a short shared queue loses more packets.
- [An edge's cost is cache misses](transport/cache-misses.md): Prefetch each connection's state, and touch less of it. 1.9 times nginx's viewers per core instead of 1.4; the target of 2 is missed.
- [Encrypting from the shared body](transport/cipher.md): An own TLS 1.3 record writer, with OpenSSL's cipher. 13 to 22% less CPU time with AVX-512, and no gain without it; there the build tag `gcrypt` gains up to 12%.
- [Congestion control for viewers](transport/congestion-control.md): BBR only for distant viewers. No stall at 0.1% loss, and half the cost nearby.
- [A viewer's request passes five stages](transport/delivery-stages.md): `delivery` only orders the packages `authorize`, `route`, `admit`, `wait` and `hls`. No response changed, playback still allocates nothing, and a viewer's second costs 3.3 µs instead of 3.6.
- [An edge's memory, sockets included](transport/edge-memory.md): No budget for sockets. 167 MB, and 130 to 200 MB in sockets; a budget of 40 MB doubles the median delay.
- [Event loops inside a Go process](transport/event-loop.md): Event loops that yield and leave a shared core. With the next two, 105 µs per viewer-second instead of 313, for plain HTTP on loopback.
- [Startup time, and an answer for every join](transport/join-surge.md): Catch-up yields to joins, and old requests are answered first. A cold edge's startup p99 is 1.4 to 1.6 s instead of 2.1.
- [A large edge](transport/large-edge.md): Every loop accepts, each iteration's work is bounded, and a surge collects garbage less often. 10 cores cost 1.41 times as much per viewer as 2 on an idle machine, and 1.04 times five separate edges; 0.1% of the iterations exceed 5 ms; both targets are missed.
- [A reused connection does not answer for another edge](transport/misdirected-requests.md): A request for another edge's host gets 421 if its TLS connection was opened for a different name. Chromium then reaches both edges behind one address, and two edges of 4 viewers admit 8 joins instead of 4.
- [The order in which an edge serves its clients](transport/order-of-service.md): Least slack first, due within 1 s. The best p99 of four orders; it prevents no stall on a saturated edge.
- [The roofline of an edge](transport/roofline.md): No io_uring, zero-copy sending, larger bursts or HTTP/3. A program that only sends costs the same as an edge; 1.3 to 1.9 times nginx, by the path, against a target of 2.5.
- [How a segment reaches a socket](transport/send-path.md): Splice from kernel pages. About 108 µs instead of 186. Its TLS path is **superseded** by cipher.

## Operation

- [Access rules travel from the origins](operation/access-rules.md): The origins publish each stream's rules as a watch topic, without secrets. An edge with an outdated file answers 401 without a JWT and 200 with one; it answered 200 to both.
- [The cluster file and the inventory](operation/cluster-file.md): One YAML file without secrets, decoded from a node tree. Each error names its line and key.
- [Credentials and their rotation](operation/credentials.md): One bundle per identity; rotation in three steps. Consecutive steps interoperate; open connections outlive a rotation.
- [A JWT secret is declared, not detected](operation/jwt-key-types.md): Separate lists for public keys and secrets. No key file can act as a secret; one upgrade step.
- [Reading the manual without the source](operation/manual-reading.md): Rewrite what a model that had not seen the source misread. Eight wrong conclusions, and six statements that the source contradicted.
- [Rolling restart](operation/rolling-restart.md): A draining edge waits 2 s for a backup. 0 failed requests instead of 33.
- [Status of 974 nodes](operation/status.md): Ask the top tiers in parallel. One 800 ms timeout covers 974 nodes. The summaries that every node sent to the origins are **superseded** by tree-queries.

## Tests and measurements

- [The benchmarks' method](testing/benchmark-method.md): Tuned peers; a schedule instead of a controller. Runs on many machines need no control channel.
- [What the bug fixes cost](testing/cost-of-fixes.md): Measure the bug fixes against ea79850. No difference at one edge; 974 nodes need more than 24 cores.
- [One hour of churn and faults](testing/endurance.md): Compare quarters' medians, on processes that are never restarted. Flat through an hour with 120 faults; the latest hour passed with polling viewers and every stall asserted.
- [The household path](testing/household-path.md): Emulate a line per viewer; count whole cores. The first release's edge cost more than nginx there: 1,123 µs against 931.
- [A scale benchmark that can judge large edges](testing/large-edges-benchmark.md): Separate cores, one source address per viewer, and a lag probe that invalidates a run. The generators cost about as much as their edges, and were late in every run on noisy machines.
- [The load generator](testing/load-generator.md): An own client that compares with one shared copy. About 126 µs per viewer-second instead of 570.
- [CI runs each real-time test on its own cores](testing/parallel-ci.md): Each test of real processes is a job with its own cores, network namespace and temporary directory. All jobs hold 13,300 core-seconds, which is 7 minutes on 32 cores by calculation; CI took 25.
- [Stalls and cost of viewers of parts](testing/part-stalls.md): Simulated viewers of parts start as real players do. No stall in three runs of 1,300 viewers, and at most 222 ms on a hung edge; twice the viewers per core of nginx is missed.
- [The independent promise check](testing/promise-check.md): Record a history from outside, then validate each promise. Every run and finding, the open ones included.
- [Compound faults in the promise check](testing/promise-compound-faults.md): Time faults against each other, and excuse a fork only if nobody held the media. It finds four faults of the first release and three regressions; lists every run and each review of a changed test.
- [The promise check at full load](testing/promise-full-load.md): Run the check at full load, on many machines at once. Nine faults fixed, two of them visible only on real machines; lists every run and each review of a changed test.
- [Doubtful rules of the promise check, and the strictness of other tests](testing/promise-rules.md): Replace a wrong rule by a model, not an exemption. Two rules replaced and four gaps closed; five findings, one of them open.
- [The promise check for every ingest protocol, the CDN and zones](testing/promise-sources.md): Check every ingest protocol by decoding frames; run a cache as the CDN. Eight findings, one of them only on real machines.
- [A review of changed tests](testing/promise-test-review.md): Review the simulated viewer, the admission tests and the checker itself. The viewer is more lenient than default players in two ways; one exemption was narrowed.
- [Thirty-four long runs, with every violation traced](testing/promise-traces.md): Keep every failed history with its steal time, and trace each violation. 5 of 30 runs violated a rule; three faults of the product, two of them only on real machines.
- [The whole network over TLS, with routed joins and parts](testing/scale-tls.md): Hand viewers between load generators, and set limits by each machine's speed. 120,000 viewers over TLS, with a p99 of 410 ms instead of 541.
- [The whole network without configured limits](testing/scale-unconfigured.md): Sibling zones share their load; optional moves are paced. 1.2 million viewers without configured limits had 12 stalls instead of 290,041.
- [Reaching 1.2 million viewers](testing/scale.md): Remove each bottleneck on the way to 974 nodes. 1.2 million viewers over plain HTTP, with a p99 of 541 ms.
- [Simulating epochs, recovery and failover](testing/simulation.md): Drive the policies from a seeded event queue. 60,000 schedules pass; it found a deposed healthy writer.
- [The players' tests at their worst phases](testing/test-reliability-players.md): Force the worst phase of each fault instead of waiting for it. One defect of Chromium, and one wrong check.
- [Tests that pass on a busy machine](testing/test-reliability.md): An expired connection gets one more turn; simulated viewers are tested on a virtual clock. 0 of 40 runs fail on busy cores instead of 3 of 10.
- [The simulated viewer as a player](testing/viewer-model.md): Simulated viewers behave as hls.js does. Exposed a rule that had worked only for the load generator.
- [The simulated viewer waits as long as default players do](testing/viewer-timeouts.md): Simulated viewers wait 10 s, as default players do. The servers must close a silent connection; a hung zone costs 0.5 s instead of 2.2.
- [Where the time goes at full size](testing/where-the-time-goes.md): Compare a round at full size with what the machines could do. The p99 is 4.6 to 8.5 times the limit; the edge machines are busy, and the tail is stolen CPU time.
