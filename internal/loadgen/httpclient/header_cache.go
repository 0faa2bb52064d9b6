package httpclient

import "sync"

const maxCachedHeaderCount = 1024

// HeaderCache lets the clients of one process decode each distinct HTTP/2 response header once.
// The zero value is empty. It is safe for concurrent use.
type HeaderCache struct {
	mu        sync.RWMutex
	responses map[string]Response
}

// isStatelessBlock reports whether block begins by setting the dynamic table's size to 0, and to
// nothing else. Its fields are then the same on every connection (RFC 7541, section 6.3).
func isStatelessBlock(block []byte) bool {
	const sizeUpdate, typeMask = 0x20, 0xe0
	return len(block) > 1 && block[0] == sizeUpdate && block[1]&typeMask != sizeUpdate
}

func (c *HeaderCache) findResponse(block []byte) (response Response, exists bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	response, exists = c.responses[string(block)]
	return response, exists
}

func (c *HeaderCache) addResponse(block string, response Response) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.responses == nil || len(c.responses) >= maxCachedHeaderCount {
		c.responses = map[string]Response{}
	}
	c.responses[block] = response
}
