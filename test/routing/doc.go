// Package routing tests joins, failovers and overflow across zones on real processes, with every byte verified.
// SEGRELAY_LONG=1 selects the full sizes.
package routing
