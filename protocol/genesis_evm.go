package protocol

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// WithDeriverKey returns a copy of the genesis of an EVM chain that accepts the blocks of the deriver with producerKey.
// The copy has the same hash and the same network id.
func (g *Genesis) WithDeriverKey(producerKey ledger.PublicKey) *Genesis {
	copied := *g
	copied.ProducerKey = producerKey
	return &copied
}

// appendLedgerIdentity appends what authenticates the ledger: the contract's parameters if evm is set, and otherwise producerKey.
func appendLedgerIdentity(buffer []byte, producerKey ledger.PublicKey, evm *ledger.EVMParameters) []byte {
	if evm != nil {
		return evm.AppendTo(buffer)
	}
	return append(buffer, producerKey[:]...)
}

func (g *Genesis) validateLedgerIdentity() error {
	switch {
	case (g.EVM != nil) != g.ChainID.IsEVM():
		return fmt.Errorf("chain_id is %q, and evm must be present exactly if that names an EVM chain", g.ChainID)
	case g.EVM == nil && g.ProducerKey.IsZero():
		return errors.New("producer_key is missing")
	case g.EVM == nil:
		return nil
	case g.ChainID != ledger.FormatEVMChainID(g.ChainID.GetEVMChainNumber(), g.Custody.Address):
		return fmt.Errorf("chain_id %q does not name custody.address %s", g.ChainID, g.Custody.Address.FormatEVM())
	case !g.Parameters.GetRules().NamesOwners:
		return fmt.Errorf("%s is %d, but the custody contract needs rules that name the seats' owners", RulesVersion, g.Parameters[RulesVersion])
	}
	if err := g.EVM.Validate(); err != nil {
		return fmt.Errorf("evm: %w", err)
	}
	for _, asset := range g.Assets {
		if _, hasToken := g.EVM.FindCoin(asset.Symbol); hasToken != asset.IsCoin {
			return fmt.Errorf("asset %s must be in evm.coins exactly if it is a coin", asset.Symbol)
		}
	}
	return nil
}
