# Lead: `publish --help` and the manual disagreed on `--require-token`

**Found by** an independent tester, which is a model, by reading both.

**Confirmed.** The page on encoders said that the flag always needs TLS. The help, the page on the cluster file and the code demand TLS on loopback only if `ingest.tls_cert` is set.
That behaviour is intended: a local proxy terminates TLS, and no token leaves the machine in clear text.

**Fix.** The page on encoders now says so. The code is unchanged.

**Tests.** In `test/ingest`, `TestFFmpegSubtitlesWithABearerToken` uses the flag without a certificate, and `TestFFmpegPushesOverTLSWhileCredentialsRotate` with one.
