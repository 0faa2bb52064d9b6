package routing

import "maps"

// SetAddressLost records whether the URL of the edge called name, which is this edge or its neighbor, leads to another
// machine at present. Such an edge counts as down, however healthy it is.
func (t *Table) SetAddressLost(name string, isLost bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hasLostAddress == nil {
		t.hasLostAddress = map[string]bool{}
	}
	t.hasLostAddress[name] = isLost
}

// listEdgesAtOtherURLs returns the edges that viewers cannot reach at the URL in the cluster file. The caller holds t.mu.
func (t *Table) listEdgesAtOtherURLs() map[EdgeID]bool {
	edges := map[EdgeID]bool{}
	maps.Copy(edges, t.getURLIndex().isAtOtherURL)
	for name, isLost := range t.hasLostAddress {
		if edge := t.network.edgesByName[name]; edge != nil && isLost {
			edges[edge.ID] = true
		}
	}
	return edges
}
