# N14: a brief second HLS encoder left its initialization section on the first one's segments

**Found by** an independent tester, which is a model.

**Symptom.** While ffmpeg pushed fMP4, a second ffmpeg with another resolution pushed to the same URL for 3 s. None of the first one's later segments could be decoded.

**Cause.** Each change between the two looked like a restart, and a restarted encoder that uploads no file gets the last one under that path.

**Fix.** A source remembers its last three superseded histories, and each encoder process the files and the multivariant playlist that it used. A playlist that continues a superseded
history, in numbers and in time or by overlap, brings that process back with its own files. It then keeps the source while it is live, and the other encoder is reported.
A file that changes within a run is used only 1.5 target durations after its upload, because a second encoder sends it before its first playlist.

**Failed attempt.** A file first counted as the second process's once that had used it. Its history is usually superseded before then, so the file is now assigned by the time of its upload.

**Cost and limits.** An overlap costs about one segment and two discontinuities. A key that is rotated under one name delays one segment by up to 1.5 target durations and 0.2 s.
Uploads cannot tell apart two encoders whose numbers differ by one or less, nor a second encoder that uploads a file and never a playlist from a replacement of that file.

**Test.** `TestOverlappingEncodersKeepTheirOwnSectionsAndKeys` in `internal/ingest/hlspush`, with 27 combinations of timing.
