package tcpsocket

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLookupOutlastsADialAndItsResultOutlastsTheNameServer(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	dialer, address, answers := NewDialer(time.Minute), "alpha.invalid:"+port, make(chan []string)
	dialer.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		if ips := <-answers; ips != nil {
			return ips, ctx.Err()
		}
		return nil, errors.New("no name server answers")
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := dialer.DialContext(canceled, "tcp", address)
	require.ErrorContains(t, err, "canceled")
	answers <- []string{"127.0.0.1"}
	close(answers)
	for range 3 {
		require.NoError(t, require.Value(dialer.DialContext(t.Context(), "tcp", address)).Close())
	}
	require.Equal(t, listener.Addr().String(), dialer.GetConnectedAddress(address))
}
