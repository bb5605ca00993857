package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestFullLedgerAddsFewKeysInEachBlockAndRefusesNoAuthority(t *testing.T) {
	const poorCount = 4
	options := ledgersim.Options{FreeKeysMax: 2}
	f := newFixture(t, ledger.AuthorityKeysMax, options)
	var poorKeys []*ledger.PrivateKey
	operations := newAuthorityChange(1, f.keys[:3]...)
	for index := range poorCount {
		poorKeys = append(poorKeys, ledger.NewPrivateKey(ledger.Seed{0xff, 0xff, byte(index)}))
		operations = append(operations, newTransfers(1, poorKeys[index].Address(), 1)...)
	}
	f.expectAccepted(signOperations(f.keys[1], 0, 0, operations))
	for range ledger.FinalityDepth + 1 {
		f.ProduceBlock(0)
	}
	f.Ledger = require.Value(ledgersim.DecodeSnapshot(f.EncodeSnapshot(), ledgertest.NewProducerKey(), options))

	var queued []*ledger.SignedTransaction
	for _, key := range poorKeys {
		queued = append(queued, signOperations(key, 0, 0, newAuthorityChange(1, f.keys...)))
	}
	priority, rich := signOperations(f.keys[0], 0, 0, newAuthorityChange(1, f.keys...)), signOperations(f.keys[2], 0, 0, newAuthorityChange(1, f.keys...))
	rotation := ledger.SignTransaction(ledgertest.ChainID,
		ledger.Transaction{Sender: f.keys[1].Address(), Sequence: 1, AuthorityVersion: 1, Operations: newAuthorityChange(1, f.keys[3:6]...)}, f.keys[1])
	f.expectAccepted(append(queued, rich, rotation, priority)...)
	f.expectNextBlock(priority, queued[0], rich, rotation)
	f.expectNextBlock(queued[1], queued[2])
	f.expectNextBlock(queued[3])

	// Transfers congest the block, so the other changes are ranked by balance.
	oldest := ledger.NewPrivateKey(ledger.Seed{0xff, 0xfe})
	f.expectAccepted(signOperations(f.keys[3], 0, 0, newTransfers(1, oldest.Address(), 1)))
	f.ProduceBlock(0)
	f.expectAccepted(signOperations(oldest, 0, 0, newAuthorityChange(1, f.keys...)))
	for _, key := range f.keys[4:7] {
		f.expectAccepted(signOperations(key, 0, 0, newAuthorityChange(1, f.keys...)))
	}
	for _, key := range f.keys[7:9] {
		f.expectAccepted(signOperations(key, 0, 0, newTransfers(ledger.TransfersPerBlockMax, recipient, 1)))
	}
	f.ProduceBlock(0)
	require.Equal(t, 1, f.GetAccount(oldest.Address()).AuthorityVersion)
}

func TestOldestChangeWithATransferIsNotOvertaken(t *testing.T) {
	for _, fillerCount := range []int{0, 2} {
		f := newFixture(t, ledger.AuthorityKeysMax, ledgersim.Options{FreeKeysMax: 2})
		f.expectAccepted(signOperations(f.keys[1], 0, 0, append(newAuthorityChange(1, f.keys[:3]...), newTransfers(1, f.keys[2].Address(), 10)...)))
		f.ProduceBlock(0)
		for _, key := range f.keys[7 : 7+fillerCount] {
			f.expectAccepted(signOperations(key, 0, 0, newTransfers(ledger.TransfersPerBlockMax/2, recipient, 1)))
		}
		oldest, richest, newer := f.keys[3], f.keys[2], f.keys[4]
		f.expectAccepted(signOperations(oldest, 0, 0, append(newTransfers(1, recipient, 1), newAuthorityChange(1, f.keys[:3]...)...)))
		for _, key := range []*ledger.PrivateKey{richest, newer} {
			f.expectAccepted(signOperations(key, 0, 0, newAuthorityChange(1, f.keys...)))
		}
		f.ProduceBlock(0)
		require.Equal(t, 1, f.GetAccount(oldest.Address()).AuthorityVersion)
	}
}
