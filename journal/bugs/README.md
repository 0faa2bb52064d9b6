# Bugs

<!-- Generated by: go test ./test/reference -run Journal -update -->

## Ingest

- [K7: dates or discontinuities were misaligned after a restart of the publisher](ingest/k7-alignment-after-restart.md)
- [K8: delayed uploads were taken for an encoder restart, or a restart was missed](ingest/k8-false-and-missed-restarts.md)
- [K10: acknowledged uploads were lost without a report](ingest/k10-unreported-uploads.md)
- [K11: a file that changed while the publisher was down was served stale](ingest/k11-stale-restored-files.md)
- [K14: SRT did not recover some losses in a connection's first second](ingest/k14-srt-first-second.md)
- [Lead: kept-alive uploads fail at SIGTERM although systemd holds the socket](ingest/lead-kept-alive-uploads-at-sigterm.md)
- [Lead: an encoder that pauses for 630 s gets gaps](ingest/lead-long-encoder-pause.md)
- [Lead: overlapping encoders swap AES keys](ingest/lead-overlapping-encoders-swap-keys.md)
- [Lead: `publish --help` and the manual disagreed on `--require-token`](ingest/lead-require-token-help.md)
- [Lead: RTMP continuation chunks without the extended timestamp closed the connection](ingest/lead-rtmp-extended-timestamp.md)
- [N6: with segments over 10 s, healthy publishers took the stream from each other](ingest/n6-long-segments-alternate-publishers.md)
- [N7: after `stream end`, the next broadcast was discarded](ingest/n7-end-outlives-broadcast.md)
- [N8: after an earlier `stream end`, the standby never took over](ingest/n8-standby-stays-ended.md)
- [N10: a normal end gave no `EXT-X-ENDLIST`](ingest/n10-end-never-published.md)
- [N11: a live stream got `EXT-X-ENDLIST`](ingest/n11-live-stream-ended.md)
- [N12: with clock skew, a normal end suppressed the next broadcast](ingest/n12-end-and-clock-skew.md)
- [N14: a brief second HLS encoder left its initialization section on the first one's segments](ingest/n14-overlapping-encoders.md)
- [N21: a briefly unlisted variant of a pull never returned, or got another variant's bytes](ingest/n21-pull-omitted-variant.md)
- [N22: one 503 stranded every viewer of a pull whose playlist names hold a session ID](ingest/n22-pull-session-in-names.md)
- [N27: a refused subtitle segment after a restart crashed the publisher](ingest/n27-refused-subtitle-panic.md)
- [N28: one failed accept closed the ingest port for good](ingest/n28-failed-accept.md)
- [N29: a reload with an unreadable SRT passphrase file stopped the stream](ingest/n29-unreadable-passphrase.md)
- [N30: idle connections without a token locked the encoder out](ingest/n30-idle-connections.md)
- [N31: a revoked ingest token still changed the stream](ingest/n31-revoked-ingest-token.md)
- [N32: a pull logged the origin's tokens](ingest/n32-pull-logs-tokens.md)
- [N32: tokens reached the log and other streams' clients](ingest/n32-tokens-in-logs.md)
- [N36: behind a local proxy, the publisher's status and metrics needed no token](ingest/n36-status-behind-proxy.md)
- [N40: an idle stream, or one whose publisher was replaced, could not be ended](ingest/n40-idle-stream-cannot-end.md)
- [N64: connections with one clock stayed up to 2 s apart](ingest/n64-shifted-connections.md)
- [N65: a lost keyframe in the probe raised the target duration](ingest/n65-probe-counts-loss.md)
- [N65: the publisher dropped SRT packets that it had received](ingest/n65-srt-read-queue.md)
- [N66: the layout ignored tracks that the PMT or the moov box declared](ingest/n66-declared-tracks.md)
- [N67: one unanswered segment stopped a pull for 9.5 s](ingest/n67-pull-hung-segment.md)
- [N68: a slightly late keyframe split a segment](ingest/n68-late-keyframe.md)
- [N69: an fMP4 broadcast of over 46 minutes never ended](ingest/n69-fmp4-large-index.md)
- [N70: one lost SRT packet closed the connection if payloads were not multiples of 188 bytes](ingest/n70-srt-unaligned-loss.md)
- [N71: 64 ms of timestamp jitter lost half of the audio](ingest/n71-rtmp-audio-jitter.md)
- [N71: audio lost sync if its frames straddled PES packets](ingest/n71-srt-straddling-audio.md)
- [N72: one malformed sequence header stopped the video for good](ingest/n72-malformed-sequence-header.md)
- [N72: SRT video never started if its only SPS preceded the first PMT](ingest/n72-srt-media-before-pmt.md)
- [N73: the pixel aspect ratio and HE-AAC signalling were dropped](ingest/n73-dropped-signalling.md)
- [N74: H.265 with sub-layer levels was refused](ingest/n74-h265-sub-layers.md)
- [N74: pictures without a PTS were merged, and valid RTMP messages closed the connection](ingest/n74-valid-containers.md)
- [N75: one cue started several ad breaks](ingest/n75-repeated-cues.md)
- [N75: the loss of an SRT packet with only a cue was not reported](ingest/n75-srt-lost-cue.md)
- [N76: a name in a longer query, or a segment that two playlists list, was not published](ingest/n76-push-names.md)
- [N77: a pull omitted its password for absolute URIs, and followed HTTPS to HTTP](ingest/n77-pull-password-and-scheme.md)
- [N97: default Shaka Player stopped within seconds on a packaged stream with one audio track](ingest/n97-shaka-multiplexed-audio.md)
- [N98: players ended when a variant gained or lost its audio track](ingest/n98-audio-layout-changes.md)
- [N101: an encoder with 32 renditions that restarted in a new directory was refused for good](ingest/n101-stale-playlists-at-the-limit.md)
- [N102: a long fragment of one track counted as a pause of the others](ingest/n102-long-fragments.md)
- [N114: a key that rotated under one name stopped the stream](ingest/n114-key-rotation-under-one-name.md)
- [N115: an RTMP ladder whose encoders restarted in turn stayed ended](ingest/n115-restarted-ladder-stays-ended.md)
- [N119: a second HLS encoder with other names removed the audio group](ingest/n119-second-encoder-replaces-ladder.md)
- [N120: the second of two HLS encoders took over with the wrong section, or not at all](ingest/n120-second-encoder-wrong-section.md)
- [N121: with two HLS encoders at one URL, an ended stream resumed](ingest/n121-ended-stream-resumes.md)
- [N123: a takeover ended default Shaka Player with error 3000](ingest/n123-joined-audio-stops-shaka.md)
- [N139: a rejected upload's path disclosed the token](ingest/n139-token-in-an-upload-path.md)
- [N144: one failed receive call stopped the SRT port for good](ingest/n144-srt-port-stops.md)
- [N146: a second HLS encoder still left its initialization section on the first one's segments](ingest/n146-second-encoder-leaves-section.md)
- [N150: after a long backlog, the publisher discarded a running encoder's files](ingest/n150-backlog-stops-fmp4-stream.md)
- [N151: queued uploads were reported as lost although they were published](ingest/n151-backlog-reports-false-losses.md)
- [N152: queued uploads were taken for an encoder restart](ingest/n152-backlog-taken-for-restart.md)
- [N153: after `stream end`, a broadcast with an earlier one's playlist names was discarded](ingest/n153-earlier-names-stay-ended.md)
- [N169: an ended stream resumed after its publisher was suspended](ingest/n169-suspension-resumes-ended-stream.md)
- [N170: a takeover or a publisher restart made silence the default audio](ingest/n170-silence-becomes-default-audio.md)
- [N171: a publisher restart restored the replaced encoder's initialization section](ingest/n171-restart-restores-replaced-section.md)
- [N177: a takeover directly after a socket's backlog replayed the outage](ingest/n177-backlog-replayed-at-takeover.md)
- [N178: a restarted pull of a single-file playlist repeated or omitted segments](ingest/n178-single-file-pull-restart.md)
- [N180: a pause gave one of two HLS encoders the other's initialization section](ingest/n180-pause-swaps-sections.md)
- [N190: the default audio rendition stopped after a takeover by an encoder without audio](ingest/n190-default-audio-stops-after-takeover.md)
- [N197: a restarted HLS encoder was taken for its dead predecessor](ingest/n197-restart-taken-for-predecessor.md)
- [N200: a resumed single-file pull repeated or omitted segments](ingest/n200-single-file-pull-resumes-at-wrong-segment.md)
- [N202: long subtitle segments delayed a restart with other names](ingest/n202-long-subtitles-delay-restart.md)
- [N203: a publisher restart before the first segment lost the initialization section](ingest/n203-restart-before-first-segment.md)
- [N205: an earlier EXT-X-ENDLIST ended the next encoder's stream during an outage](ingest/n205-earlier-endlist-ends-outage.md)
- [N214: after `EXT-X-ENDLIST` within a segment, that segment waited for the grace period](ingest/n214-end-list-within-segment.md)
- [N216: a reloaded part_duration was pending without a report](ingest/n216-reloaded-part-duration.md)
- [N219: after a restart with other names, the variants stayed one MSN apart](ingest/n219-renamed-variants-one-msn-apart.md)
- [N225: a quick restart under another playlist name got no discontinuity](ingest/n225-restart-under-another-name.md)
- [N226: two HLS encoders that started together were taken for one](ingest/n226-encoders-that-start-together.md)
- [N227: a pull that caught up across an encoder restart gave earlier segments the later key](ingest/n227-pull-backlog-gets-overwritten-key.md)
- [N228: a variant that a quick restart added joined the previous run](ingest/n228-added-variant-joins-previous-run.md)
- [N233: a ladder change during an outage with a held socket merged two encoders into one run](ingest/n233-ladder-change-in-backlog.md)
- [N234: an HLS encoder that restarts just before `stream end` resumes the stream](ingest/n234-restart-just-before-end.md)
- [N238: a second encoder's first upload made the first encoder look restarted](ingest/n238-second-encoder-makes-first-look-restarted.md)
- [N245: a second HLS encoder with an equal initialization section never took over](ingest/n245-equal-section-blocks-takeover.md)
- [N255: the stream stayed stopped after one of two tied encoders had gone](ingest/n255-tie-outlasts-second-encoder.md)
- [N256: withheld segments got the next encoder's initialization section](ingest/n256-withheld-segments-get-next-section.md)
- [N257: encoders with other playlist names that started together shared a section](ingest/n257-simultaneous-ladders-share-section.md)
- [N258: the survivor of two identical encoders repeated its playlist](ingest/n258-surviving-twin-repeats-window.md)
- [N259: an overlapping fMP4 restart gave one variant gaps](ingest/n259-overlapping-restart-gaps.md)
- [N262: a standby that caught up omitted a common lag](ingest/n262-standby-that-catches-up-omits-media.md)
- [N266: an encoder's burst revived its killed predecessor](ingest/n266-burst-revives-killed-encoder.md)
- [N267: a restarted encoder's first burst lost a segment](ingest/n267-first-burst-loses-a-segment.md)
- [N271: a restart after one segment gets no discontinuity if the new encoder pauses](ingest/n271-restart-after-one-segment.md)
- [N273: an idle edge offered the ended broadcast's ladder to a join of the next one](ingest/n273-idle-edge-offers-ended-ladder.md)
- [N275: an encoder that restarted within its first segment was withheld for good](ingest/n275-restart-within-first-segment.md)
- [N276: a resent initialization section delayed every segment by 200 ms](ingest/n276-resent-section-delay.md)
- [N277: a restart after a long run dropped its first listed window](ingest/n277-restart-after-a-long-run.md)
- [N278: an encoder restart within a backlog lost the new process's segments](ingest/n278-restart-within-a-backlog.md)
- [N279: in a crash loop, a segment got another process's initialization section](ingest/n279-crash-loop-swaps-sections.md)
- [N280: continued numbers mixed the parts of two processes in one segment](ingest/n280-continued-numbers-mix-parts.md)
- [N288: a stream that was removed from `allowed_streams` could not be ended](ingest/n288-unlisted-stream-cannot-be-ended.md)
- [N289: a delayed segment got the next key of the same name](ingest/n289-delayed-segment-later-key.md)
- [N290: a segment whose key was lost or late got another key](ingest/n290-lost-key-upload.md)
- [N291: a process whose initialization section was lost got another process's](ingest/n291-lost-section-upload.md)
- [N292: with wrapping names, an entry got the body of another cycle](ingest/n292-wrapping-names.md)
- [N293: a restart within a segment still mixed or repeated parts](ingest/n293-restart-mixes-parts.md)
- [N294: a restart after one segment was missed if its first upload was lost or slow](ingest/n294-dated-restart-lost-upload.md)
- [N295: a restart after a short run was missed if an upload was lost (partly open)](ingest/n295-short-run-lost-upload.md)
- [N296: an upload that was delayed until its name was reused could be misplaced](ingest/n296-delay-of-a-name-cycle.md)
- [N297: a restart without a discontinuity mixes byte-range parts](ingest/n297-byte-range-restart.md)
- [N298: an unpaired segment got the section of an immediate restart](ingest/n298-immediate-restart-section.md)
- [N300: a pulling publisher that restarted after the broadcast reopened the stream](ingest/n300-pull-restart-revives-ended-stream.md)
- [N302: an ended encoder with numbers from the clock was published again after an outage of its publisher](ingest/n302-clock-numbers-revive-ended-stream.md)
- [N306: a delayed first segment misaligned the variants for the whole broadcast](ingest/n306-delayed-first-segment-misaligns-variants.md)
- [N308: a variant without media since a publisher restart split the encoder's next run](ingest/n308-reassigned-variant.md)
- [N312: a cancelled `stream end` ended the stream at the next takeover](ingest/n312-cancelled-end-applies-at-takeover.md)
- [N313: a synthesised ladder kept the renditions of an earlier broadcast](ingest/n313-ended-renditions-in-a-synthesised-ladder.md)
- [N319: a pull that started between two broadcasts kept the first one's ladder for 30 s](ingest/n319-restarted-pull-keeps-the-old-ladder.md)
- [N323: an SRT caller with unsupported options was rejected without a report](ingest/n323-srt-handshake-rejected-without-report.md)
- [N326: an RTMP connection from before `stream end` resumed the stream](ingest/n326-probing-connection-resumes-an-ended-stream.md)
- [N327: a restart of the publisher lost a rotated key, and its segments got the next one](ingest/n327-rotated-key-lost-in-restart.md)
- [N328: a pull never fetched a key again that rotates under one name](ingest/n328-pull-keeps-rotated-key.md)
- [N331: a resumed pull missed a key that rotated under one name while the publisher was down](ingest/n331-resumed-pull-misses-rotated-key.md)
- [N332: a pull waited for a key that it already had](ingest/n332-pull-waits-for-key-that-it-holds.md)
- [N337: a restarted encoder of byte-range parts lost its first segment](ingest/n337-first-byte-range-segment-lost.md)
- [N338: a persistent connection that had waited in the accept queue held a stream for 5 s](ingest/n338-persistent-connection-stays-in-the-backlog.md)
- [N349: with an SRT latency above about 5 s, a clean stop lost the last seconds](ingest/n349-long-srt-latency-loses-the-end.md)
- [N351: a pull's discarded start gave the renditions different discontinuity sequence numbers](ingest/n351-discarded-start-splits-discontinuity-sequences.md)
- [N352: a late fMP4 rendition stalled a running pull](ingest/n352-late-fmp4-rendition-stalls-running-stream.md)
- [N353: a pull omitted a backlog whose section was never overwritten](ingest/n353-backlog-with-unchanged-section-is-omitted.md)
- [N354: a pull's wait after an outage turned one variant into gaps](ingest/n354-wait-after-expiry-turns-a-variant-into-gaps.md)
- [N355: a SAMPLE-AES key that changed at a discontinuity lost segments whose key was known](ingest/n355-sample-key-change-at-a-discontinuity.md)
- [N360: after a restart of the publisher, every rotation of a wrapped key stalled the stream](ingest/n360-wrapped-key-waits-at-every-rotation.md)
- [N361: a successful retry of a wrapped key stopped the stream](ingest/n361-retried-wrapped-key-stops-stream.md)
- [N366: an outage of the key server lost all but the last four withheld segments](ingest/n366-key-outage-drops-withheld-segments.md)
- [N367: a restarted encoder's first two segments were published in reverse order](ingest/n367-first-segments-in-reverse-order.md)
- [N368: a segment got the initialization section of the previous process](ingest/n368-section-of-previous-process.md)
- [N369: a backlog after a short run gave each rendition four gaps](ingest/n369-backlog-after-short-run-causes-gaps.md)
- [N370: an overlapping restart that ended with `EXT-X-ENDLIST` gave gaps](ingest/n370-overlapping-restart-with-endlist-causes-gaps.md)
- [N371: an immediate restart lost a segment of parts](ingest/n371-immediate-restart-loses-segment-of-parts.md)
- [N374: a rejected upload at the start of a pull discarded another rendition's first segments](ingest/n374-rejected-upload-discards-another-rendition.md)
- [N375: a rewritten header had every segment published twice](ingest/n375-rewritten-header-repeats-segments.md)
- [N376: a segment that waits for its section can get a second encoder's key](ingest/n376-waiting-segment-gets-second-encoders-key.md)
- [N377: a second encoder of one shared variant can give another variant gaps](ingest/n377-second-encoder-causes-gaps-in-unshared-variant.md)
- [N379: a constant SAMPLE-AES key before `EXT-X-MAP` lost a resumed pull's backlog](ingest/n379-sample-key-before-map-loses-backlog.md)
- [N380: a takeover replayed an outage if the encoder's persistent connection had a round trip of over 50 ms](ingest/n380-round-trip-ends-the-backlog.md)
- [N381: after a fast rehearsal, the publishers' timestamps differed, and a takeover froze mpv](ingest/n381-standby-keeps-rehearsal-timestamps.md)
- [N382: after an overlapping restart, all segments could get the old process's section](ingest/n382-overlapping-restart-keeps-old-section.md)
- [N383: a header that is rewritten before the last part is listed loses that part (open)](ingest/n383-rewritten-header-loses-last-part.md)
- [N384: a restart within a segment of byte ranges can lose its declared discontinuity](ingest/n384-byte-range-restart-loses-discontinuity.md)
- [N386: unanswered requests for a constant SAMPLE-AES key delay a pull's parts](ingest/n386-sample-key-request-delays-parts.md)
- [N387: a resumed pull gives audio and video different discontinuity sequence numbers](ingest/n387-resumed-pull-splits-discontinuity-sequences.md)
- [N388: a new pull's renditions start on both sides of a discontinuity](ingest/n388-start-wait-splits-discontinuity-sequences.md)
- [N389: a new pull with a key file that only players parse started five segments late](ingest/n389-wrapped-key-delays-start-of-pull.md)
- [N390: after a restart of the publisher, a wrapped key under one name stopped the stream](ingest/n390-wrapped-key-under-one-name-stalls.md)
- [N391: a pulled segment that is retried across an encoder restart gets the later section or SAMPLE-AES key](ingest/n391-retried-segment-gets-later-section.md)
- [N392: an encoder that uploads its growing file for each part stopped the stream after its restart](ingest/n392-growing-file-stops-stream.md)
- [N393: an outage of the key at a restart left a pull's encrypted section with the old key](ingest/n393-key-outage-leaves-section-with-old-key.md)
- [N394: a pulled segment after a restart gets the old section or SAMPLE-AES key if the new one cannot be fetched](ingest/n394-failed-section-request-keeps-old-section.md)
- [N395: one late upload during an overlap gave the survivor the other encoder's section](ingest/n395-delayed-overlap-keeps-other-section.md)
- [N396: a second encoder's `EXT-X-ENDLIST` leaves its section on the first one's segments](ingest/n396-stopped-second-encoder-leaves-its-section.md)
- [N397: a takeover just after an outage omits what a persistent connection delivered during its catch-up](ingest/n397-catch-up-is-dated-early.md)
- [N398: a takeover replays an outage if the encoder waits for each response on a new connection](ingest/n398-blocking-encoder-replays-outage.md)
- [N399: an overlapping restart can still give all segments the old process's section](ingest/n399-overlapping-restart-still-keeps-old-section.md)
- [N430: a pull ended or discarded a second broadcast with higher numbers](ingest/n430-pull-ends-second-broadcast.md)
- [N431: a pull gave a segment the key of a later one](ingest/n431-pull-gives-later-key.md)
- [N432: a run in an overlap got the other's section despite its timestamps](ingest/n432-run-inherits-other-section.md)
- [N433: a publisher's restart near the start of an overlap gave a run the other's section](ingest/n433-publisher-restart-at-overlap-start.md)
- [N434: a restarted publisher can merge two runs, or repeat parts (open)](ingest/n434-restarted-publisher-merges-runs.md)
- [N435: a publisher's restart in an overlap refuses both runs (open)](ingest/n435-restart-in-overlap-is-refused.md)
- [N436: two encoders that write one pulled directory get the wrong section (open)](ingest/n436-two-encoders-write-pulled-origin.md)
- [N438: the survivor of two runs at equal numbers was never published again](ingest/n438-survivor-in-superseded-history.md)
- [N490: a takeover loses the start tag of a break that has overrun its plan](ingest/n490-overrun-break-loses-its-start.md)
- [N491: a date range that follows the last segment is lost](ingest/n491-date-range-after-last-segment.md)
- [N492: a cancelled future date range stays listed](ingest/n492-cancelled-date-range-stays.md)
- [W14: a publisher on its own machine seemed a single point of failure](ingest/row-w14-publisher-on-its-own-machine.md)

## Storage and takeover

- [K1: one MSN named two segments when every holder was unreachable](storage/k1-msn-used-twice.md)
- [K4: numbers fell after a restart with only an outdated disk](storage/k4-numbers-fall-after-restart.md)
- [K6: dates moved ahead at each takeover](storage/k6-dates-at-takeover.md)
- [K9: a restarted publisher reported published MSNs as lost](storage/k9-false-loss-report.md)
- [K12: part of the timeline had no entry when a variant stopped within a segment](storage/k12-gap-after-short-segment.md)
- [K15: an origin copied unsigned records from edges](storage/k15-unsigned-records-from-edges.md)
- [K21: a takeover waited up to 30 s, and a slightly slow encoder was never replaced](storage/k21-slow-takeovers.md)
- [Lead: the waits for a grant exceed the lease](storage/lead-copy-wait-exceeds-lease.md)
- [Lead: a forced takeover without an encoder was discarded](storage/lead-forced-takeover-is-discarded.md)
- [Lead: a new writer reused the MSN of a part that only the other origin held](storage/lead-grant-misses-open-parts.md)
- [Lead: failures in the long modes of the simulation and the durability tests](storage/lead-long-simulation-and-durability.md)
- [Lead: outdated origin disks](storage/lead-outdated-origin-disks.md)
- [Lead: a planted fault was changed to expect another invariant](storage/lead-planted-answer-timeout.md)
- [Lead: `saved_msn` is null for a withdrawn rendition](storage/lead-saved-msn-of-withdrawn-rendition.md)
- [Lead: a standby's backlog made it refuse its own encoders](storage/lead-standby-backlog-memory.md)
- [Lead: the survey before a grant missed distant nodes](storage/lead-survey-misses-distant-nodes.md)
- [Lead: a takeover test compared playlists of a rendition that it had not fetched](storage/lead-takeover-test-misses-a-rendition.md)
- [N1: `saved_msn` covered segments that only one origin held](storage/n1-saved-on-one-origin.md)
- [N2: two publishers fenced each other without end in a large tree](storage/n2-lease-expires-before-grant.md)
- [N3: a slow uplink at the writer's site prevented any takeover](storage/n3-slow-site-uplink.md)
- [N5: a delayed takeover omitted media that the standby held](storage/n5-delayed-takeover-omits-media.md)
- [N9: a restart of the standby's publisher put an ended stream back on air](storage/n9-standby-revives-ended-stream.md)
- [N13: a second encoder of another protocol stopped the stream for good](storage/n13-second-protocol.md)
- [N37: a pause of the common source caused a takeover](storage/n37-common-pause-causes-takeover.md)
- [N38: after an origin had moved, a takeover waited for silence](storage/n38-presence-on-added-origin.md)
- [N39: two publishers exceeded window.max_bytes for good](storage/n39-disputed-reservations.md)
- [N81: `no standby` disappeared when the origins restarted](storage/n81-forgotten-standby.md)
- [N82: nothing warned that an MPEG-TS standby cannot follow an fMP4 writer](storage/n82-standby-format.md)
- [N93: a standby without current video replayed 30 s of audio](storage/n93-takeover-replays-audio.md)
- [N94: publishers alternated while the common source had no video](storage/n94-publishers-alternate-without-video.md)
- [N96: a takeover from a late encoder omitted media](storage/n96-late-encoder.md)
- [N103: a takeover transferred the open segments twice](storage/n103-open-segments-transferred-twice.md)
- [N104: the short segments of a takeover ended the new writer's lease](storage/n104-short-segments-expire-new-lease.md)
- [N105: a takeover of parts waited two segments after an origin crash](storage/n105-parts-after-origin-crash.md)
- [N110: an unsaved alert after the origins expired a stream at different times](storage/n110-uneven-expiry.md)
- [N111: the counter of rejected uploads fell and rose](storage/n111-rejection-counter.md)
- [N113: a stream above the origins' limit was discarded silently](storage/n113-stream-limit.md)
- [N133: a healed standby site replayed its outage to all viewers](storage/n133-healed-site-replays-outage.md)
- [N134: a standby with a new rendition replayed its backlog](storage/n134-new-rendition-replays-backlog.md)
- [N135: a variant that returned had lower MSNs than its siblings](storage/n135-returning-variant.md)
- [N140: a standby of the earlier release reused MSNs during an upgrade](storage/n140-old-standby-ignores-skip.md)
- [N148 and N158: a site outage just after a pause of the source delayed the takeover](storage/n148-pause-delays-takeover.md)
- [N156: a standby behind a very slow site link took the stream from a healthy writer](storage/n156-slow-standby-site-takes-stream.md)
- [N176: a slow writer's site with one of two shields kept the stream, or took it back](storage/n176-slow-site-with-two-shields.md)
- [N183: an encoder that returned after one with other names got lower MSNs](storage/n183-returning-encoder-has-lower-msns.md)
- [N193: a takeover omitted a segment whose date was not later than the writer's](storage/n193-takeover-skips-earlier-dates.md)
- [N194: a standby with new separate audio replayed its backlog](storage/n194-new-audio-replays-backlog.md)
- [N195: one segment above the budget cost a rendition its whole reservation](storage/n195-oversized-segment-ends-reservation.md)
- [N204: a standby behind a slow site link took the stream from a healthy writer, if the site had a shield](storage/n204-slow-standby-site-with-a-shield.md)
- [N206: a variant that returned after shorter segments stayed below its sibling](storage/n206-returning-variant-below-sibling.md)
- [N207: a change of names within a segment of parts skipped that segment](storage/n207-rename-skips-open-segment.md)
- [N217: a takeover beside a paused origin stalled all viewers of parts](storage/n217-survey-awaits-the-peer.md)
- [N222: a next broadcast with longer segments caused a takeover from a healthy writer](storage/n222-longer-segments-cause-takeover.md)
- [N232: a second takeover with a skip omitted the standby's backlog](storage/n232-skip-omits-backlog.md)
- [N239: after an ended broadcast, the next one waited for the previous writer](storage/n239-ended-writer-keeps-lease.md)
- [N240: a standby with only subtitles took the stream](storage/n240-subtitles-claim-the-stream.md)
- [N248: under load, a takeover repeated more than a segment, or omitted media](storage/n248-takeover-under-load.md)
- [N261: a healthy link counted as slow, and the next takeover took 12 s](storage/n261-healthy-link-counts-as-slow.md)
- [N264: a return to longer segments still replaced a healthy writer](storage/n264-return-to-longer-segments.md)
- [N268: a takeover omitted the last segment of a trailing rendition](storage/n268-takeover-omits-trailing-audio.md)
- [N269: a stream never ended if its writer was lost during the grace period](storage/n269-writer-lost-in-grace-period.md)
- [N272: a lagging origin jumped over segments that its peer held](storage/n272-lagging-origin-jumps.md)
- [N274: a grant ignored a failed copy of open parts, and one MSN got two segments](storage/n274-failed-copy-of-parts.md)
- [N281: a takeover repeats audio that was ahead](storage/n281-takeover-repeats-leading-audio.md)
- [N282: numbers jump when an origin fails while the writer's link is slow](storage/n282-skip-beside-failed-origin.md)
- [N287: a slow origin replaces a healthy writer just after the other origin has restarted](storage/n287-slow-origin-replaces-healthy-writer.md)
- [N301: the next broadcast waited for a standby that had claimed the ended stream](storage/n301-next-broadcast-waits-for-idle-standby.md)
- [N307: the standby could not end a stalled stream for 12 segment durations](storage/n307-standby-cannot-end-stalled-stream.md)
- [N316: an outage let the writer end a stream whose standby was live](storage/n316-end-despite-standby-after-outage.md)
- [N317: a standby that had just started to pull repeated its first segments](storage/n317-restarted-pull-standby-repeats.md)
- [N325: streams that started together at the origins' limit were discarded without a report](storage/n325-streams-race-for-the-last-slot.md)
- [N329: the previous broadcast's writer reported a loss when it joined the next as the standby](storage/n329-previous-writer-reports-false-losses.md)
- [N334: an origin that was cut off answered 404 for what other nodes listed](storage/n334-cut-off-origin-answers-404.md)
- [N340: an old request for consent fenced a healthy writer when a hung origin resumed](storage/n340-stale-consent-fences-writer.md)
- [N345: an origin whose link has twice the stream's rate never catches up (open)](storage/n345-lagging-origin-never-catches-up.md)
- [N356: origins that cannot reach each other each count only their own subtree (open)](storage/n356-separated-origins-count-half.md)
- [N358: after a broadcast that ran faster than real time, the next one's dates were ahead of the clock](storage/n358-fast-rehearsal-shifts-next-broadcast.md)
- [N359: `stream takeover` reported success on a publisher that reached no origin](storage/n359-takeover-succeeds-without-an-origin.md)
- [N362: a failed `stream takeover` applied when the link healed](storage/n362-failed-takeover-applies-later.md)
- [N437: a locked encoder that flushes a long lookahead causes a discontinuity (open)](storage/n437-flushed-lookahead-breaks-lock.md)
- [N493: a relay that did not hold the stream ignored its fence](storage/n493-no-fence-on-a-relay-without-the-stream.md)
- [N494: the second origin's fence admitted a segment that the accepted grant lacked](storage/n494-second-origin-raises-the-fence.md)
- [N495: shields fall behind when the origin of a slow site grants first](storage/n495-slow-sites-origin-grants-first.md)
- [N511: takeovers misjudge a lock when the Unix time wraps MPEG-TS's clock](storage/n511-lock-near-the-clock-wrap.md)
- [W8: numbers could fall when only a disk knew the stream](storage/row-w8-numbers-fall.md)
- [W9: an MSN could be used twice after a split or the loss of every holder](storage/row-w9-msn-used-twice.md)
- [W15: a takeover could wait for 30 s](storage/row-w15-takeover-waits.md)
- [W18: a recovering origin answers 503 for what it has yet to copy](storage/row-w18-recovering-origin.md)
- [W20: `saved_msn` referred only to the higher epoch's records](storage/row-w20-saved-after-takeover.md)

## Between nodes

- [K2: saved segments got 404 after forks and below holes](tree/k2-saved-segments-get-404.md)
- [K16: a retired credential kept its open connections](tree/k16-retired-credential.md)
- [K25: one oversized stream failed every edge's health check](tree/k25-oversized-stream-fails-health.md)
- [Lead: saved segments got 503 below three empty relays](tree/lead-backfill-on-a-starved-machine.md)
- [Lead: backfill had no deadline](tree/lead-backfill-without-deadline.md)
- [Lead: the failover backoff never fell while a stream was loading](tree/lead-backoff-while-loading.md)
- [Lead: parents that hang count more segments sent than their children stored](tree/lead-more-segments-sent-than-stored.md)
- [Lead: a viewer got 503 for a segment that only the recovering origin lacked](tree/lead-recovering-origin-blocks-backfill.md)
- [Lead: an origin's report could exceed the watch's line limit](tree/lead-report-line-limit.md)
- [Lead: a relay that lacked CPU time kept a hung parent](tree/lead-starved-relay-keeps-hung-parent.md)
- [Lead: a peer connection was kept after its last HTTP/2 stream ID](tree/lead-stream-ids-exhausted.md)
- [N4: one of two streams froze when the origins' sites were split](tree/n4-second-stream-freezes.md)
- [N43: with `cut_through`, an interrupted transfer blocked joins, caused second fetches or marked healthy parents corrupt](tree/n43-interrupted-cut-through.md)
- [N90: 901 edges gave the regionals 9 to 16 children each](tree/n90-uneven-children.md)
- [N95: the burst after an outage of the publisher's link isolated every edge](tree/n95-burst-isolates-every-edge.md)
- [N109: a parent that had been suspended isolated its edges later](tree/n109-suspended-parent-isolates-edges.md)
- [N132: `stream end` during an outage of the writer's site stopped the next broadcast](tree/n132-next-broadcast-stops-after-site-outage.md)
- [N149: after a skip of MSNs, a restarted edge answered 404 for saved segments](tree/n149-saved-segments-below-skip.md)
- [N163: an outage of both origins isolated edges during an upgrade](tree/n163-origin-outage-during-upgrade.md)
- [N165: a node that had passed a later writer's end never ended its playlist](tree/n165-end-below-the-head.md)
- [N247: after a healed split with relays on both sides, viewers repeated up to 4 s](tree/n247-tiers-subtract-the-stall.md)
- [N309: an edge whose link fails in bursts serves playlists that are over 5 s old](tree/n309-reconnects-restart-the-lag.md)
- [N336: an edge that had just opened its port answered 404 for saved segments](tree/n336-starting-edge-answers-404.md)
- [N350: a relay that began to follow during a takeover with a skip omitted the standby's backlog](tree/n350-new-follower-omits-backlog.md)
- [N452: after the path's MTU fell, a long link lost every batch](tree/n452-smaller-mtu-drops-every-batch.md)
- [N453: a path that limits only UDP delays the stream again and again](tree/n453-rate-limited-udp.md)
- [W16: does a slow relay below a slow parent leave viewers 6 s behind?](tree/row-w16-slow-relay-and-parent.md)

## Playlists and players

- [K3: a restarted edge listed only nine segments](players/k3-restarted-edge-lists-nine-segments.md)
- [K5: a playlist moved back after a relay's restart, or at a player's backup edge](players/k5-playlist-moves-back.md)
- [K13: playlist parameters changed during a broadcast](players/k13-playlist-parameters-change.md)
- [K22: held requests of watching viewers got 503 when parents were slow](players/k22-held-hint-gets-503.md)
- [K23: native players freeze at a discontinuity, or end after a pause](players/k23-native-players-at-discontinuities.md)
- [K24: default Shaka Player froze after a second crash, and freezes on a lost machine without a neighbor](players/k24-shaka-silent-edge.md)
- [Lead: a disabled edge admitted viewers through its own `/join`](players/lead-disabled-edge-admits-joins.md)
- [Lead: a session was forwarded to an edge that is isolated for its stream](players/lead-forward-to-isolated-edge.md)
- [Lead: GStreamer aborted once after a gap of 2 s](players/lead-gstreamer-abort.md)
- [Lead: the lag comparison with an edge of ea79850 counts as local lag](players/lead-lag-call-to-an-earlier-release.md)
- [Lead: the redirect to a lower variant kept `segrelay-listed`](players/lead-listed-end-in-a-step-down.md)
- [Lead: a probe over plain HTTP had no connection timeout](players/lead-probe-dial-timeout.md)
- [Lead: content steering sent a session to an edge that refuses its token](players/lead-steering-of-an-immovable-session.md)
- [Lead: a variant without RESOLUTION counted as audio-only](players/lead-variant-without-resolution.md)
- [N15: an edge that had been idle answered joins with part of the ladder](players/n15-partial-ladder-after-idling.md)
- [N16: joins got the previous, ended broadcast while the next one was live](players/n16-previous-broadcast-offered.md)
- [N17: joins were offered a variant of only gaps](players/n17-variant-of-only-gaps.md)
- [N18: a rendition that stopped or left the ladder froze its viewers, with status 200](players/n18-viewers-of-a-stopped-rendition.md)
- [N19: the open segment's key or initialization section was listed and got 404](players/n19-resource-of-open-segment.md)
- [N20: video.js never started on a stream with a separate audio playlist](players/n20-videojs-separate-audio.md)
- [N41: delta updates omitted `METHOD=NONE`](players/n41-delta-keeps-old-key.md)
- [N42: an edge that was loading or catching up answered 404 or 400 for what another listed](players/n42-lagging-edge-answers-404.md)
- [N44: a failover to a cold zone behind narrow links took up to 7.6 s](players/n44-cold-backup-exceeds-6-seconds.md)
- [N45: a script's first playlist had `PART-HOLD-BACK` below twice `PART-TARGET`](players/n45-part-hold-back-too-short.md)
- [N46: Shaka Player could not load subtitles with content steering](players/n46-shaka-subtitles-with-steering.md)
- [N47: a 7 s network loss ended the segrelay player with `denied`](players/n47-player-denied-after-network-loss.md)
- [N51: reservations ended in an encoder outage or during gaps](players/n51-reservation-ends-early.md)
- [N54: one refused join made empty edges refuse every `/join`](players/n54-refused-join-blocks-other-streams.md)
- [N57: a healthy edge redirected sessions to one that answered 403](players/n57-redirect-to-403.md)
- [N59: a viewer who rewound got 429 for listed 6 s segments](players/n59-rewind-gets-429.md)
- [N86: the segrelay player called 23 s old video `live`](players/n86-player-calls-old-video-live.md)
- [N91: four error statuses lacked `Segrelay-Reason`, and a reversed range got 416](players/n91-error-responses.md)
- [N92: the edges of a cut-off zone served a frozen playlist with 200](players/n92-cut-off-zone-serves-stale-playlist.md)
- [N100: the segrelay player joined once a second if it could not decode the stream](players/n100-player-rejoin-loop.md)
- [N116: a restarted edge answered 410 for a renamed rendition](players/n116-cold-edge-refuses-renamed-rendition.md)
- [N117: the redirect from a stopped variant lowered the viewer's MSNs](players/n117-redirect-lowers-msn.md)
- [N118: the only audio playlist got 410 while its connection was late](players/n118-late-audio-gets-410.md)
- [N126: a refused switch was admitted into the backup edge's reserve](players/n126-refused-switch-at-the-backup.md)
- [N129: `/join` refused a small stream that fitted](players/n129-join-of-a-cold-stream.md)
- [N136: renamed playlists froze the viewers of separate audio for seven segments](players/n136-renamed-audio-freezes.md)
- [N143: default Shaka Player with parts froze after a publisher outage](players/n143-shaka-freezes-after-outage.md)
- [N145: an arriving viewer of whole segments waited for the next segment](players/n145-arriving-viewer-waits.md)
- [N159: caches forwarded every request for a withdrawn preload hint](players/n159-withdrawn-hint-not-shared.md)
- [N160: the segrelay player stayed `ended` through a broadcast that lacked its rendition](players/n160-player-stays-ended.md)
- [N162: GStreamer froze if it joined at a broadcast's first segment](players/n162-gstreamer-joins-at-first-segment.md)
- [N164: video.js returns to the default audio language after an edge crash](players/n164-videojs-loses-language.md)
- [N166: through a CDN, a stopped variant froze ffmpeg and mpv](players/n166-stopped-variant-behind-cdn.md)
- [N172: the redirect from a stopped variant ignored CODECS](players/n172-redirect-ignores-codecs.md)
- [N173: audio was redirected to another language or track](players/n173-redirect-to-other-audio.md)
- [N174: a full edge refused the variant to which it had redirected a viewer](players/n174-full-edge-refuses-replacement.md)
- [N175: a rename with 1% more BANDWIDTH moved viewers one variant down](players/n175-rename-lowers-variant.md)
- [N179: when earlier playlist names returned, their viewers briefly got an older playlist](players/n179-returning-names-list-old-gaps.md)
- [N181: default Shaka Player with parts stalled repeatedly behind a cache](players/n181-shaka-falls-behind-cached-reloads.md)
- [N185: a cached redirect carried one viewer's CMCD](players/n185-shared-redirect-has-cmcd.md)
- [N191: a remembered variant refused a viewer, and without it a resumed session took the reserve](players/n191-stale-variant-refuses-viewer.md)
- [N192: a redirected viewer got 410 for the variant that it was playing](players/n192-redirected-viewer-is-refused.md)
- [N212: a drain ended before a player of long segments had reloaded](players/n212-drain-misses-players-of-long-segments.md)
- [N218: after a change of names, gaps in the only audio ended the earlier viewers](players/n218-gaps-after-rename-get-410.md)
- [N223: the segrelay player froze after an edge crash in a browser that wrongly reports being offline](players/n223-player-freezes-when-browser-reports-offline.md)
- [N224: JavaScript players could not leave a variant whose attributes equal another's](players/n224-identical-variants-are-merged.md)
- [N229: a viewer who moved to a late edge got a playlist that ended earlier](players/n229-late-edge-ends-earlier.md)
- [N230: a held preload hint got 503 although the viewer's other edge was no better](players/n230-hint-refused-for-a-dead-backup.md)
- [N236: an edge that was cut off from its parents ended the players without a backup](players/n236-isolated-edge-ends-players.md)
- [N243: default video.js does not fire `ended` at the end of a broadcast](players/n243-videojs-never-ends.md)
- [N244: video.js with parts and separate audio freezes at some edge crashes](players/n244-videojs-overwrites-its-buffer-at-a-failover.md)
- [N249: arrivals with a high variant locked out the remaining viewers of a failed edge](players/n249-arrivals-locked-out-by-higher-variants.md)
- [N254: an edge did not recognize its own URL with a default port or capitals](players/n254-own-host-with-default-port.md)
- [N283: the documented settings of video.js missed some ends of a broadcast](players/n283-videojs-cached-duration.md)
- [N284: an edge answered 400 or 404 for MSNs that its parents had not announced yet](players/n284-unannounced-msn-gets-400.md)
- [N285: a segment that arrived during its lookup got 404](players/n285-segment-arrives-during-lookup.md)
- [N303: Shaka Player failed on a `parts.m3u8` without parts](players/n303-part-playlist-without-hold-back.md)
- [N304: GStreamer froze a second time, for the length of an outage](players/n304-gstreamer-freezes-twice.md)
- [N310: mpv freezes when the sample rate of separate audio changes](players/n310-mpv-freezes-at-a-new-sample-rate.md)
- [N311: video.js loses its subtitles when its edge drains or crashes](players/n311-videojs-loses-subtitles.md)
- [N318: hls.js ended if its edge failed just after its backup had returned](players/n318-steering-omits-the-returning-backup.md)
- [N320: video.js can stop loading separate audio after an edge crash](players/n320-videojs-stops-its-audio-loader.md)
- [N321: the segrelay player stayed paused after a decode error](players/n321-player-paused-after-decode-error.md)
- [N322: the segrelay player froze when a pushed variant lost its audio](players/n322-player-froze-when-pushed-audio-ended.md)
- [N324: a gap in the only audio rendition stops three players](players/n324-gap-in-the-only-audio.md)
- [N330: a cache's delta update skipped entries that the player never had](players/n330-shared-delta-skips-unseen-entries.md)
- [N333: Chromium's native player ends if its connection is reset early in a segment](players/n333-chromium-ends-at-a-reset-in-a-segment.md)
- [N335: behind a cache, Shaka Player with parts stayed frozen after a second encoder outage](players/n335-shaka-freezes-behind-a-cache.md)
- [N339: a draining edge sent nobody to the CDN](players/n339-drain-ignores-the-cdn.md)
- [N344: hls.js with parts froze when it was sent to the CDN](players/n344-playlist-start-moves-back-at-the-cdn.md)
- [N347: without a backup pathway, default hls.js ends when the variants of a ladder stop in turn](players/n347-hlsjs-ends-at-a-second-stopped-variant.md)
- [N348: mpv freezes when multiplexed AAC changes from stereo to 5.1](players/n348-mpv-freezes-at-a-new-channel-count.md)
- [N363: ffmpeg and mpv skip a segment when their stopped variant returns](players/n363-ffmpeg-skips-when-its-variant-returns.md)
- [N364: default Shaka Player freezes when two variants stop in turn](players/n364-shaka-freezes-at-a-second-stopped-variant.md)
- [N365: with separate audio, default video.js freezes when its variant stops](players/n365-videojs-freezes-when-its-variant-stops.md)
- [N372: default Shaka Player with whole segments freezes after a second encoder outage](players/n372-shaka-freezes-after-a-second-outage.md)
- [N385: video.js froze when a draining edge redirected it to the CDN](players/n385-videojs-freezes-at-a-drain-to-the-cdn.md)
- [N400: a JavaScript player without a backup edge ends early in a drain without room](players/n400-script-without-a-backup-ends-at-a-drain.md)
- [N420: without a fallback name, Shaka Player freezes once both of its edges have left (open)](players/n420-shaka-ignores-pathway-clones.md)
- [N451: a moved script's blocking reload ended in an older playlist](players/n451-moved-script-gets-an-older-playlist.md)
- [N510: a held steering response returned the segrelay player to the edge that it had just left](players/n510-steering-response-undoes-failover.md)
- [W7: a playlist could end earlier at the backup edge or the CDN](players/row-w7-playlist-at-backup-or-cdn.md)
- [W12: the documented container command ran no watchdog](players/row-w12-docker-run-without-watchdog.md)
- [W22: a URI that one node has listed can get an error from another](players/row-w22-errors-for-listed-uris.md)

## Admission and routing

- [K17: a surge behind a proxy stalled watching viewers](capacity/k17-surge-behind-proxy.md)
- [K18: viewers stall when an edge loses 75% of its CPU or link, and a 410 ends ffmpeg and mpv](capacity/k18-lost-capacity.md)
- [K19: after a partition, an edge with room refused joins](capacity/k19-refusals-after-partition.md)
- [K20: joins time out on a full CPU instead of getting 503](capacity/k20-joins-time-out.md)
- [K26: an edge that its CPU limits admitted too many, and then refused the renditions being played](capacity/k26-cpu-overfilled.md)
- [K27: some joins are refused although there is room](capacity/k27-refusals-with-room.md)
- [Lead: single joins got `503 full` in a cluster with 8 viewers](capacity/lead-joins-refused-with-eight-viewers.md)
- [Lead: an edge accepted `nbf: 1e19`](capacity/lead-jwt-date-overflow.md)
- [Lead: viewers of parts stalled behind the sample nginx](capacity/lead-nginx-stalls-viewers-of-parts.md)
- [Lead: the sample cache verified JWTs differently from an edge](capacity/lead-sample-cache-jwt.md)
- [N23: upward switches used up the reserve](capacity/n23-switches-use-reserve.md)
- [N25: paused players kept evicted segments in memory](capacity/n25-paused-players-retain-segments.md)
- [N33: an OpenSSH or UTF-16 public key acted as an HMAC secret](capacity/n33-public-key-as-secret.md)
- [N48: the documented HAProxy gave no `Retry-After` and no CDN overflow](capacity/n48-haproxy-full-edges.md)
- [N49: with the sample caches, a 2 s edge crash ended hls.js](capacity/n49-sample-caches-one-edge.md)
- [N50: players that overflowed to the CDN defeated its cache](capacity/n50-cmcd-defeats-cache.md)
- [N52: an audio-only variant released the video's reservation](capacity/n52-audio-only-variant.md)
- [N53: nobody kept a reserve for a larger edge that is alone in its zone](capacity/n53-reserve-for-lone-edge.md)
- [N63: a binary HMAC secret was trimmed](capacity/n63-trimmed-binary-secret.md)
- [N99: the sample nginx stopped coalescing reloads of segments over 5 s](capacity/n99-nginx-lock-timeout.md)
- [N128: a failed-over viewer got 410 for the video that it played](capacity/n128-audio-variant-before-video.md)
- [N161: the documented HAProxy timed out Chromium's held reloads](capacity/n161-haproxy-times-out-held-requests.md)
- [N167: a late edge moves older viewers before newer ones](capacity/n167-order-of-moves.md)
- [N168: the loss of a larger edge refused watching viewers](capacity/n168-reserve-of-unequal-edges.md)
- [N182: viewers of an edge that loses most of its CPU fall over 6 s behind](capacity/n182-slow-edge-exceeds-six-seconds.md)
- [N184: the verifying nginx opened a stream whose name differed only in case](capacity/n184-open-stream-ignores-case.md)
- [N188: an edge with room refused joins of a small stream](capacity/n188-reserve-counted-in-other-viewers.md)
- [N196: ffmpeg could get 410 for its fixed rendition when it arrived at a full edge](capacity/n196-fixed-rendition-refused-at-arrival.md)
- [N198: an edge at 1% of its capacity refused joins, because it timed a wait as a download](capacity/n198-wait-timed-as-download.md)
- [N199: the sample nginx waited 60 s for a silent edge](capacity/n199-nginx-waits-for-silent-edge.md)
- [N208: one lost upload moved a full edge's viewers into the reserve for good](capacity/n208-gap-moves-viewers-into-the-reserve.md)
- [N209: one 503 made the sample nginx drop its only healthy edge](capacity/n209-nginx-drops-healthy-edge.md)
- [N235: the documented HAProxy passed on an isolated edge's 503](capacity/n235-haproxy-passes-503.md)
- [N246: a forwarded viewer was refused although its first edge had room](capacity/n246-visited-edge-with-room.md)
- [N250: an edge admitted 1.25 times what a configured reserve could take over](capacity/n250-configured-reserve-is-overbooked.md)
- [N251: the documented HAProxy repeated timed-out reloads on every edge](capacity/n251-haproxy-repeats-held-reloads.md)
- [N263: switches on an edge without a limit exceeded the other edge's reserve](capacity/n263-switches-exceed-the-others-reserves.md)
- [N270: an edge whose link had collapsed kept its last nine viewers](capacity/n270-slow-edge-keeps-its-last-viewers.md)
- [N357: the sample caches forwarded every CORS preflight request](capacity/n357-caches-forward-preflights.md)
- [N421: a full network is not back to normal 10 s after its faults](capacity/n421-slow-recovery-of-a-full-network.md)
- [N470: the median download overstated a proxy's link](capacity/n470-proxy-overstated-by-the-median.md)
- [N471: viewers were passed around when all edges slowed down](capacity/n471-moves-before-the-reports.md)
- [N472: several long tests of admission fail](capacity/n472-long-admission-tests-fail.md)
- [W3: do viewers stall when one edge loses 75% of its CPU or link?](capacity/row-w03-edge-loses-most-capacity.md)
- [W5: does a 410 for the playing rendition end playback?](capacity/row-w05-refused-playing-rendition.md)
- [W13: does one failure in a full network refuse a watching viewer?](capacity/row-w13-one-failure-in-a-full-network.md)

## An edge's transport

- [Lead: the portable transport's eviction reset an HTTP/2 download](transport/lead-portable-eviction-resets-a-download.md)
- [Lead: the portable transport kept an incomplete HTTP/2 header open](transport/lead-portable-http2-header-timeout.md)
- [N58: at `max_connections`, a running download was reset instead of an idle connection](transport/n58-eviction-resets-download.md)
- [N154: valid HTTP/2 settings crashed an edge with the portable transport](transport/n154-http2-settings-crash.md)

## Operation

- [Lead: a restarted edge trusted the revocations of a cut-off parent](operation/lead-cut-off-parent-claims-complete-revocations.md)
- [Lead: the test of a returning address failed once](operation/lead-flaky-address-move-test.md)
- [Lead: inventories with CR line ends or an extra column were refused](operation/lead-inventory-line-ends.md)
- [Lead: the origins restored each other's expired rules](operation/lead-origins-restore-expired-rules.md)
- [Lead: the long check of successive broadcasts failed in two ways](operation/lead-overlap-omits-a-segment.md)
- [Lead: relays did not lock their data directory](operation/lead-relay-directory-lock.md)
- [Lead: each rule resent its shard, and each probe all rules](operation/lead-rules-resent.md)
- [Lead: `shared_url` could double the audience figures](operation/lead-shared-url-audience.md)
- [Lead: the status did not notice two running nodes with one name](operation/lead-two-nodes-with-one-name.md)
- [Lead: `congestion_control: BBR` passed `validate --name`, and the node then failed to start](operation/lead-unknown-congestion-control.md)
- [N24: an empty list entry passed `validate` and panicked every edge](operation/n24-empty-list-entry.md)
- [N26: every server died of SIGPIPE when its log reader exited](operation/n26-closed-log-pipe.md)
- [N34: a confirmed revocation was lost when an origin was replaced](operation/n34-lost-revocation.md)
- [N35: a restarted node answered a revoked subject before it had the revocations](operation/n35-served-before-revocations.md)
- [N55: a disabled edge drained its viewers to a dead edge, and steering ignored its failure](operation/n55-disabled-edge.md)
- [N56: an edge with an older cluster file sent joins to a removed or replaced edge](operation/n56-older-cluster-file.md)
- [N60: the session limit ended a subject's only session, or the newer one](operation/n60-wrong-session-ended.md)
- [N61: the session limit stopped after 65,536 accounts, and `session restore` freed no slot](operation/n61-full-rule-tables.md)
- [N62: a shared session got its byte rate again on every edge](operation/n62-byte-rate-on-every-edge.md)
- [N78: `status` missed a rotation that had reached no node](operation/n78-status-misses-rotation.md)
- [N79: a publisher kept its old `window`, and `status` asked for no restart](operation/n79-publisher-restart-unreported.md)
- [N80: nothing warned before `publisher.pem` expired](operation/n80-publisher-certificate-expiry.md)
- [N82: `status --check` passed with an uncarried track](operation/n82-status-uncarried-track.md)
- [N83: the audience's peak exceeded the viewers, and a crash lost more than a second of joins](operation/n83-audience-miscounted.md)
- [N84: a month of audience history inflated an origin's memory and writes](operation/n84-audience-history.md)
- [N85: the `zone` label stayed old after a reload](operation/n85-stale-zone-label.md)
- [N88: `segrelay encode` exited with 0 when a whole stream was refused](operation/n88-encode-exit-status.md)
- [N89: `add-nodes` assigned a used port, and `validate` accepted it](operation/n89-add-nodes-used-port.md)
- [N106: a machine without a running edge kept or took its floating address](operation/n106-dead-edge-keeps-address.md)
- [N107: joins looped at a neighbor that held the address](operation/n107-joins-loop-at-neighbor.md)
- [N108: a neighbor forwarded the lost edge's viewers to itself](operation/n108-neighbor-forwards-to-itself.md)
- [N112: the documented HAProxy timed out the reloads of segments over 2 s](operation/n112-haproxy-long-reloads.md)
- [N122: an upgrade by the runbook suspended the session limit](operation/n122-upgrade-order.md)
- [N124: the session limit ended both of two simultaneous sessions](operation/n124-both-sessions-ended.md)
- [N125: no reserve was kept for the viewers of a disabled edge](operation/n125-no-reserve-for-a-disabled-edge.md)
- [N127: a page reload ended the session of another device](operation/n127-reload-ends-other-session.md)
- [N130: a new session limit ended a subject's only session](operation/n130-new-limit-ends-only-session.md)
- [N131: `audience --since` omitted up to 10 minutes after a day](operation/n131-since-omits-merged-interval.md)
- [N137: an edge with an older file sent joins to a dead edge whose zone had changed](operation/n137-dead-edge-of-a-changed-zone.md)
- [N138: a reload advertised a listen address that needs a restart](operation/n138-url-before-its-restart.md)
- [N141: with long segments, a viewer who returned from its backup edge counted twice](operation/n141-returning-viewer-counts-twice.md)
- [N142: `status --check` passed a rotation that missed a disabled edge](operation/n142-rotation-misses-disabled-edge.md)
- [N155: a replaced origin was ready before it had saved the audience figures](operation/n155-figures-not-saved-when-ready.md)
- [N157: `status` missed a publisher with an old cluster file](operation/n157-publisher-with-old-cluster-file.md)
- [N186: a reload that changed a tier's peer_listen stopped the stream](operation/n186-reloaded-peer-listen.md)
- [N187: while a listen change waited for a restart, new sessions got the closed port as their backup](operation/n187-closed-backup-after-reload.md)
- [N189: with a clock offset between two edges, the session limit ended both sessions, or the newer one](operation/n189-session-limit-with-clock-offset.md)
- [N201: a reloaded peer_listen was unreachable for new processes and commands](operation/n201-pending-peer-listen.md)
- [N210: a lone origin with an empty disk dropped the revocations](operation/n210-empty-origin-drops-revocations.md)
- [N211: between the two origins' upgrades, the session limit ended both sessions](operation/n211-mixed-origins-end-both-sessions.md)
- [N220: `status` hid the problems of a disabled edge that still ran](operation/n220-disabled-node-problems-hidden.md)
- [N221: the operator's certificate expired without a warning](operation/n221-operator-certificate-expiry.md)
- [N231: an origin that restarted with a new session limit ended a subject's only session](operation/n231-restarted-origin-ends-only-session.md)
- [N237: a replaced origin was ready although it could not reach the other](operation/n237-origin-ready-without-the-other.md)
- [N241: a zone change that only the upper tiers had reloaded refused joins](operation/n241-zones-of-the-upper-tiers.md)
- [N252: a confirmed revocation was not yet durable](operation/n252-rename-without-directory-sync.md)
- [N253: add-nodes replaced a symbolic link to the cluster file](operation/n253-symbolic-link-is-replaced.md)
- [N299: a restart made a replaced origin ready although it could not reach the other](operation/n299-restart-makes-replaced-origin-ready.md)
- [N305: the documented HAProxy answered held steering requests with 504](operation/n305-haproxy-times-out-steering.md)
- [N314: no alert warned before a publisher's certificate expired](operation/n314-no-alert-for-the-publishers-certificate.md)
- [N315: `status --check` passed although a publisher reached only one origin](operation/n315-status-misses-a-publishers-lost-origin.md)
- [N341: the documented upgrade of two neighbors closed both floating addresses](operation/n341-upgrade-of-neighbors.md)
- [N342: `status` missed a publisher that had not been upgraded](operation/n342-status-misses-old-publisher.md)
- [N343: `status` confused two credential generations with one number](operation/n343-two-generations-with-one-number.md)
- [N346: replacing an edge's machine split its pair of neighbors without a report](operation/n346-replaced-machine-splits-neighbors.md)
- [N378: `status --check` failed for good after an edge with a neighbor was disabled and stopped](operation/n378-disabled-neighbor-fails-status.md)
- [N450: a restarted edge adopted an anonymous session before it had the access rules](operation/n450-anonymous-session-precedes-the-rules.md)
- [N454: an edge with an outdated file is open while no origin announces the rules](operation/n454-no-origin-announces-the-rules.md)
- [A live upgrade with the new replication fields](operation/replication-upgrade.md)

## Tests and measurements

- [Lead: `TestSnapshotsOfTheFirstReleaseAreRestored` was reported to fail now and then](testing/lead-flaky-snapshot-test.md)
- [Lead: `TestSplitNetworkHealsAboveBothSides` failed now and then](testing/lead-flaky-split-test.md)
- [Lead: viewers' numbers jumped during a split network](testing/lead-numbers-jump-during-a-split.md)
- [Lead: a polling viewer stalled for 0.2 s when an edge hung with one node of each other tier](testing/lead-polling-viewer-stall.md)
- [Lead: a SIGHUP in a node's first milliseconds ends it](testing/lead-sighup-before-the-handler.md)
- [Lead: two changed tests might hide a fault](testing/lead-test-exemptions.md)
- [Lead: a fenced writer neither publishes nor reports some segments](testing/lead-unreported-segments-at-a-fence.md)
- [N87: `segrelay load` passed broken runs, and failed when the encoder stopped](testing/n87-load-verdict.md)
- [N147: `load` reported a missing segment if it stopped during a switch](testing/n147-load-stops-during-switch.md)
- [N213: Ctrl-C made `load` report missing segments](testing/n213-interrupted-load.md)
- [N215: `load` blamed the relay for a session that ended in an encoder outage](testing/n215-load-outage-at-session-end.md)
- [N242: a pending peer_listen isolated a restarted edge](testing/n242-pending-peer-listen-isolates-edge.md)
- [N260: `load` blamed the relay for the segment within which an encoder crashed](testing/n260-load-blames-relay-for-open-segment.md)
- [N265: `load` blamed the relay if the segment that stayed open was a viewer's last](testing/n265-session-ends-after-open-segment.md)
- [N286: `load` excused a slow takeover that omitted the standby's backlog](testing/n286-load-excuses-takeover-that-omits-backlog.md)
