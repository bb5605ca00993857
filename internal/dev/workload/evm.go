package workload

import (
	"runtime"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
)

// developmentChainNumber is the id of geth's development chains, whose coins have no value.
const developmentChainNumber = 1337

// ConvertKeysToEVM replaces the key of each trader, owner and node by the secp256k1 key of its seed, also in n.Exchange.
// The caller then names the contract.
func (n *Network) ConvertKeysToEVM() {
	previous := slices.Concat(n.traderKeys, n.ownerKeys, n.signingKeys)
	keys := make([]*ledger.PrivateKey, len(previous))
	var workers sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		workers.Go(func() {
			for index := worker; index < len(keys); index += workerCount {
				keys[index] = ledger.NewEVMPrivateKey(previous[index].Seed())
			}
		})
	}
	workers.Wait()
	converted := make(map[ledger.Address]*ledger.PrivateKey, len(keys))
	for index, key := range keys {
		converted[previous[index].Address()] = key
	}
	traderCount := len(n.Traders)
	n.traderKeys, n.ownerKeys, n.signingKeys = keys[:traderCount], keys[traderCount:][:NodesMax], keys[traderCount+NodesMax:]
	for index, key := range n.traderKeys {
		n.Traders[index] = key.Address()
	}
	for index := range n.Exchange.Allocations {
		allocation := &n.Exchange.Allocations[index]
		allocation.Owner = converted[allocation.Owner].Address()
	}
	for token := n.Exchange.CountPrimaryAssets(); token < len(n.Exchange.Assets); token++ {
		n.Exchange.Assets[token].Issuer = n.TraderKey(0).Address()
	}
	for index := range n.Exchange.Operators {
		operator := &n.Exchange.Operators[index]
		operator.Owner, operator.SigningKey = converted[operator.Owner].Address(), converted[operator.SigningKey.Address()].PublicKey()
	}
}
