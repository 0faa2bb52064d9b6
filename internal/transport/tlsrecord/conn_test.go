package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

const testTimeout = time.Minute

// testServer is the Conn of one accepted socket. It reads with blocking calls and records what it sends.
type testServer struct {
	*Conn
	t            testing.TB
	peer         net.Conn
	output, wire []byte
}

func listen(t testing.TB) (net.Listener, *Config) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	testutil.Must(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout)))
	paths := testutil.WriteCertificate(t)
	certificate, err := tls.LoadX509KeyPair(string(paths.CertPath), string(paths.KeyPath))
	testutil.Must(t, err)
	return listener, NewConfig(&tls.Config{Certificates: []tls.Certificate{certificate}})
}

// acceptClient returns the next connection whose handshake succeeds.
func acceptClient(t testing.TB, listener net.Listener, config *Config) *testServer {
	for {
		peer, err := listener.Accept()
		testutil.Must(t, err)
		testutil.Must(t, peer.SetDeadline(time.Now().Add(testTimeout)))
		s := &testServer{t: t, peer: peer}
		s.Conn = NewConn(config, func(buffer []byte) (int, error) {
			s.flush()
			return peer.Read(buffer)
		}, &s.output)
		t.Cleanup(func() { s.Close(); peer.Close() })
		if s.ContinueHandshake() == nil {
			return s
		}
	}
}

// flush writes the output in pieces that end inside records. The client detects a failed write.
func (s *testServer) flush() {
	for piece := range slices.Chunk(s.output, 4099) {
		_, _ = s.peer.Write(piece)
	}
	s.wire, s.output = append(s.wire, s.output...), s.output[:0]
}

func (s *testServer) send(prefix, body []byte) {
	testutil.Must(s.t, s.Seal(slices.Clip(prefix), body))
	s.flush()
}

// checkNonces decrypts wire, and returns the number of key updates. After the handshake, record n of
// each key must open with nonce n. No nonce has then been used twice.
func checkNonces(wire []byte, suite uint16, secret []byte) (updateCount int, err error) {
	keys := newTrafficKeys(suite, secret)
	for len(wire) > 0 {
		record := wire[:recordHeaderBytes+int(binary.BigEndian.Uint16(wire[3:]))]
		wire = wire[len(record):]
		aead, _ := keys.newAEAD()
		nonce := keys.takeNonce()
		switch plaintext, err := aead.Open(nil, nonce[:], record[recordHeaderBytes:], record[:recordHeaderBytes]); {
		case err != nil && updateCount == 0 && keys.sequence == 1:
			keys.sequence = 0 // The record belongs to the handshake.
		case err != nil:
			return 0, fmt.Errorf("record %d of key %d: %w", keys.sequence-1, updateCount, err)
		case string(plaintext) == keyUpdateMessage+"\x16":
			keys, updateCount = keys.deriveNext(), updateCount+1
		}
	}
	return updateCount, nil
}

func (s *testServer) requireKeyUpdates(minimum int) {
	s.t.Helper()
	if actual, err := checkNonces(s.wire, s.suite, s.trafficSecret); err != nil || actual < minimum {
		s.t.Fatalf("expected consecutive nonces and at least %d key updates, got %d and error %v", minimum, actual, err)
	}
}

func createBody(length int) []byte {
	body := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(body) // It never fails.
	return body
}

// readWithGo returns a channel that receives all plaintext, or nil unless the stream ends in order.
func readWithGo(listener net.Listener, config *tls.Config) <-chan []byte {
	received := make(chan []byte, 1)
	go func() {
		defer close(received)
		if client, err := tls.Dial("tcp", listener.Addr().String(), config); err == nil {
			defer client.Close()
			if plaintext, err := io.ReadAll(client); err == nil {
				received <- plaintext
			}
		}
	}()
	return received
}

func TestGoClientReadsAnyRecordsAcrossKeyUpdatesAndResumptions(t *testing.T) {
	listener, config := listen(t)
	clientConfig := &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	lengths, resumedCount := rapid.OneOf(rapid.IntRange(0, 40_000), rapid.IntRange(MaxPlaintextBytes-17, MaxPlaintextBytes+1)), 0
	rapid.Check(t, func(check *rapid.T) {
		received, server := readWithGo(listener, clientConfig), acceptClient(t, listener, config)
		server.writer.recordsPerKey = rapid.Uint64Range(1, 20).Draw(check, "recordsPerKey")
		var expected []byte
		for range rapid.IntRange(1, 8).Draw(check, "writeCount") {
			prefix, body := createBody(lengths.Draw(check, "prefixBytes")), createBody(lengths.Draw(check, "bodyBytes"))
			server.send(prefix, body)
			expected = slices.Concat(expected, prefix, body)
		}
		server.CloseWrite()
		server.flush()
		if actual := <-received; actual == nil || !bytes.Equal(actual, expected) {
			check.Fatalf("expected %d given bytes, got %d that differ", len(expected), len(actual))
		}
		server.requireKeyUpdates((len(expected) - 1) / MaxPlaintextBytes / int(server.writer.recordsPerKey))
		if server.tls.ConnectionState().DidResume {
			resumedCount++
		}
	})
	if resumedCount == 0 {
		t.Error("expected resumed sessions, got none")
	}
}

