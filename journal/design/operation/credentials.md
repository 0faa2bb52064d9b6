# Credentials and their rotation

> One bundle per identity; rotation in three steps. Consecutive steps interoperate; open connections outlive a rotation.

**Problem.** Nodes, publishers and operators need distinct rights, and every secret must be replaceable on 974
machines, at different moments, without dropping a viewer.

## One file per identity

A directory with a key, a certificate, the authority and the session key can be reloaded while half copied.
One PEM file is replaced atomically. Its private key comes last, so every truncated copy fails to load and the
node keeps the old one. With the key first, a truncated file could have lost only its second session key and
still loaded.

Certificates name the node and its role, not its address. A machine can be replaced, or put behind NAT or a test
proxy, without a new bundle. Go's `ClientCAs` and `RootCAs` are fixed once a server or transport has copied its
configuration, so both ends verify in `VerifyConnection` against the present bundle. Session tickets are off, so
every connection presents its certificate.

## Rotation

| Option | Why not |
|---|---|
| Replace everything in one step | Nodes before and after the step refuse each other and each other's sessions. |
| Two steps, with cross-signing | Works for certificates. A session signed with the new key still fails on an edge that lacks it. |
| Derive session keys from the date | Needs synchronized clocks, and does not help after a leak. |
| Revocation list in the cluster file | A leaked node bundle also holds the session key, so it needs a rotation anyway. |
| **Three steps: add, activate, retire** | Chosen. Any two consecutive steps interoperate. |

The authority and the session key rotate together as one numbered generation, so the operator has one procedure
and `status` can show who is behind.

**Wrong guess.** The first process test expected an old session to get 403 after `retire` on the edge where it
had been playing. It got 200: an edge verifies a token once and then knows the session. That is the better
behaviour, since an early `retire` then costs only the ability to change edge. The test now presents the old
token to an edge that has not seen it.

Established connections at first survived `retire`; see [K16](../../bugs/tree/k16-retired-credential.md).
