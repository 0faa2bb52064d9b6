package silentedge

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

const waitTimeout = 30 * time.Second

// maxSilence is the target in the long mode. The default mode allows more for a busy machine, but less than
// any player's timeout.
var maxSilence = testutil.SelectByMode(3*time.Second, time.Second)

// dialEdge returns a connection that sends no packet of its own accord, like one with a held request.
func dialEdge(t *testing.T, address string) net.Conn {
	t.Helper()
	connection, err := (&net.Dialer{KeepAlive: -1, Timeout: waitTimeout}).Dial("tcp", address)
	testutil.Must(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// requestEdgeName returns the name of the edge that answers a request on connection.
func requestEdgeName(connection net.Conn) (string, error) {
	err := connection.SetDeadline(time.Now().Add(waitTimeout))
	if err == nil {
		_, err = io.WriteString(connection, "HEAD /livez HTTP/1.1\r\nHost: edge\r\n\r\n")
	}
	if err != nil {
		return "", err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: http.MethodHead})
	if err != nil {
		return "", err
	}
	return response.Header.Get("Segrelay-Edge"), nil
}

// requireClosed fails the test unless each of connections is closed or reset within maxSilence of faultTime.
func requireClosed(t *testing.T, faultTime time.Time, connections ...net.Conn) {
	t.Helper()
	for _, connection := range connections {
		testutil.Must(t, connection.SetDeadline(faultTime.Add(maxSilence)))
		if _, err := connection.Read(make([]byte, 1)); err != io.EOF && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("connection to %s: expected a close within %v, got %v", connection.RemoteAddr(), maxSilence, err)
		}
	}
	t.Logf("result: %d connections closed after %v", len(connections), time.Since(faultTime).Round(time.Millisecond))
}
