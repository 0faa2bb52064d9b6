# N24: an empty list entry passed `validate` and panicked every edge

**Found by** an independent tester, which is a model.

**Symptom.** The line `- # 10.1.0.0/16` in `routing.trusted_proxies` or `routing.zones[].networks` passed `validate`. At SIGHUP, every
edge panicked with `netip.ParsePrefix("")`.

**Cause.** The decoder leaves a null at its default. A list element has no default, so it stayed at its zero value, and the
type's `UnmarshalText`, which holds its checks, never ran. An empty entry likewise became the autonomous system 0, or an empty path.

**Fix.** The decoder refuses a null element of any list, also through an alias, and names its line and key. Skipping the element was rejected:
`allowed_streams` with only an empty entry would then allow every stream.

**Cost.** A file with an empty entry in `autonomous_systems` loaded before, and is now refused.

**Test.** `TestEmptyListEntryNamesItsLineAndKey` in `internal/config`.
