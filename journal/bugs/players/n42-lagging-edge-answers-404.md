# N42: an edge that was loading or catching up answered 404 or 400 for what another listed

**Found by** an independent tester, which is a model.

**Symptoms.** A viewer 25 segments behind turned to a cold edge, and got 404 for a rotating key. After 20 delayed uploads, an edge on a slower link answered 404 for another edge's newest segment, and 400 for its blocking reload.

**Cause.** The edge judged what exists by its own records alone.

**Fix.** The limit of eight MSNs ahead applies to the newest announced MSN, and not at all while the stream lags. A request for an unknown key or initialization section fetches the older records that the
parents offer, and ends in 503 while any offered record is missing. Two more cases had the same cause: 404 for an offered rendition that the edge's ladder did not have yet, and `EXT-X-ENDLIST` while the
next broadcast was announced.

**Cost.** One request for a key that does not exist can make a cold edge fetch the retained segments below its playlist, once.

**Tests.** `TestNodeThatIsBehindAnswers503ForWhatAnotherLists` and `TestViewerOfTheNextBroadcastGetsNoEndFromANodeThatIsBehind` in `internal/delivery`.
