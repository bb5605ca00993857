package session

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// hijackableResponse is an http.Hijacker of socket.
type hijackableResponse struct {
	http.ResponseWriter
	socket net.Conn
}

func (r hijackableResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return r.socket, bufio.NewReadWriter(bufio.NewReader(r.socket), bufio.NewWriter(r.socket)), nil
}

// The session's cause is the error of whichever call returns first.
func TestWriteTimeoutFailsBothTheWriteAndTheReadWithErrSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header = http.Header{
			"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
		}
		connection := require.Value(Accept(hijackableResponse{httptest.NewRecorder(), serverSocket}, request, func() bool { return true }))
		writeResult := make(chan error, 1)
		go func() { writeResult <- connection.WriteMessage([]byte{1}) }()
		_, readErr := connection.ReadMessage()
		require.Equal(t, []bool{true, true}, []bool{errors.Is(<-writeResult, ErrSlow), errors.Is(readErr, ErrSlow)})
	})
}
