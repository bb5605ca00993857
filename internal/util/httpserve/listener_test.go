package httpserve

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func TestConnectionsBeyondClientLimitAreClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		if err := ServeWithLimit(t.Context(), listener, http.NotFoundHandler(), DefaultConnectionsMax, func(netip.Addr) int { return 2 }); err != nil {
			t.Error(err)
		}
	})
	var connections [3]net.Conn
	for index := range connections {
		connections[index], err = net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connections[index].Close()
	}
	if _, err := connections[2].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("reading the excess connection gives %v, expected EOF", err)
	}
	_ = connections[0].Close()
	waittest.WaitUntil(t, "a new connection is served", func() bool {
		response, err := http.Get("http://" + listener.Addr().String())
		return err == nil && response.Body.Close() == nil
	})
}
