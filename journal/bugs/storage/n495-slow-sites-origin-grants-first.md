# N495: shields fall behind when the origin of a slow site grants first

**Open. Found by** 600 seeds of `TestSlowSiteSchedules`, which runs 40 by default. Seeds 63, 404, 434 and 489 fail, and none with cf66230. Not tried on real processes.

In seed 489, the only one that was read, the origin beside the writer grants 33 ms before the other, and skips nothing. The shields outside the site then lack
two segments that only the slow uplink can bring, and their newest segment becomes over 6 s old. The run ends there, so the length of the stall is unknown.
No number gets two segments. `TestShieldsKeepUpWhenTheSlowSitesOriginGrantsFirst` replays it.

The probable cause is that [the skip now comes last](../../design/storage/takeover-beside-hung-nodes.md), so the grant that has it loses the race.
The consenting origin could mark its own grant as `IsWriterUnreachable`, so that the standby waits for the other. That was not tried.
