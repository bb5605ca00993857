package httpserve

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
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

func TestEvictionClosesAReplacedSocket(t *testing.T) {
	mayClose := make(chan struct{})
	close(mayClose)
	listener := &budgetedListener{
		Listener: slowlyClosingConnection{mayClose: mayClose}, connections: NewBudget(1), getLimit: func(netip.Addr) int { return 2 }, ctx: t.Context(),
	}
	request := new(http.Request).WithContext(attachConnection(t.Context(), require.Value(listener.Accept())))
	replacement, peer := net.Pipe()
	require.NoError(t, ReplaceSocket(request, func(net.Conn) (net.Conn, error) { return replacement, nil }))
	require.Value(listener.Accept())
	_, err := peer.Read(make([]byte, 1))
	require.Equal(t, true, errors.Is(err, io.EOF))
}

// slowlyClosingConnection is a connection whose Close waits for mayClose, and the listener that accepts it again and again.
type slowlyClosingConnection struct {
	net.Conn
	mayClose chan struct{}
}

func (c slowlyClosingConnection) Accept() (net.Conn, error) { return c, nil }
func (slowlyClosingConnection) Addr() net.Addr              { return new(net.TCPAddr) }
func (slowlyClosingConnection) RemoteAddr() net.Addr        { return new(net.TCPAddr) }
func (c slowlyClosingConnection) Close() error              { <-c.mayClose; return nil }

func TestEvictionsDelayNewConnectionsOnlyBeyondTheirBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := slowlyClosingConnection{mayClose: make(chan struct{})}
		listener := &budgetedListener{Listener: source, connections: NewBudget(1), getLimit: func(netip.Addr) int { return 2 }, ctx: context.Background()}
		var acceptedCount atomic.Int64
		go func() {
			for range 2 * closingCountMax {
				require.Value(listener.Accept())
				acceptedCount.Add(1)
			}
		}()
		time.Sleep(time.Second)
		require.Equal(t, 1+closingCountMax, acceptedCount.Load())
		close(source.mayClose)
		time.Sleep(time.Second)
		require.Equal(t, 2*closingCountMax, acceptedCount.Load())
	})
}
