# A JWT secret is declared, not detected

> Separate lists for public keys and secrets. No key file can act as a secret; one upgrade step.

## Problem

`jwt.key_files` took public keys and HMAC secrets, and whatever the parser did not recognize became a secret. A public key in an
unrecognized form therefore let anyone sign HS256 tokens with its text. This happened twice: with DER, and, after DER was
added to the recognized forms, with base64 that lacked its PEM lines, which is how identity providers often display a key.

## Options

| Option | Result |
|---|---|
| Recognize base64 too | The wrong guess of the first fix, repeated. Hexadecimal, XML and a bare modulus would remain, and every omission fails open. |
| An `algorithms` list | Closes the hole only for operators who set it, and a list with both families reopens it. |
| Drop HMAC | Safe, but breaks backends that have only a shared secret. |
| **Two lists: `key_files` and `secret_files`** | Chosen. No content of `key_files` can yield a secret; `FuzzKeyFileYieldsNoSecret` checks that. |

The cost is an upgrade step: a node with a secret in `key_files` refuses to start and names the other list.

That message creates a new risk. An operator whose file is a bare public key could move it to `secret_files` and restore the hole.
The old detection therefore stays on that list, with base64 added, but now only as a guard against a mistake: an omission there
needs a wrong declaration too.

## Also changed

- `pem.Decode` skips a damaged block silently, so a file is split at its `BEGIN` lines first and each block must parse.
- The JWT library ignores `crit`, and ignores `aud` unless an audience is configured. Both are checked after it.
- Each refusal has its own message. Claims are judged only after the signature, so a client without a signed token learns nothing about them.
