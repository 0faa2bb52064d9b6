// Package admission tests overload, edge loss, draining and session security on real processes.
// SEGRELAY_LONG=1 selects the full sizes, and adds the scenarios that need a fast machine.
package admission
