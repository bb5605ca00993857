package batchpoll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func newPoller() *Poller {
	return &Poller{Interval: time.Millisecond, RunPass: func(pass func()) { pass() }}
}

func connectPair(t *testing.T, poller *Poller) (adopted *connection, peer *net.TCPConn) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer = require.Value(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	adopted = require.Value(poller.Adopt(require.Value(listener.Accept()))).(*connection)
	t.Cleanup(func() { _, _ = adopted.Close(), peer.Close() })
	return adopted, peer
}

// startRead returns once the reader of c has parked. The result receives its error.
func startRead(c *connection) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 16))
		result <- err
	}()
	for c.readerState.Load() != readerParked {
		runtime.Gosched()
	}
	return result
}

func TestConcurrentConnectionsEchoEveryByte(t *testing.T) {
	poller := newPoller()
	var peers sync.WaitGroup
	for index := range 2 * wakeChunkSize {
		adopted, peer := connectPair(t, poller)
		require.NoError(t, peer.SetReadBuffer(64<<10))
		sent := make([]byte, 1+index*index*100)
		if index == 0 {
			sent = make([]byte, 16<<20) // It exceeds the sockets' buffers.
		}
		random := rand.NewChaCha8([32]byte{byte(index)})
		require.Value(random.Read(sent))
		go func() {
			_, _ = io.Copy(adopted, adopted) // The peer detects a failure.
			_ = adopted.Close()
		}()
		peers.Go(func() {
			for rest := sent; len(rest) > 0; {
				rest = rest[require.Value(peer.Write(rest[:min(len(rest), 1+int(random.Uint64()%20_000))])):]
			}
			require.Value(0, peer.CloseWrite())
		})
		peers.Go(func() {
			if received, err := io.ReadAll(peer); err != nil || !bytes.Equal(sent, received) {
				t.Errorf("connection %d echoed %d bytes with error %v, expected the %d that it was sent", index, len(received), err, len(sent))
			}
		})
	}
	peers.Wait()
}

func TestEndThatArrivesWithTheLastBytesIsReported(t *testing.T) {
	poller := newPoller()
	adopted, peer := connectPair(t, poller)
	require.Value(peer.Write([]byte("last")))
	require.NoError(t, peer.Close())
	for !adopted.hasEnded.Load() || adopted.readerState.Load() != readerNotified {
		runtime.Gosched()
	}
	require.Equal(t, "last", string(require.Value(io.ReadAll(adopted))))
}

func TestCloseEndsABlockedReadAndWrite(t *testing.T) {
	poller := newPoller()
	for range 2 { // The second connection restarts the Poller.
		adopted, peer := connectPair(t, poller)
		readResult, writeResult := startRead(adopted), make(chan error)
		go func() {
			_, err := adopted.Write(make([]byte, 32<<20))
			writeResult <- err
		}()
		require.Value(peer.Read(make([]byte, 1)))
		require.NoError(t, adopted.Close())
		for _, err := range []error{<-readResult, <-writeResult, adopted.Close()} {
			require.Equal(t, true, errors.Is(err, net.ErrClosed))
		}
		require.Equal(t, true, poller.open == nil)
	}
}

func TestResetEndsABlockedRead(t *testing.T) {
	adopted, peer := connectPair(t, newPoller())
	result := startRead(adopted)
	require.NoError(t, errors.Join(peer.SetLinger(0), peer.Close()))
	require.ErrorContains(t, <-result, "connection reset")
}

func TestReaderWaitsForAPassAndThePassCountsAsDelay(t *testing.T) {
	poller, isStarted, mayRun := newPoller(), make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(isStarted) })
	poller.RunPass = func(pass func()) {
		reportStart()
		<-mayRun
		pass()
	}
	adopted, peer := connectPair(t, poller)
	result := startRead(adopted)
	require.Value(peer.Write([]byte{1}))
	<-isStarted
	for poller.GetDelay() < 2*poller.Interval {
		time.Sleep(poller.Interval)
	}
	require.Equal(t, 0, len(result))
	close(mayRun)
	require.NoError(t, <-result)
	for poller.GetDelay() != 0 {
		time.Sleep(poller.Interval)
	}
}
