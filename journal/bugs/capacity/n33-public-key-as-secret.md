# N33: an OpenSSH or UTF-16 public key acted as an HMAC secret

**Found by** an independent tester, which is a model.

**Symptom.** A public key that was listed in `secret_files` by mistake passed `validate` as OpenSSH ECDSA, PEM in UTF-16, RFC 4716, an array of JWKs, or DER in base64url
or hexadecimal. Anyone who had the key could then sign an HS256 JWT.

**Cause.** The [guard against that mistake](../../design/operation/jwt-key-types.md) tested a few prefixes and one encoding.

**Fix.** The guard separates encodings from formats. It removes UTF-16 and UTF-32, labels, line wrapping, and any layers of base64, base64url and hexadecimal. At each layer it looks,
at any offset, for a key in DER and for the markers of PEM, OpenPGP, SSH, JWK and XML. A PEM file in UTF-16 now works in `key_files`, to which the error message points.
A random secret that begins with `{` is no longer refused.

**What remains.** The bare numbers of a key, such as the 32 bytes of an Ed25519 key or an RSA modulus, cannot be told from a random secret.

**Cost.** None.

**Tests.** `TestPublicKeyInAnyEncodingIsRefusedAsASecret`, `TestRandomSecretsAreAccepted` and `TestPublicKeyFileInUTF16Verifies` in `internal/session/jwtauth`.
