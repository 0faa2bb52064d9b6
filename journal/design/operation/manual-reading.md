# Reading the manual without the source

> Rewrite what a model that had not seen the source misread. Eight wrong conclusions, and six statements that the source contradicted.

The manual had been compressed to meet a word limit, and readers could not follow it. With the limit gone, the question was which
passages to expand. Their authors cannot tell, because they know what each sentence means.

## Method

The reader was a model that had seen neither the source nor this journal. It read only `README.md` and `docs/` as of `7cf79ed`, explained ten
mechanisms in its own words, made two or more predictions for each, and listed the sentences that it had to read twice and the terms that
it met before their definition. It then compared its notes with the source, and rewrote the passages. For the larger packages
(admission, routing, the sequencer and HLS push) it read the comments, the constants and single functions, not all of the code. It ran no cluster to test a prediction.

The alternative was to expand every page evenly. That would also have lengthened the pages that were already clear, such as the section on
silent edges, and would not have found the wrong statements below.

## What the reader got wrong

| The manual said | The reader concluded | The source says |
|---|---|---|
| A node is isolated if segments lag by 2.5 target durations, "or all announcements by 2" | Two target durations without a new segment isolate a node, which contradicts the next sentence, that encoder outages isolate nothing | Announcements are also heartbeats, sent twice a second. The rule is about the age of the newest message, which grows on a congested link |
| "Health checks fail too, unless only that stream is affected" | One healthy stream keeps the node healthy | The node also fails them if its link is slow |
| "Each edge reserves that multiple of its streams' rate" for a CDN | Four copies of 11.4 Mbit/s reserve 45.6 Mbit/s | It is twice that for a stream with parts |
| `audience` prints "the curve" | Viewers per minute | A point every 10 s for a day, and every 10 minutes after that |
| Nothing on when a session ends, except that a node forgets a token after 30 s | A session ends after 30 s without a request | Its record ends after four segment durations, and at least 4 s. The 30 s only decide whether its token is verified again |
| `status` asks "up to 16 top nodes" | The origins and the shields | Whole tiers from the top, which in a small cluster includes the edges |
| In an encoder outage, a simulated viewer "waits until it has regained its hold-back" | Such a stall is not counted | It is counted and reported, but breaks no promise |
| Viewers may exceed a configured limit "by the reserve, which is at least 25%" | `max_viewers: 1000` allows 1,250 after a failure | That is the least. A small reserve is doubled, up to the limit again, because some backups may be down |

The predictions about the timeline, the lease, epochs, the failover deadline, the join limit, the cut-off zone, JWTs and the watchdog's timeout were right. Several were
guesses, though: the reader could repeat "ten segments in real time cancel the deficit", but the manual never said what the deficit was.

## What the source contradicted

| The manual said | The source says |
|---|---|
| Joins get whole segments once three quarters of the CPU for joins is reserved. Another page said 60% | 60% of either measured capacity |
| "Only origins write to the directory" | Every node saves the revocations there |
| `reload_timeout` applies to "Chrome and Firefox" | It applies to JavaScript players, which are identified by `Sec-Fetch-Dest`. Chromium's native player is not one |
| `SEGRELAY_NAME`, `SEGRELAY_LISTEN` and others apply to `node` and `publish` | All but one belong to only one of the two |
| A reservation ends after 4 s without a fetch | After three segment durations if that is longer |
| A session's subject is the `sub` claim "or else `jwt-DIGEST`" | Without a JWT there is no subject, so such a session cannot be revoked |

## What changed

The unclear sentences had four causes, and each got one remedy.

- **A rule stood without its problem.** Isolation, epochs, the budget, routing without reports and the files that an encoder sends once now begin with what would go wrong without them.
- **A term was never defined.** Part, ladder, hold-back, gap, stream, record, standby, backup edge and ready are now among the
  [terms](../../../docs/architecture.md#terms). Announcement and generation are defined where they are used. "A browser's script" became "a JavaScript player".
- **A pronoun had two possible referents,** as in "the parent gets a quarter of its duration". The noun is now repeated.
- **Several rules shared one sentence or table row.** The conditions for isolation, the admission shares, the reload parameters and the ingest limits now have a row each.

No second reader has checked the result, and this one can no longer read it without knowing the source.
