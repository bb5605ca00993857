package egress

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const (
	pacedChunkDuration = 10 * time.Millisecond
	blockChunkCount    = 10
)

// newBlockedScheduler returns a single replica's Scheduler whose slots stalled readers hold or wait for, for 20 s.
func newBlockedScheduler(t *testing.T) *Scheduler {
	scheduler := NewReplicaScheduler(false)
	scheduler.StartPacedQueue(chunkBytes / pacedChunkDuration.Seconds() / pacedLinkShare)
	for index := range 20 * historySlotCount {
		startWrite(t.Context(), scheduler, Client{Key: fmt.Sprint(index), Class: ClassPublic}, ClassPublic, len(content), time.Hour)
	}
	return scheduler
}

func startBlockDownload(t *testing.T, scheduler *Scheduler, clientKey string) *client {
	return startWrite(t.Context(), scheduler, Client{Key: clientKey, Class: ClassPublic}, ClassPublic, blockChunkCount*chunkBytes, 0)
}

func TestStalledReadersCostAClientWithoutCreditOneChunkEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := newBlockedScheduler(t), time.Now()
		require.NoError(t, <-startBlockDownload(t, scheduler, "mirror").result)
		// The holders of the first slots may have had a turn too.
		stalledTurnCount := int(time.Since(startTime)/pacedChunkDuration) - (blockChunkCount - 1)
		require.Equal(t, true, 19*historySlotCount <= stalledTurnCount && stalledTurnCount <= 20*historySlotCount)
	})
}

func TestConnectionsOfOneClientShareItsTurnInThePacedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newBlockedScheduler(t)
		time.Sleep(historySlotDuration)
		for range 100 {
			startBlockDownload(t, scheduler, "reader")
		}
		startTime := time.Now()
		require.NoError(t, <-startBlockDownload(t, scheduler, "mirror").result)
		require.Equal(t, true, time.Since(startTime) <= 2*blockChunkCount*pacedChunkDuration)
	})
}

func TestPacedQueueYieldsToSignersAndCarriesNoOldBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newBlockedScheduler(t)
		time.Sleep(historySlotDuration)
		startDownload(t.Context(), scheduler, ClassSigner, len(content), time.Hour)
		old, current := startDownload(t.Context(), scheduler, ClassHistory, len(content), 0), startBlockDownload(t, scheduler, "mirror")
		time.Sleep(suspensionTimeout - time.Millisecond)
		require.Equal(t, 0, current.receivedBytes.Load())
		require.NoError(t, <-current.result)
		require.Equal(t, keepaliveBytes, old.receivedBytes.Load())
	})
}
