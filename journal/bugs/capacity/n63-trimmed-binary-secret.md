# N63: a binary HMAC secret was trimmed

**Found by** an independent tester, which is a model.

**Symptom.** With a random binary secret whose first or last byte is white space, `validate` passed and every correct JWT got 401.

**Cause.** Every secret was trimmed like a line of text.

**Fix.** Only ASCII text is trimmed, after a conversion from UTF-16 if it has that byte order mark. Other content is used exactly. Its trimmed form verifies too, if that has 32 bytes,
because the file does not tell whether a final newline is random or came from an editor. Both forms need the same secret bytes.

**Cost.** One more HMAC for each join with such a secret.

**Test.** `TestSecretFileVerifiesItsSecret` in `internal/session/jwtauth`.
