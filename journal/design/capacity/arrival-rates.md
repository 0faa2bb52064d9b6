# Routing by arrival rates

> Joins, moves and returns each take a share of their target's arrival rate. That replaced the waits, doubts and budgets of routing.

The [fleet simulation](fleet-simulation.md) has the results.
