# N74: H.265 with sub-layer levels was refused

**Found by** independent testers, which are models.

**Symptom.** "SubLayerLevelPresentFlag not supported yet", and no stream.

**Cause.** mediacommon's parser refuses these optional fields.

**Fix.** They are removed from the copy of the SPS that is parsed and put into the initialization section. Keyframes keep the original. There is no cost.
By its source, the library also refuses long-term reference pictures that the SPS itself lists. Such a track is still reported by name, and not carried.

**Test.** `TestH265WithASubLayerLevelIsCarried` in `internal/ingest/packager`.
