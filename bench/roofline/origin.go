//go:build linux

package main

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// retentionTime exceeds the time between the first and the last viewer's request for one object.
const retentionTime = 10 * time.Second

// origin fetches each object once for all workers.
type origin struct {
	url     string
	fetches sync.Map // of func() []byte
}

// fetchResponse returns the whole HTTP/1.1 response for target, which the callers with one key share.
func (o *origin) fetchResponse(key, target string) []byte {
	fetch, _ := o.fetches.LoadOrStore(key, sync.OnceValue(func() []byte {
		defer time.AfterFunc(retentionTime, func() { o.fetches.Delete(key) })
		response, err := http.Get(o.url + target)
		exitOnError(err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		exitOnError(err)
		return append(fmt.Appendf(nil, "HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n", response.Status, len(body)), body...)
	}))
	return fetch.(func() []byte)()
}
