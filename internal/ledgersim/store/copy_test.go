package store_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newChain returns a chain whose block at each height consists of that entry of fillers.
func newChain(t testing.TB, fileSystem vfs.FS, blockBytes int, fillers ...byte) *store.Chain {
	chain := require.Value(store.OpenChain(fileSystem, "chain", nil))
	t.Cleanup(func() { require.NoError(t, chain.Close()) })
	for height, filler := range fillers {
		block := &ledgersim.Block{Header: ledger.Header{Height: uint64(height)}, Encoded: bytes.Repeat([]byte{filler}, blockBytes)}
		require.NoError(t, chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{block}}}))
	}
	return chain
}

func exportChain(t testing.TB, chain *store.Chain, fromHeight uint64) []byte {
	var exported bytes.Buffer
	require.NoError(t, chain.Export(&exported, fromHeight))
	return exported.Bytes()
}

// failingReader calls its function and fails.
type failingReader func()

func (onRead failingReader) Read([]byte) (int, error) {
	onRead()
	return 0, io.ErrUnexpectedEOF
}

func TestImportTakesEffectOnlyAsAWhole(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	source := newChain(t, vfs.NewMem(), 2<<20, 0, 11, 12, 13, 14, 15, 16, 17)
	destination := newChain(t, fileSystem, 2<<20, 0, 1)
	before, exported := exportChain(t, destination, 0), exportChain(t, source, 1)

	var crashed vfs.FS
	interrupted := io.MultiReader(bytes.NewReader(exported[:len(exported)-1]), failingReader(func() {
		require.NoError(t, destination.SaveUpdate(store.Update{}))
		crashed = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	}))
	require.ErrorContains(t, destination.Import(interrupted), "unexpected EOF")
	require.Equal(t, true, bytes.Equal(before, exportChain(t, destination, 0)))
	require.Equal(t, true, bytes.Equal(before, exportChain(t, newChain(t, crashed, 0), 0)))

	require.NoError(t, destination.Import(bytes.NewReader(exported)))
	require.Equal(t, true, bytes.Equal(exportChain(t, source, 0), exportChain(t, destination, 0)))
}

func TestImportFromAnOlderChainIsRefused(t *testing.T) {
	older := exportChain(t, newChain(t, vfs.NewMem(), 100, 0, 1, 12), 2)
	require.ErrorContains(t, newChain(t, vfs.NewMem(), 100, 0, 1, 2, 3).Import(bytes.NewReader(older)), "the source ends at Raft entry 3")
}

func FuzzImport(f *testing.F) {
	f.Add(exportChain(f, newChain(f, vfs.NewMem(), 100, 0, 11, 12), 1))
	f.Fuzz(func(t *testing.T, input []byte) {
		chain := newChain(t, vfs.NewMem(), 100, 0, 1)
		before := exportChain(t, chain, 0)
		if chain.Import(bytes.NewReader(input)) != nil {
			require.Equal(t, before, exportChain(t, chain, 0))
		}
	})
}

func TestRaftLogKeepsItsVoteAndUnappliedEntriesAcrossAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := require.Value(store.OpenRaftLog(fileSystem, "raft"))
	defer log.Close()
	require.NoError(t, log.ResumeAt(store.Position{Index: 1, Term: 1}, nil))
	saveEntry := func(index, term, appliedIndex uint64) {
		require.NoError(t, log.SaveEntries([]*raftpb.Entry{{Index: &index, Term: &term}}, appliedIndex))
	}
	for index := uint64(2); index <= 400; index++ {
		saveEntry(index, 2, min(index-1, 10))
	}
	log.State.Term, log.State.Vote = 3, 2
	saveEntry(390, 3, 10)

	recovered := require.Value(store.OpenRaftLog(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "raft"))
	defer recovered.Close()
	require.Equal(t, store.RaftState{Term: 3, Vote: 2, Compacted: store.Position{Index: 10, Term: 2}}, recovered.State)
	require.NoError(t, recovered.ResumeAt(store.Position{Index: 20, Term: 2}, nil))
	require.Equal(t, 390, recovered.GetLastIndex())
	require.Equal(t, 3, require.Value(recovered.Term(390)))
	require.NoError(t, recovered.ResumeAt(store.Position{Index: 30, Term: 4}, nil))
	require.Equal(t, 30, recovered.GetLastIndex())
}

func TestInterruptedImportLeavesNoAccountRecord(t *testing.T) {
	const accountCount = 40_000 // Their records exceed one batch of an import.
	saveBlock := func(chain *store.Chain, height uint64, accounts ...ledger.Account) {
		header := ledger.Header{Height: height}
		encoded := (&ledger.Block{Header: header}).Sign("test", ledger.NewPrivateKey(ledger.Seed{1}))
		block := &ledgersim.Block{Header: header, Encoded: encoded, AuthorityAccounts: accounts}
		require.NoError(t, chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{block}}}))
	}
	changed := make([]ledger.Account, accountCount)
	for index := range changed {
		address := ledger.Address{byte(index >> 8), byte(index), 1}
		changed[index] = ledger.Account{Address: address, Height: 1, Authority: &ledger.Authority{}, AuthorityVersion: 2}
	}
	source, destination := newChain(t, vfs.NewMem(), 0), newChain(t, vfs.NewMem(), 0)
	for _, chain := range []*store.Chain{source, destination} {
		saveBlock(chain, 0, ledger.Account{Address: changed[0].Address, Authority: &ledger.Authority{}, AuthorityVersion: 1})
	}
	saveBlock(source, 1, changed...)
	exported := exportChain(t, source, 1)
	require.ErrorContains(t, destination.Import(bytes.NewReader(exported[:len(exported)-1])), "unexpected EOF")

	saveBlock(destination, 1) // A recovery has abandoned the source's block 1.
	require.Equal(t, 1, require.Value(destination.LoadAccountAt(changed[0].Address, 1)).AuthorityVersion)
	_, err := destination.LoadAccountAt(changed[1].Address, 1)
	require.ErrorContains(t, err, store.ErrNotFound.Error())
}
