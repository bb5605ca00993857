package httpclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRedactedErrorKeepsOnlyTheOriginAndTheCause(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"https://user:secret@ledger.invalid:8/secret?secret#secret": `Get "https://ledger.invalid:8": context canceled`,
		"ledger.invalid/secret": `Get "(invalid URL)": context canceled`,
	} {
		err := RedactError(&url.Error{Op: "Get", URL: rawURL, Err: context.Canceled})
		require.Equal(t, expected, err.Error())
		require.Equal(t, true, errors.Is(err, context.Canceled))
	}
}

// lossyConnection discards what is written to it once isSilent is set.
type lossyConnection struct {
	net.Conn
	isSilent atomic.Bool
}

func (c *lossyConnection) Write(content []byte) (int, error) {
	if c.isSilent.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

// pipeListener accepts the in-memory connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener := make(pipeListener)
		server := &http.Server{Handler: http.NotFoundHandler(), Protocols: &protocols}
		go server.Serve(listener) //nolint:errcheck // It returns when the test closes the server.
		defer server.Close()

		var connection *lossyConnection
		transport := NewTransport()
		transport.Protocols = &protocols
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			listener <- remote
			connection = &lossyConnection{Conn: local}
			return connection, nil
		}
		client := &http.Client{Transport: transport, Timeout: time.Second}
		for range 2 {
			response, err := client.Get("http://ledger.invalid")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			connection.isSilent.Store(true)
			time.Sleep(6 * time.Second)
		}
	})
}
