package service

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestChainCopyWaitsForPongsOnlyWhileThereIsALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lifetime, endLeadership := context.WithCancel(t.Context())
		content, output := bytes.Repeat([]byte("0123456789a"), 1<<20), new(bytes.Buffer)
		writer := chainCopyWriter{
			output: output, flush: func() error { return nil }, scheduler: egress.NewScheduler(true),
			getLeadership: func() (*replication.Leadership, <-chan struct{}) {
				return &replication.Leadership{Lifetime: lifetime}, nil
			},
		}
		writtenBytes := make(chan int, 1)
		go func() { writtenBytes <- require.Value(writer.Write(content)) }()
		synctest.Wait()
		require.Equal(t, true, output.Len() < len(content)/4)
		endLeadership()
		require.Equal(t, len(content), <-writtenBytes)
		require.Equal(t, true, bytes.Equal(content, output.Bytes()))
	})
}
