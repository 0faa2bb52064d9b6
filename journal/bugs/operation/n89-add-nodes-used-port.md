# N89: `add-nodes` assigned a used port, and `validate` accepted it

**Found by** independent testers, which are models.

**Symptom.** Beside a node with ports of its own choice, a new node got `127.0.0.1:8400` next to `:8400`, and exited with "address already in use".

**Cause.** Only peer ports counted as used, and the validation compared addresses as strings.

**Fix.** All ports of existing nodes and of the inventory's rows count, in any order. A wildcard conflicts with every address of its host. There is no cost.

**Tests.** `TestAssignedPortsAvoidEveryPortOfTheHost` and `TestWildcardListenerConflictsWithEveryAddress` in `internal/provision`.
