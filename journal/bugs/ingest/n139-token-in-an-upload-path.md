# N139: a rejected upload's path disclosed the token

**Found by** an independent tester, a model. ffmpeg used `http://encoder:TOKEN@HOST`, and was mistakenly given a whole URL as `-hls_fmp4_init_filename`, which it appends to the upload path.
The upload got 400, and the token was in the log and in `/v1/status` for another stream's token.

**Cause.** Only the path of a client that had not passed authorization was withheld. Many messages quote a path or a playlist's URI.

**Fix.** Every problem passes through one function, which compares the digest of each word with those of the cluster file and replaces the tokens. An upload whose path contains a token is refused,
because an element of the path can become a rendition's public name.

**Cost.** A few digests for each upload and problem. An encoder that had a token as a directory name must drop it. A token with a URL's delimiters, such as `/`, is found only in the path of a request that presents it. `segrelay token` prints none of those.

**Test.** `TestTokenInAnAuthorizedUploadIsNeitherLoggedNorListed` in `internal/publisher`.
