# Lead: the sample cache verified JWTs differently from an edge

**Found by** independent testers, which are models.

**Symptom.** Reproduced: `deploy/cdn/jwt.js` accepted a `crit` header and `"exp": "Infinity"`, and refused a token within the 30 s of leeway.

**Cause and fix.** The three checks were missing, and are added. There is no cost.

The lead also said that the cache serves a revoked subject. It does: a cache verifies JWTs by itself and gets no revocations, which the manual now says where it describes `verified_streams`.

**Test.** `TestSampleCacheVerifiesJWTsAsAnEdgeDoes` in `test/routing`.
