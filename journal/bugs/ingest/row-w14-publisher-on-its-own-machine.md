# W14: a publisher on its own machine seemed a single point of failure

**Found by** a model's reading of the guarantees, which asked for a standby pair of encoder and publisher.

**Result: no bug in the code.** One encoder can send to two publishers. One ffmpeg process sent RTMP to both through its `tee` muxer, and the writer was cut off and then killed or paused.
In one run of each, the edge's longest interval between two new segments or parts was 1.2 s. The manual did not mention this layout, and now does. The loss of the only encoder has no fix.
