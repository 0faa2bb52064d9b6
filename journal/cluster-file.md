# The cluster file and the inventory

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
