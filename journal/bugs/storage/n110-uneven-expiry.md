# N110: an unsaved alert after the origins expired a stream at different times

An independent tester (a model) ended a broadcast, restarted one origin 30 minutes later, and started the next broadcast after 62 minutes, with shifted clocks.
`status` reported 20 unsaved segments, and `saved_msn` stayed `null`, although both origins were healthy.

**Cause.** A restart begins a rendition's idle hour again. The other origin expired the segments first, and its floor prevented a repair, so the restarted one listed segments that only it held.

**Fix.** An origin expires a rendition as soon as its peer's inventory has no entry and a floor above all its segments. The count itself was right and is unchanged.
A stream still stays for up to an hour after a restart of both origins.

**Test.** `TestOriginExpiresWhatItsPeerHasExpired` in `internal/replication/replica`.
