# N194: a standby with new separate audio replayed its backlog

**Found by** independent testers, which are models.

**Symptom.** Both encoders stopped for 4 s. The standby's restarted first, now with a separate audio playlist, and viewers got 11 s of its previous run again. ea79850 does not do that.

**Cause.** The new audio was the leading track, since the newest video was old. [N134's fix](n134-new-rendition-replays-backlog.md) extended the leading track with earlier media of its own type and with audio, but never audio with video.
The search for the writer's last moment therefore found nothing to drop.

**Fix.** The leading track is extended with earlier video or audio, whichever there is. There is no cost.

**Test.** `TestTakeoverWithNewSeparateAudioRepeatsNoBacklog` in `internal/publisher/sequencer`. The tester's script passes in both modes.
