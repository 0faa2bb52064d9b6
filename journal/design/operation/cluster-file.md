# The cluster file and the inventory

> One YAML file without secrets, decoded from a node tree. Each error names its line and key.

**Problem.** One file is edited by hand and copied to 974 machines, some of them while a match runs. A mistake
must name its file, line, key and accepted values, and must never be read as something else.

## Decoding

| Option | Result |
|---|---|
| The YAML library's struct decoding with known fields | Has lines, but names Go types instead of keys and lists no accepted values. Checks across keys have no line. |
| **Parse to a node tree, then assign by struct tags** | About 130 lines. Every error has a key path, and later checks look their line up in the tree. |

The decoder also closes two silent misreads. An empty `jwt:` would decode to "no JWT" and leave the stream open,
so it is an error. A bit rate needs its unit, with exact case, because `100` or `100MBps` would be guesses.

The file is generated from a commented template, and a test fails when a key is missing from it. `add-nodes`
appends lines instead of rendering again, which would drop the operator's comments.

## No secrets

The file reaches every edge, so it lists SHA-256 digests of ingest tokens. The tokens have 130 random bits, so a
slow hash would add nothing. An error about that key omits the value, which may be the token itself.

## Files as people save them

30 rewritten forms of a generated cluster file (line endings, byte order marks, indentation, whitespace) gave
26 identical results and 4 rejections. Two of those messages did not name the cause: a tab gave "found character
that cannot start any token", and a no-break space gave "did not find expected <document start>". Syntax errors
now point at the first such character.

50 forms of an inventory gave no misread. Semicolons, tabs and unknown columns are refused with the expected
header. Ignoring unknown columns was rejected, because a misspelled `zone` would silently remove the zones.

## One file, several publishers

At first, `ingest.tls_cert` turned TLS on for every publisher. Every test passed, because each had one kind of publisher.
A deployment from the manual, on 11 hosts in network namespaces, had two: one for a remote encoder, and a standby beside
its encoder on loopback. The standby could not start without the other machine's key, and with the key it refused
`http://`. One that was already running would have failed every later reload, including those of a credential rotation.

| Option | Result |
|---|---|
| A list of publishers in the cluster file | Publishers would need names, and adding a standby would change every node's file. |
| `--tls-cert` and `--tls-key` on `publish` | Works, but moves the paths into the unit's environment, apart from the tokens. |
| **TLS only where tokens are required** | Chosen. The listen address already decides about tokens, so it decides both. |

The same deployment found that `validate` could not check a publisher's files, and a step that copied a file which the
package does not install. `test/reference` and a test in `cmd/segrelay` now compare the manual's keys, metrics, flags and links with the source
code. Their first run found one metric and 13 flags undocumented.
