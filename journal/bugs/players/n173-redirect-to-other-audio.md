# N173: audio was redirected to another language or track

**Found by** an independent tester, which is a model.

**Symptoms.** ffmpeg pushed two languages and listed each as an audio-only variant too. After a restart with other playlist names, English was redirected to German.
Three renditions of one language were all redirected to the first.

**Causes.** A rendition that is also a variant was replaced by BANDWIDTH alone. The other renditions were compared only by TYPE and LANGUAGE.

**Fix.** The attributes of `EXT-X-MEDIA` decide for audio-only variants too. The language must be equal, and the candidates are ordered by equal CHARACTERISTICS and FORCED, then NAME, GROUP-ID and CHANNELS.
Within one ladder, a replacement must have the same role in another group, because the members of one group have different content. The same rule selects the variant below a refused one.

**Cost.** A stopped audio rendition is no longer replaced by another member of its group, so its listeners get the gaps.

**Tests.** `TestRenameKeepsTheLanguageOfAnAudioVariant`, `TestRenameKeepsTheTrackWithinALanguage` and `TestStoppedAudioVariantIsReplacedOnlyByTheSameContent` in `internal/delivery`.
