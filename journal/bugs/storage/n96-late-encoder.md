# N96: a takeover from a late encoder omitted media

An independent tester (a model) slowed the writer's encoder to one segment every 1.7 s, or made it 1.2 s late and killed its publisher. The standby skipped one second of the event, which it held, and reported nothing.

**Cause.** The standby continued at the media that its own encoder had supplied when the writer's last segment arrived. That assumes that the writer's encoder was punctual.

**Fix.** A grant lists the arrival time and duration of each rendition's last 30 records. Each record that arrived during the standby's backlog predicts where the writer's media ends on the standby's timeline,
and the earliest prediction is used. A pause of the common source delays both sides and cancels out. The encoders' dates are not used, because they may be absent or disagree.

**Cost.** About 2.5 kB per rendition in a grant. An origin of the previous release sends no arrivals, and the standby then behaves as before.
An encoder that has been equally late for the whole backlog looks like one with a longer delay, which the manual asks to avoid. One that paused and left that time out of its timestamps now causes a repetition of that length.

**Test.** `TestTakeoverContinuesAfterTheLastMediaOfALateEncoder` in `internal/publisher/sequencer`.
