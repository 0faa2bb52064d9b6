# Access rules travel from the origins

> The origins publish each stream's rules as a watch topic, without secrets. An edge with an outdated file answers 401 without a JWT and 200 with one; it answered 200 to both.

## Problem

An operator added `jwt` to a stream, reloaded every node but one edge, and published. That edge served the stream to anyone, was ready, and `status --check` exited with 0.
Each node read the rules only from its own file, and a file has no version, so no node could know that it was behind.

## Options

Only the last was built. The others were rejected by going through the cases in `internal/access/service_test.go`.

| Option | Why not |
|---|---|
| The publisher marks each record as restricted, and a node without rules refuses | A stale edge could only refuse, never serve. It says nothing about a rotated key, a change waits for the next segment, and a stale publisher marks nothing. It would cross old relays, but publishers are upgraded last |
| The rules themselves in each record | The same dependence on the publisher, which reads no JWT key today, and the keys would be stored with every segment |
| Every node enforces all files above it | A stale shield would keep a removed requirement, or refuse a new key, for its whole subtree |
| The origins' rules replace the node's own | Two stale origins would open a stream, or restore a leaked key, on edges that have the right file |
| **A versioned entry per stream, written by the origins, with the digests of the rules that it replaced** | |

## The model

An origin writes an entry when the rules in its file *change*, so a stale origin writes nothing and learns from the other. Every node keeps the highest version, and passes
it on before it announces any media. Only origins save entries: a relay has no media before its first watch message, which has all topics.

The list of replaced digests orders a node's own file against the entry without a clock. If the file is in the list, it is outdated and ignored. Otherwise it may be newer, and both apply.
A node's own requirement is never lifted by its parents. The wall clock only raises versions, so that origins with new disks exceed what the relays remember.

HMAC secrets can sign, so only their digests travel. The digest has a prefix: HMAC replaces a secret above 64 bytes with its plain SHA-256, which would therefore be a signing key.

A node that lacks a secret keeps serving admitted viewers. Their session tokens need no JWT key, and a rotation that reaches the origins first would otherwise stall the whole fleet.
For the same reason it fails `/readyz` but not `/healthz`: one stream's missing secret must not take an edge away from the others. Rules with an unknown field close every route,
so that a later kind of rule is never ignored.

## Results

`TestNodesWithOutdatedFilesEnforceTheAccessRules` edits the file of one origin only, with real processes: rules added to a running stream, a secret, a rotation under
viewers, a restart of everything but that origin, a second broadcast and the removal.

One live upgrade from cf66230, with two origins, a shield, two edges, ffmpeg as encoder and as player, and an outdated file on one edge and on the publisher:

| Upgraded | The stale edge without, with a JWT | `status --check` of the new binary |
|---|---|---|
| Nothing | 200, 200 | Fails: may lack access rules |
| The edges, and then the shield | 200, 200 | Fails: requires a JWT for other streams |
| One origin too | 401, 200 | Succeeds |

Twenty verified viewers with a JWT played through a second such upgrade without a stall or an error.

## What remains

- The leak lasts until the path from an origin to the edge is upgraded, and while both origins have outdated files. `status --check` fails in both cases.
- An origin with both an empty disk and an outdated file lacks the rules until it hears from the other one. Running relays keep them.
  [N454](../../bugs/operation/n454-no-origin-announces-the-rules.md) has two more such cases.
- Sessions from before the requirement continue on their edges, as they did.
- An edge that lacks a secret still gets routed joins of that stream, and answers 503.
