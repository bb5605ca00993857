package snapshot

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// voidBallot applies blockCount blocks, of which the second passes an expulsion and so voids a ballot for another.
func (n *testNode) voidBallot(blockCount int) *replaytest.Producer {
	producer, voter := replaytest.NewProducer(testGenesis), replaytest.OwnerKey(0).Address()
	blocks := [][]byte{producer.Produce(producer.NewOperations(voter, protocol.Expel{Owner: replaytest.OwnerKey(1).Address()}))}
	var ballots []ledger.IncludedTransaction
	for _, operator := range testGenesis.Operators {
		ballots = append(ballots, producer.NewOperations(operator.Owner, protocol.Expel{Owner: replaytest.OwnerKey(4).Address()}))
	}
	blocks = append(blocks, producer.Produce(ballots...))
	n.applyBlocks(append(blocks, produceBlocks(producer, blockCount-len(blocks), 0)...), 0)
	require.Equal(n.t, []ledger.Address{voter}, n.chain.State().Signers().ListProposals()[0].VoidedVoters)
	return producer
}

func TestRestartKeepsVoidedBallots(t *testing.T) {
	n := openNode(t, filepath.Join(t.TempDir(), "snapshots"))
	producer := n.voidBallot(12)
	restarted := openNode(t, n.store.directory)
	require.Equal(t, 10, restarted.chain.Head().Height)
	require.Equal(t, n.chain.State().Signers().ListProposals(), restarted.chain.State().Signers().ListProposals())

	n.applyBlocks(produceBlocks(producer, 40, 0), 0)
	require.Equal(t, retainedCount, len(require.Value(filepath.Glob(filepath.Join(n.store.directory, "*"+ballotsSuffix)))))
}

func TestResumePointKeepsVoidedBallots(t *testing.T) {
	n := openNode(t, t.TempDir())
	producer, points := n.voidBallot(3), NewResumePoints(t.TempDir(), n.store, new(sync.Mutex))
	for range 2 {
		points.captureHead(n.chain)
		for range ledger.FinalityDepth {
			n.applyBlocks(produceBlocks(producer, 1, 0), 0)
			points.trackBlock(n.chain)
		}
		request := <-points.unsaved
		require.NoError(t, points.replaceFile(request))
		request.isFinished.Store(true)
	}
	require.Equal(t, 2, len(points.listPaths()))
	_, path := points.FindNewest()
	require.Equal(t, n.chain.State().Signers().ListProposals(), require.Value(points.LoadChain(path)).State().Signers().ListProposals())
}

func TestSnapshotLoadsBesideAnInvalidBallotsFile(t *testing.T) {
	n := openNode(t, t.TempDir())
	n.voidBallot(22)
	earlierPath, orphanPath := n.store.getPath(10)+ballotsSuffix, n.store.getPath(5)+ballotsSuffix
	writeFile(t, orphanPath, nil)
	intact := require.Value(os.ReadFile(n.store.getPath(20) + ballotsSuffix))
	damaged := bytes.Replace(intact, []byte(`"Bond":0`), []byte(`"Bond":1`), 1) // One bit differs.
	for _, content := range [][]byte{[]byte("{"), require.Value(os.ReadFile(earlierPath)), damaged} {
		writeFile(t, n.store.getPath(20)+ballotsSuffix, content)
		restarted := openNode(t, n.store.directory)
		require.Equal(t, 20, restarted.chain.Head().Height)
		require.Equal(t, 0, len(restarted.chain.State().Signers().ListProposals()))
	}
	require.Equal(t, 0, len(require.Value(filepath.Glob(orphanPath))))
}
