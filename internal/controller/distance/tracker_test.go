package distance

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const electedCount = 10

func newTracker(peerCount int) *Tracker {
	tracker := New(func(key ledger.PublicKey) bool { return key[1] < electedCount })
	for index := range peerCount {
		tracker.SetConnected(ledger.PublicKey{1: byte(index)}, true)
	}
	return tracker
}

// answerProbes lets each peer that is probed at nowMs reply after its element of roundTripsMs.
func answerProbes(t *testing.T, tracker *Tracker, nowMs uint64, roundTripsMs ...uint64) (probeCount int) {
	for _, probe := range tracker.TakeMessages(nowMs) {
		require.NoError(t, tracker.HandleMessage(probe.To, []byte{kindReply, 0}, nowMs+roundTripsMs[probe.To[1]]))
		probeCount++
	}
	tracker.UpdateRoundTrip()
	return probeCount
}

func TestRoundTripIgnoresCandidatesAndASlowMinority(t *testing.T) {
	tracker := newTracker(electedCount + 3)
	answerProbes(t, tracker, 0, 1, 1, 1, 70, 70, 70, 80, 80, 9_000, 9_000, 9_000, 9_000, 9_000)
	require.Equal(t, 80, tracker.GetRoundTripMs())
}

func TestRoundTripFallsAtOnceAndRisesAfterFourSamples(t *testing.T) {
	tracker := newTracker(1)
	for round, sample := range []struct{ roundTripMs, expectedMs uint64 }{{900, 900}, {70, 70}, {200, 70}, {200, 70}, {200, 70}, {200, 200}} {
		require.Equal(t, 1, answerProbes(t, tracker, uint64(round)*probeDelayMsMax, sample.roundTripMs))
		require.Equal(t, sample.expectedMs, tracker.GetRoundTripMs())
	}
}

func TestProbesBecomeRare(t *testing.T) {
	tracker, probeCount := newTracker(1), 0
	for nowMs := uint64(0); nowMs < 3*probeDelayMsMax; nowMs += 250 {
		probeCount += answerProbes(t, tracker, nowMs, 1)
	}
	require.Equal(t, 9, probeCount)
}

func TestPeerIsNearTheLeaderFromItsNoticeUntilItDisconnects(t *testing.T) {
	sender, receiver := newTracker(1), newTracker(1)
	sender.TakeMessages(0)
	for _, isNearLeader := range []bool{true, false, true} {
		sender.SetNearLeader(isNearLeader)
		sender.SetNearLeader(isNearLeader)
		messages := sender.TakeMessages(0)
		require.Equal(t, 1, len(messages))
		require.NoError(t, receiver.HandleMessage(ledger.PublicKey{}, messages[0].Payload, 0))
		require.Equal(t, isNearLeader, receiver.IsPeerNearLeader(ledger.PublicKey{}))
	}
	if receiver.SetConnected(ledger.PublicKey{}, false); receiver.IsPeerNearLeader(ledger.PublicKey{}) {
		t.Error("a disconnected peer counts as near the leader")
	}
}

func FuzzHandleMessage(f *testing.F) {
	f.Add([]byte{kindProbe, 1})
	f.Add([]byte{kindReply, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		tracker := newTracker(1)
		tracker.TakeMessages(0)
		err := tracker.HandleMessage(ledger.PublicKey{}, payload, 1)
		if replyCount := len(tracker.TakeMessages(1)); replyCount > 1 || (err == nil && len(payload) != 2) {
			t.Errorf("payload %x caused %d replies and error %v", payload, replyCount, err)
		}
	})
}
