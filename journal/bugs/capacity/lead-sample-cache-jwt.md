# Lead: the sample cache verified JWTs differently from an edge

**Found by** independent testers, which are models.

**Symptom.** Reproduced: `deploy/cdn/jwt.js` accepted a `crit` header and `"exp": "Infinity"`, and refused a token within the 30 s of leeway.

**Cause and fix.** The three checks were missing, and are added. There is no cost.

The lead also said that the cache serves a revoked subject. It does: a cache verifies JWTs by itself and gets no revocations, which the manual now says where it describes `verified_streams`.

A cluster has one `cdn.url`, and `nginx-jwt.conf` answered 404 to the viewers of every open stream that the edges sent there. It now has a list of open streams.
It does not serve every unlisted stream instead, because a forgotten name would then expose a verified one.

**Tests.** `TestSampleCacheVerifiesJWTsAsAnEdgeDoes` and `TestVerifyingCacheServesOnlyItsOpenStreamsWithoutAJWT` in `test/routing`.
