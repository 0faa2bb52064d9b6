# N73: the pixel aspect ratio and HE-AAC signalling were dropped

**Found by** independent testers, which are models.

**Symptom.** Chromium showed 16:9 video of 720x576 as 5:4. The configuration `118856e580` was served as AAC-LC.

**Cause.** mediacommon writes no `pasp` box, and reads no sync extension.

**Fix.** The packager inserts the box from the SPS. It reads the extensions for SBR and PS, and writes the equivalent hierarchical configuration.

**Cost.** A player without HE-AAC now refuses such audio instead of playing its core.

**Tests.** `TestInitializationSectionHasThePixelAspectRatio` and `TestBackwardCompatibleHEAACIsSignalled` in `internal/ingest/packager`.
