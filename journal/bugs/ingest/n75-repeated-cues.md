# N75: one cue started several ad breaks

**Found by** independent testers, which are models.

| Symptom | Cause | Fix |
|---|---|---|
| An immediate cue that was repeated every 2 s started a break every 8 s | A repetition was recognized only while the cue was being announced | The same bytes are ignored while their break lasts, and those of a return until the next break |
| A takeover 2 s after a cue announced it again | The ID holds the publisher's own media time | A range with the section of a restored one, within 3 s of its date, is that range. Its end keeps the earlier ID and date |

**Cost.** A break without a duration must be ended before the same bytes start another.

**Tests.** `TestCuesThatRepeatThroughoutABreakAreAnnouncedOnce` in `internal/ingest/packager`, and `TestStandbyContinuesTheWritersAdBreak` in `internal/publisher/sequencer`.
