# ExoPlayer's fatal errors, as a model

> Test against a model of ExoPlayer's source. Six rules are checked; ExoPlayer itself was not run.

ExoPlayer needs Android, so we read media3 1.11.2 and wrote its rules as a client, `test/players/exoplayer_test.go`. The
model plays beside the real players. It shows that no answer breaks these rules, not that ExoPlayer plays: it decodes
nothing, follows one playlist, and has neither adaptive bitrate nor steering, which 1.11 added.

| Rule | Source file | Consequence |
|---|---|---|
| A reload is newer if its first MSN is higher, or equal with more entries or parts. One that is not newer after 3.5 target durations is fatal, with no fallback. | `DefaultHlsPlaylistTracker`, `HlsMediaPlaylist` | [Entries expire in an outage](encoder-outage.md). |
| 400 or 503 on a blocking reload causes a plain reload and counts as no error. | `DefaultHlsPlaylistTracker` | The specification's timeout is safe. |
| Only 403, 404, 410, 416, 500 and 503 cause a fallback, for 60 s (a variant) or 300 s (a location). Anything else, including 429 and a refused connection, is retried after 0, 1 and 2 s and is then fatal. | `DefaultLoadErrorHandlingPolicy` | A held-back switch gets 410. [A drain ends with 503](single-host-players.md). |
| A redirect is not remembered. | `DefaultHlsPlaylistTracker` | A session's redirect target must be stable. |
| With steering, an audio, video or subtitle group belongs to one pathway, even if it has no URI. | `HlsRedundantGroup` | Such groups are copied per pathway. Without steering they stay shared, because Shaka pairs backup variants only if all attributes are equal. |
| With steering, tags with equal format, name and stable ID are one track, which has one URL per pathway. The group ID does not count. | `HlsRedundantGroup` | Each URI gets its rendition's name as its stable ID. |

For the last rule, renaming the second "English" would show in players' menus, and omitting steering would leave hls.js
on a hung edge. Reading the rule also showed a case that nobody had reported, two variants with equal attributes, so a
property test generates the playlists.
