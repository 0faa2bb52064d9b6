# W5: does a 410 for the playing rendition end playback?

It did, and [no longer does](k18-lost-capacity.md#ffmpeg-and-mpv): 10 of 14 ffmpeg and mpv players ended on a lone edge that lost capacity, and none with the fix.

The other half of the question is whether an edge admits too many and then steps them down. None did in [the load cases of a CPU](k26-cpu-overfilled.md#repeated-load-cases).
Behind a proxy it still can, with [viewers of parts or a few players that poll](k17-surge-behind-proxy.md#probes). Stepping down after a loss of capacity stays: without another edge, the alternative is a stall.
