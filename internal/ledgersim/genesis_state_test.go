package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestGenesisStateIsDerivedFromAnyLaterSnapshot(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(2)
	genesis.Accounts[0].Authority = ledgertest.NewAuthority(1, keys[0])
	// The two empty accounts end the genesis, and are paid first, so they resemble accounts that a block created.
	recipients := []ledger.Address{{1}, {2}, {3}, keys[1].Address(), {4}}
	genesis.Accounts = append(genesis.Accounts, ledgersim.GenesisAccount{Address: recipients[0]}, ledgersim.GenesisAccount{Address: recipients[1]})
	current := require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{}))
	first, _ := current.GetBlock(0)
	loadBlock := func(height uint64) ([]byte, error) {
		block, _ := current.GetBlock(height)
		return block.Encoded, nil
	}
	authorities := map[ledger.Address]*ledger.Authority{keys[0].Address(): genesis.Accounts[0].Authority}
	for sequence := range uint64(len(recipients) + 1 + ledger.FinalityDepth) {
		encoded := require.Value(ledgersim.DeriveGenesisState(t.Context(), current.EncodeSnapshot(), genesis.ProducerKey, authorities, loadBlock))
		decoded := require.Value(ledgersim.DecodeGenesisState(encoded, genesis.ChainID, genesis.ProducerKey, first.Header))
		require.Equal(t, len(genesis.Accounts), len(decoded.Accounts))
		require.Equal(t, genesis.Accounts[1].Balances[0], decoded.Accounts[1].Balances[0])

		encoded[len(encoded)/2]++
		_, err := ledgersim.DecodeGenesisState(encoded, genesis.ChainID, genesis.ProducerKey, first.Header)
		require.ErrorContains(t, err, "does not have the hash")

		operations := []ledger.Operation{{Authority: ledgertest.NewAuthority(1, keys[1])}}
		if sequence < uint64(len(recipients)) {
			operations = ledgertest.NewTransfers(1, recipients[sequence], 7)
		}
		if sequence <= uint64(len(recipients)) {
			require.Equal(t, ledger.SubmitAccepted, current.Submit(ledgertest.SignOperations(keys[0], 0, sequence, operations))[0].Code)
		}
		current.ExtendChain(0)
	}
}
