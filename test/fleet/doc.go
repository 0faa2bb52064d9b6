// Package fleet simulates a whole fleet of edges on virtual time, with the real session table, admission controller, router,
// report table and scheduler. Only the CPU, the sockets and the players are models. Links are unlimited, and no player uses
// content steering. journal/design/capacity/fleet-simulation.md has the method and the results.
package fleet
