# N420: without a fallback name, Shaka Player freezes once both of its edges have left (open)

**Cause.** Steering replaces an edge with a pathway clone. The release build of Shaka Player 5.3.8 reads a clone's `ID` and `HOST` under minified names, so it finds none.
video.js 8.24.1 loads no separate audio of a clone, and no player changes a clone's port. See [the design](../../design/players/scale-in.md).

**Remedy.** `routing.fallback_url`. It cannot be a default, because the cluster file does not know the shared host name.

**Test.** `TestPlayerThatIgnoresClonesOutlivesItsEdgesWithoutAFallback` in `internal/delivery` is expected to fail.
