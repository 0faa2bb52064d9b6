package publisher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/cmaf"
	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/rtmp"
	"github.com/segrelay/segrelay/internal/ingest/srt"
	"github.com/segrelay/segrelay/internal/listener"
)

const (
	fmp4Prefix = "/fmp4/"
	// refusalTimeout lets an encoder that is still sending read its refusal.
	refusalTimeout = time.Second
)

func (p *Publisher) serveRTMP(accepted *connection, transport net.Conn) error {
	defer transport.Close()
	defer context.AfterFunc(p.connections, func() { transport.Close() })()
	client, err := rtmp.Accept(transport)
	if isClosedByPeer(err) {
		return nil // A health check connects and closes, without a request to publish.
	} else if err != nil {
		return err
	}
	if err = accepted.open(client.Path, func(name string) error { return p.authorizeToken(p.exposures.rtmp.isProtected, client.Token, name) }); err == nil {
		listener.MarkAuthenticated(transport)
		defer context.AfterFunc(accepted.access.ctx, func() { transport.Close() })()
		err = accepted.receive(client.Receive)
	}
	if err != nil {
		client.Refuse(err)
	} else {
		client.Drain()
	}
	return err
}

// isClosedByPeer reports whether err results from the peer's FIN or RST. A TLS alert, which explains a failure, does not.
func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (p *Publisher) serveSRT(accepted *connection, request gosrt.ConnRequest) error {
	var passphrase string
	path, err := srt.ParseStreamID(request.StreamId())
	if err == nil {
		err = accepted.open(path, func(name string) error { return p.authorizeSRT(request, name, &passphrase) })
	}
	if err != nil {
		request.Reject(gosrt.REJX_BAD_REQUEST + gosrt.RejectionReason(asRefusal(err).status-http.StatusBadRequest))
		return err
	}
	err = accepted.receive(func(sink packager.Sink) error { return srt.Receive(revocableRequest{request, accepted.access}, sink) })
	if errors.Is(err, srt.ErrNoData) {
		return nil
	}
	return err
}

// revocableRequest closes its connection when access is revoked.
type revocableRequest struct {
	gosrt.ConnRequest
	access *authorization
}

func (r revocableRequest) Accept() (gosrt.Conn, error) {
	conn, err := r.ConnRequest.Accept()
	if err == nil {
		context.AfterFunc(r.access.ctx, func() { conn.Close() })
	}
	return conn, err
}

// authorizeSRT checks that request may write the stream called name. verified holds the passphrase of its last success.
func (p *Publisher) authorizeSRT(request gosrt.ConnRequest, name string, verified *string) error {
	if p.exposures.srt.isProtected || request.IsEncrypted() {
		passphrase, err := p.passphrases.Load().getPassphrase(name)
		needsVerification, canVerify := err == nil && passphrase != *verified, *verified == "" && request.IsEncrypted()
		if needsVerification && (!canVerify || request.SetPassphrase(passphrase) != nil) {
			err = fmt.Errorf("the connection is not encrypted with the passphrase in srt_passphrase_file of stream %s", name)
		}
		if err != nil {
			return &refusal{http.StatusUnauthorized, reasonUnauthorized, err}
		}
		*verified = passphrase
	}
	return p.checkAllowed(name)
}

// serveFMP4 serves /fmp4/{stream} and /fmp4/{stream}/{rendition}.
func (p *Publisher) serveFMP4(writer http.ResponseWriter, request *http.Request) {
	accepted, controller := p.newConnection("fMP4", request.RemoteAddr), http.NewResponseController(writer)
	err := accepted.open(strings.TrimPrefix(request.URL.Path, fmp4Prefix), func(name string) error { return p.authorizeStream(request, name) })
	if err == nil {
		ctx, cancel := context.WithCancel(accepted.access.ctx)
		defer cancel()
		defer context.AfterFunc(p.connections, cancel)()
		body, stop := newStreamedBody(ctx, request.Body, controller)
		defer stop()
		err = accepted.receive(func(sink packager.Sink) error {
			return cmaf.Receive(body, sink, p.getSizeLimit(""))
		})
	}
	// The request may have outlasted the server's write timeout.
	if _ = controller.SetWriteDeadline(time.Now().Add(readIdleTimeout)); err == nil {
		return
	}
	if !isHarmless(request, asRefusal(err)) {
		accepted.reportFailure(err)
	}
	// Otherwise net/http reads 256 KiB more of the body before it responds and closes.
	writer.Header().Set("Connection", "close")
	_ = controller.SetReadDeadline(time.Now().Add(refusalTimeout))
	writeRefusal(writer, asRefusal(err))
}

// streamedBody reads a request body of any length within the idle timeout, until ctx is done.
type streamedBody struct {
	ctx        context.Context
	body       io.Reader
	controller *http.ResponseController
}

// newStreamedBody returns a reader of body. Until stop is called, the end of ctx interrupts a blocked Read.
func newStreamedBody(ctx context.Context, body io.Reader, controller *http.ResponseController) (_ io.Reader, stop func() bool) {
	return &streamedBody{ctx, body, controller}, context.AfterFunc(ctx, func() { _ = controller.SetReadDeadline(time.Now()) })
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	_ = b.controller.SetReadDeadline(time.Now().Add(readIdleTimeout)) // A closed connection also fails the Read.
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	return b.body.Read(buffer)
}
