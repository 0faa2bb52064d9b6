// Package silentedge tests that a hung edge and a lost edge machine become closed connections.
package silentedge
