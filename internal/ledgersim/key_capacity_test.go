package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestAuthorityKeysAreBoundedExceptForPriorityAccountsAndRotations(t *testing.T) {
	options, poor := ledgersim.Options{FreeKeysMax: 2, KeysMax: 8}, ledgertest.NewKey(99)
	f := newFixture(t, 7, options)
	f.expectAccepted(signOperations(f.keys[1], 0, 0, append(newTransfers(1, poor.Address(), 1), newAuthorityChange(1, f.keys[:3]...)...)))
	f.ProduceBlock(0)
	f.expectCode(ledger.SubmitInsufficientFunds, signOperations(poor, 0, 0, newAuthorityChange(1, f.keys[:2]...)))
	f.expectAccepted(signOperations(f.keys[2], 0, 0, newAuthorityChange(1, f.keys...)))
	for range ledger.FinalityDepth + 1 {
		f.ProduceBlock(0)
	}
	f.Ledger = require.Value(ledgersim.DecodeSnapshot(f.EncodeSnapshot(), ledgertest.NewProducerKey(), options))
	f.expectCode(ledger.SubmitInsufficientFunds, signOperations(f.keys[3], 0, 0, newAuthorityChange(1, f.keys[:2]...)))
	rotation := ledger.Transaction{Sender: f.keys[1].Address(), Sequence: 1, AuthorityVersion: 1, Operations: newAuthorityChange(1, f.keys[3:6]...)}
	f.expectAccepted(ledger.SignTransaction(ledgertest.ChainID, rotation, f.keys[1]),
		signOperations(poor, 0, 0, newAuthorityChange(1, f.keys[0])), signOperations(f.keys[0], 0, 0, newAuthorityChange(1, f.keys...)))
}
