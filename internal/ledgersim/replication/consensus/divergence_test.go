package consensus_test

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestReplicaWaitsWhileItsMajorityWouldNeedAnotherBranch(t *testing.T) {
	r := newStoredReplica(t)
	r.applied = store.Position{Index: 7, Term: 9000}
	require.NoError(t, r.log.SaveEntries([]*raftpb.Entry{{Index: &r.applied.Index, Term: &r.applied.Term}}, 0))
	storage := r.openStorage()
	newStatus := func(index, term uint64) consensus.Status {
		return consensus.Status{IsConfirmed: true, Term: term, Committed: store.Position{Index: index, Term: term}}
	}
	lagging, diverged, compacted, recovered, unconfirmed := newStatus(6, 3), newStatus(7, 5000), newStatus(4, 5000), newStatus(6, 3), newStatus(7, 5000)
	recovered.AwaitsHeads, unconfirmed.IsConfirmed = true, false
	for name, test := range map[string]struct {
		statuses []consensus.Status
		waits    bool
	}{
		"lagging":                   {[]consensus.Status{lagging}, false},
		"diverged":                  {[]consensus.Status{diverged}, true},
		"diverged and recovered":    {[]consensus.Status{diverged, recovered}, false},
		"one below the log":         {[]consensus.Status{compacted}, false},
		"majority below the log":    {[]consensus.Status{compacted, compacted}, true},
		"recovered without a block": {[]consensus.Status{recovered, recovered}, false},
		"unconfirmed":               {[]consensus.Status{unconfirmed, unconfirmed}, false},
		"release 4d932fe":           {[]consensus.Status{newStatus(0, 0), newStatus(0, 0)}, false},
	} {
		if err := storage.CheckSharedHistory(test.statuses); errors.Is(err, consensus.ErrNotJoined) != test.waits {
			t.Errorf("%s: error is %v, expected ErrNotJoined: %t", name, err, test.waits)
		}
	}
}
