# N196: ffmpeg could get 410 for its fixed rendition when it arrived at a full edge

**Found by** reading the code, as a lead, and shown with two handlers in a unit test. It was not tried with ffmpeg itself.

**Symptom and cause.** ffmpeg ends if a reload is refused, so admission serves its playlists in any case. The check of [N126](../players/n126-refused-switch-at-the-backup.md) ran before that exception, and refused a variant above the one that the other edge had served last.

**Fix.** The check skips the reloads of such a player, by the same condition as admission.

**Cost.** Such a session may use the reserve like any arriving viewer.

**Test.** `TestPlayerThatCannotSwitchIsNotRefusedAtArrival` in `internal/delivery`.
