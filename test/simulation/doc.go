// Package simulation runs two publishers, two origins and three shields on virtual time, through seeded
// random fault schedules, and checks the system's invariants after every event.
//
// The decisions are the product's: writer.Writer, replica.Replica, failover.Policy and cache.Store. The
// network, the disks, the clocks, the encoder with its numbering, and the code that carries messages
// between the policies are models. A failure prints the command that replays its seed with a trace.
package simulation
