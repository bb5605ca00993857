package derive_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (c *chain) countExecuted(key *ledger.PrivateKey) uint64 {
	return c.GetSequence(derive.Lane{Address: key.Address(), Index: protocol.LaneData})
}

// The derived blocks of version 1 are stored data, so that version must keep skipping.
func TestRepeatedTransactionThatDoesNotFitSpendsNoSignatures(t *testing.T) {
	for version, expected := range map[uint64]uint64{1: 0, 2: 1} {
		c, filler := newChain(t), ledger.NewEVMPrivateKey(ledger.Seed{3})
		c.Version = version
		heavy := slices.Concat(protocol.EncodeOperation(protocol.ReplaceLadder{})[:2], []byte{255, 255})
		repeated := ledger.SignTransaction(c.GetChainID(), ledger.Transaction{Sender: filler.Address(), Lane: protocol.LaneData, Operations: []ledger.Operation{{Data: heavy}}}, filler)
		c.deriveLogs(append(slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, heavy)}, 90),
			c.NewBundleLog(slices.Repeat([]*ledger.SignedTransaction{repeated}, derive.SignaturesMax)...),
			c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel)))...)
		require.Equal(t, []uint64{0, expected}, []uint64{c.countExecuted(filler), c.countExecuted(tradeKey)})
	}
}

func TestNeitherFillersNorForgersTakeTheReserveOfASeat(t *testing.T) {
	post := protocol.PostSignatures{Signatures: make([]protocol.PostedSignature, protocol.PostedSignaturesMax)}
	for name, exhaustsBytes := range map[string]bool{"bytes": true, "signatures": false} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t)
			signer, flooder := c.Signers.Keys[0], c.Signers.Keys[1]
			forged, forgedForSigner := evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel), evmtest.SignOperations(c.GetChainID(), signer, 0, post)
			forged.Signatures[0].Signature[0]++
			forgedForSigner.Signatures[0].Signature[0]++
			logs := slices.Repeat([]*types.Log{c.NewBundleLog(forged)}, derive.SignaturesMax)
			if exhaustsBytes {
				logs = slices.Concat(slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, make([]byte, 4000))}, 1100),
					slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, []byte{0})}, 100))
			}
			bundle := []*ledger.SignedTransaction{evmtest.SignOperations(c.GetChainID(), tradeKey, 0, delegatedCancel)}
			for sequence := range uint64(100) {
				bundle = append(bundle, evmtest.SignOperations(c.GetChainID(), flooder, sequence, protocol.NoOp{}))
			}
			bundle = append(bundle, evmtest.SignOperations(c.GetChainID(), signer, 0, post), evmtest.SignOperations(c.GetChainID(), signer, 1, post))
			c.deriveLogs(slices.Concat(logs, slices.Repeat([]*types.Log{c.NewBundleLog(forgedForSigner)}, 100), []*types.Log{c.NewBundleLog(bundle...)})...)
			require.Equal(t, []uint64{0, 16, 2}, []uint64{c.countExecuted(tradeKey), c.countExecuted(flooder), c.countExecuted(signer)})
		})
	}
}
