# Lead: GStreamer aborted once after a gap of 2 s

**Not reproduced.** The tester's log was not kept.

Sixteen players of GStreamer 1.22.0 joined at different times, and none exited:

| Stream | Players | Result |
|---|---|---|
| RTMP whose video and audio pause for 2 s every 9.3 s | 6 | Each froze for 2.5 s and continued |
| The same, with only the video pausing | 6 | The same |
| Pushed MPEG-TS whose encoder is killed and restarted after 1.5 s, up to four times | 4 | Each played on |

`gst_hlsdemux_handle_internal_time` has two assertions that abort the process: for a missing time map, and for a negative stream time at a discontinuity. Whether the tester saw one of them is unknown.
