package main

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestDelayProxyDeliversBytesAfterTheirSenderHasClosed(t *testing.T) {
	const delay = 100 * time.Millisecond
	target := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer target.Close()
	listener := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	proxy := &delayProxy{target: target.Addr().String()}
	proxy.delay.Store(int64(delay))
	go func() { _ = proxy.serve(t.Context(), listener) }()

	startTime := time.Now()
	sender := require.Value(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	require.Value(io.WriteString(sender, "request"))
	require.NoError(t, sender.Close())
	receiver := require.Value(target.Accept())
	defer receiver.Close()
	require.Equal(t, "request", string(require.Value(io.ReadAll(receiver))))
	if elapsed := time.Since(startTime); elapsed < delay {
		t.Errorf("the bytes arrived after %s, expected at least %s", elapsed, delay)
	}
}