func TestNonceCheckFindsALibraryRecordOnTheWire(t *testing.T) {
	listener, config := listen(t)
	readWithGo(listener, &tls.Config{InsecureSkipVerify: true})
	server := acceptClient(t, listener, config)
	server.send(nil, []byte("data"))
	server.socket.write = func(record []byte) error { // The planted fault.
		server.wire = append(server.wire, record...)
		return nil
	}
	server.CloseWrite()
	if _, err := checkNonces(server.wire, server.suite, server.trafficSecret); err == nil {
		t.Error("expected the repeated nonce to be found")
	}
}

func TestUnknownLibraryRecordEndsSending(t *testing.T) {
	listener, config := listen(t)
	readWithGo(listener, &tls.Config{InsecureSkipVerify: true})
	server := acceptClient(t, listener, config)
	server.writer.libraryKeys.sequence++
	server.CloseWrite()
	if err := server.Seal(nil, []byte("data")); err == nil || len(server.output) > 0 {
		t.Errorf("expected an error and no output, got %v and %d bytes", err, len(server.output))
	}
}

func TestOpenSSLClientRequestsKeyUpdates(t *testing.T) {
	program := testutil.RequireProgram(t, "openssl")
	for _, suite := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256} {
		// crypto/tls lacks X448, so the second list causes a HelloRetryRequest.
		for groups, recordsPerKey := range map[string]uint64{"X25519": maxRecordsPerKey, "X448:X25519": 2} {
			listener, config := listen(t)
			client := exec.CommandContext(t.Context(), program, "s_client", "-connect", listener.Addr().String(),
				"-ciphersuites", tls.CipherSuiteName(suite), "-groups", groups, "-quiet", "-no_ign_eof")
			var actual bytes.Buffer
			client.Stdout = &actual
			commands, err := client.StdinPipe()
			testutil.Must(t, err)
			messages, err := client.StderrPipe()
			testutil.Must(t, err)
			testutil.Must(t, client.Start())
			server, body, lines := acceptClient(t, listener, config), createBody(50_000), bufio.NewScanner(messages)
			server.writer.recordsPerKey = recordsPerKey
			const updateCount = 3
			for range updateCount {
				fmt.Fprintln(commands, "K") // It sends a KeyUpdate that requests one.
				for lines.Scan() && lines.Text() != "KEYUPDATE" {
				}
				fmt.Fprintln(commands, "data")
				_, err := server.Read(make([]byte, 16))
				testutil.Must(t, err)
				server.send(body[:9], body[9:])
			}
			server.CloseWrite()
			server.flush()
			if err := client.Wait(); err != nil || server.suite != suite || !bytes.Equal(actual.Bytes(), bytes.Repeat(body, updateCount)) {
				t.Errorf("suite %#x, groups %s: got suite %#x, %d bytes and error %v", suite, groups, server.suite, actual.Len(), err)
			}
			server.requireKeyUpdates(updateCount)
		}
	}
}

func TestChromiumReadsAcrossKeyUpdates(t *testing.T) {
	tab := browsertest.Start(t)
	listener, config := listen(t)
	navigated := make(chan error, 1)
	go func() { navigated <- chromedp.Do(tab, chromedp.Navigate("https://"+listener.Addr().String())) }()
	var server *testServer
	for request := []byte("none!!"); string(request) != "GET / "; { // Chromium first closes a connection over the certificate.
		server = acceptClient(t, listener, config)
		_, _ = io.ReadFull(server, request)
	}
	expected := hex.EncodeToString(createBody(100_000))
	server.writer.recordsPerKey = 3
	server.send(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n", len(expected)), []byte(expected))
	testutil.Must(t, <-navigated)
	if actual := browsertest.Evaluate[string](t, tab, "document.body.textContent"); actual != expected {
		t.Errorf("expected %d given characters, got %d that differ", len(expected), len(actual))
	}
	server.requireKeyUpdates(4)
}

func TestSealingDoesNotAllocate(t *testing.T) {
	var output []byte
	writer, body := newRecordWriter(tls.TLS_AES_128_GCM_SHA256, createBody(32), &output), createBody(100_000)
	defer writer.close()
	if actual := testing.AllocsPerRun(10, func() { output = output[:0]; _ = writer.writeData(body[:9], body) }); actual > 0 || len(output) < len(body) {
		t.Errorf("expected records and no allocation, got %d bytes and %v allocations", len(output), actual)
	}
}

func BenchmarkSealDataFrame(b *testing.B) {
	for _, suite := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_CHACHA20_POLY1305_SHA256} {
		b.Run(tls.CipherSuiteName(suite), func(b *testing.B) {
			var output []byte
			writer, frame := newRecordWriter(suite, createBody(32), &output), createBody(MaxPlaintextBytes)
			defer writer.close()
			b.SetBytes(MaxPlaintextBytes)
			for b.Loop() {
				output = output[:0]
				_ = writer.writeData(frame[:9], frame[9:])
			}
			testutil.Must(b, writer.err)
		})
	}
}
