package session

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api/traderstream"
)

const (
	writeTimeout = 15 * time.Second
	// closeReasonBytesMax is the limit of RFC 6455, section 5.5.
	closeReasonBytesMax = 123
	// keptReadBytesMax bounds the read buffer that an idle connection keeps.
	keptReadBytesMax = 4 << 10
)

// WebSocket is the Connection of a client.
type WebSocket struct {
	library *websocket.Conn
	message bytes.Buffer
	// writeTimer sets hasTimedOut and closes the connection during a write that takes writeTimeout.
	writeTimer  *time.Timer
	hasTimedOut atomic.Bool
}

// Accept upgrades request to a WebSocket, or answers it and returns an error. The result does not refer to the request.
// allowPing reports whether to answer a ping.
func Accept(writer http.ResponseWriter, request *http.Request, allowPing func() bool) (*WebSocket, error) {
	// Any origin may connect: a transaction carries its own signature, and no request carries ambient credentials.
	library, err := websocket.Accept(writer, request, &websocket.AcceptOptions{
		InsecureSkipVerify: true, OnPingReceived: func(context.Context, []byte) bool { return allowPing() },
	})
	if err != nil {
		return nil, err
	}
	library.SetReadLimit(traderstream.RequestMessageBytesMax)
	accepted := &WebSocket{library: library}
	accepted.writeTimer = time.AfterFunc(writeTimeout, func() {
		accepted.hasTimedOut.Store(true)
		_ = library.CloseNow()
	})
	return accepted, nil
}

// ReadMessage implements Connection.
func (w *WebSocket) ReadMessage() ([]byte, error) {
	message, err := w.readBinaryMessage()
	if err != nil && w.hasTimedOut.Load() {
		return nil, ErrSlow
	}
	return message, err
}

func (w *WebSocket) readBinaryMessage() ([]byte, error) {
	if w.message.Reset(); w.message.Cap() > keptReadBytesMax {
		w.message = bytes.Buffer{}
	}
	messageType, reader, err := w.library.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	if messageType != websocket.MessageBinary {
		return nil, fmt.Errorf("%w: the message is text, expected binary", ErrProtocol)
	}
	_, err = w.message.ReadFrom(reader)
	return w.message.Bytes(), err
}

// WriteMessage implements Connection. It uses one timer, because a context for each write would cost a microsecond.
func (w *WebSocket) WriteMessage(message []byte) error {
	w.writeTimer.Reset(writeTimeout)
	err := w.library.Write(context.Background(), websocket.MessageBinary, message)
	if !w.writeTimer.Stop() {
		return ErrSlow
	}
	return err
}

// Close implements Connection.
func (w *WebSocket) Close(cause error) {
	status, reason := websocket.StatusGoingAway, cause.Error()
	switch {
	case errors.Is(cause, ErrSlow), errors.Is(cause, ErrIdle):
		_ = w.library.CloseNow() // A close frame would wait behind the unread updates, or for a client that is gone.
		return
	case errors.Is(cause, ErrProtocol):
		status = websocket.StatusProtocolError
	case errors.Is(cause, ErrFlood):
		status = websocket.StatusPolicyViolation
	case errors.Is(cause, ErrSyncing):
		status = websocket.StatusTryAgainLater
	}
	// The library closes the socket within 10 s even if the handshake fails.
	_ = w.library.Close(status, strings.ToValidUTF8(reason[:min(len(reason), closeReasonBytesMax)], ""))
}
