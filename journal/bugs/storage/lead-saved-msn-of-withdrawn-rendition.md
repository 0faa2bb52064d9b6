# Lead: `saved_msn` is null for a withdrawn rendition

**Found by** a model, without a reproduction.

**Result.** It did not reproduce with real processes. A rendition left the ladder at an encoder restart, at a restart of the publisher too, at a takeover, and when all renditions were renamed.
In nine readings over 84 s, its `saved_msn` followed its gaps and then kept the last one. After the takeover, the status omitted the rendition until the new writer's first gap.

By the code, all three MSNs are null for a rendition that the encoder has named and of which the spool holds nothing, such as 10 minutes after its last gap. That understates what is saved, and breaks no promise.
