package publisher

import (
	"context"
	"sync"
)

// authorizationTable holds the open connections and uploads, so that a reload can revoke them. The zero value is empty.
type authorizationTable struct {
	// mu is held during each check, so that no client passes with the old settings and misses repeatChecks.
	mu      sync.Mutex
	clients map[*authorization]struct{}
}

// authorization is the access of one connection or upload.
type authorization struct {
	// ctx ends when the access is revoked. Its cause is the error of authorize.
	ctx       context.Context
	revoke    context.CancelCauseFunc
	authorize func() error
	table     *authorizationTable
}

// addClient calls authorize, and after success repeats it at each repeatChecks until the result is released.
func (t *authorizationTable) addClient(authorize func() error) (*authorization, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := authorize(); err != nil {
		return nil, err
	}
	if t.clients == nil {
		t.clients = map[*authorization]struct{}{}
	}
	added := &authorization{authorize: authorize, table: t}
	added.ctx, added.revoke = context.WithCancelCause(context.Background())
	t.clients[added] = struct{}{}
	return added, nil
}

// repeatChecks revokes the access of each client that the present settings refuse.
func (t *authorizationTable) repeatChecks() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for client := range t.clients {
		if err := client.authorize(); err != nil {
			client.revoke(err)
		}
	}
}

func (a *authorization) release() {
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	delete(a.table.clients, a)
}
