# N490: a takeover loses the start tag of a break that has overrun its plan

**Open. Found by** the seeded test of [date ranges](../../design/ingest/date-ranges.md).

A break leaves the records at its planned end, and the writer lists it again when a late `SCTE35-IN` tag arrives. A standby rebuilds the ranges from
the last record alone. After a takeover or a restart between those two moments, it publishes only the return tag. That has the start date and the
duration, but a new viewer gets no `SCTE35-OUT`. `TestLateReturnCueListsTheStartOfItsBreakAfterATakeover` shows it.

| Rejected by reading | Why |
|---|---|
| List the break until its return | Many breaks get no return cue. Each would then look open to new viewers for an hour |
| An unlisted field in the record | It would work, but every record would carry up to an hour of ended breaks |
