# N146: a second HLS encoder still left its initialization section on the first one's segments

**Found by** an independent tester, which is a model.

**Symptom.** A second fMP4 encoder with the same names sent its section, waited for a segment boundary, and ran for 2.5 to 5 s. All later segments of the first encoder had that section: in 8 of 10 runs with parts, and 2 of 4 without.

**Causes.**

- A replaced file was adopted for good after 1.5 target durations, before the second encoder had listed a whole segment.
- A playlist that only added parts did not count as the continuation of a superseded process.
- When both encoders uploaded at the same moment, the first one's playlist erased the evidence of the second, or the second's segment hid that the first's playlist skipped numbers.

**Fix.** A replaced section waits three target durations. If the process that sent it appears later still, the first encoder gets its previous section back. Of two uploads of an AES-128 key, a segment gets
the one that decrypts it, without a wait. Parts count towards a process's position, and a possible restart survives another playlist for 0.2 s.

**Cost.** An encoder that replaces its section under the same name, without a discontinuity, is delayed once by three target durations.

**Limits.** If the second encoder lists nothing for three target durations after its section, the first one's segments have that section until it does. Until then the uploads equal those of
one encoder that replaces its section. Of 400 seeds in each of five schedules, none had a wrong file; two, with simultaneous uploads and partly equal names, gave one rendition extra gaps.

**Tests.** Those of N120 have parts, early sections and simultaneous uploads. `TestFirstEncoderRegainsItsSectionFromOneThatStartsSlowly` and `TestSegmentGetsTheUploadOfItsKeyThatDecryptsIt` are in `internal/ingest/hlspush`.
The reproduction passed in seven modes, and at eight further phases without dates.
