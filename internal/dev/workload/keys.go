package workload

import (
	"runtime"
	"sync"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Role separates the keys that derive from one seed.
type Role string

// The roles of a test network's keys.
const (
	RoleTrader   Role = "trader"
	RoleOwner    Role = "owner"
	RoleSigning  Role = "signing"
	RoleProducer Role = "producer"
	RoleCustody  Role = "custody"
	RoleFiller   Role = "filler"
	RoleFaucet   Role = "faucet"
)

// DeriveKey returns a test key. Anyone who knows seed can compute it, so it must never hold real funds.
func DeriveKey(seed uint64, role Role, index int) *ledger.PrivateKey {
	seedBytes, indexBytes := codec.AppendUint(nil, seed), codec.AppendUint(nil, uint64(index))
	digest := ledger.ComputeDigest("kaldera/test-key", "", seedBytes, []byte(role), indexBytes)
	return ledger.NewPrivateKey(ledger.Seed(digest))
}

// deriveKeys returns the first count keys of role and their addresses, using every core.
func deriveKeys(seed uint64, role Role, count int) ([]*ledger.PrivateKey, []ledger.Address) {
	keys, addresses := make([]*ledger.PrivateKey, count), make([]ledger.Address, count)
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := count * worker / workerCount; index < count*(worker+1)/workerCount; index++ {
				keys[index] = DeriveKey(seed, role, index)
				addresses[index] = keys[index].Address()
			}
		})
	}
	workers.Wait()
	return keys, addresses
}
