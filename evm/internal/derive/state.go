package derive

import (
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/ledger"
)

// Lane names one sequence number.
type Lane struct {
	Address ledger.Address
	Index   uint8
}

// History is the part of the state that the checks of a bundled transaction read.
type History interface {
	GetSequence(lane Lane) uint64
	// GetBlockHash returns the hash of a derived block, or zero.
	GetBlockHash(height uint64) ledger.Hash
}

// Tables is the part of the state that has no bound on its size. Each value is zero until it is set.
type Tables interface {
	History
	SetSequence(lane Lane, sequence uint64)
	GetSubstitute(owner ledger.Address) ledger.PublicKey
	SetSubstitute(owner ledger.Address, key ledger.PublicKey)
	// GetRemainder returns the token's units that sender has deposited beyond whole base units of the ledger. It is below the coin's Scale.
	GetRemainder(sender ledger.Address, coinIndex int) uint64
	SetRemainder(sender ledger.Address, coinIndex int, remainder uint64)
}

// Tip is the rest of the state after one block.
type Tip struct {
	ledger.BlockRef
	TimestampMs uint64 `json:"timestamp_ms"`
	// Balances holds custody's deposits less its transfers, indexed like the deployment's coins. The contract also holds
	// what it still owes for those transfers, the remainders below one base unit, and whatever was minted to it.
	Balances         [deployment.CoinCount]uint64 `json:"balances"`
	Sequence         uint64                       `json:"sequence"`
	AuthorityVersion uint64                       `json:"authority_version"`
	// BatchHeight is the block of custody's latest transaction, or 0.
	BatchHeight uint64 `json:"batch_height"`
	// KeysHeight is the latest block that has changed Keys.
	KeysHeight uint64 `json:"keys_height"`
	Keys       Keys   `json:"-"`
}

// Keys says who signs for custody in the next block. It is immutable.
type Keys struct {
	Authority   *ledger.Authority  `json:"authority"`
	Substitutes ledger.Substitutes `json:"substitutes,omitempty"`
}

// NewStart returns the empty block at the start of deployed, and the state after it.
func NewStart(deployed *deployment.Deployment) (*ledger.Block, Tip) {
	header := ledger.Header{Height: deployed.Start.Height, Origin: deployed.Start.Hash, TimestampMs: deployed.StartTimeMs, IntervalMs: deployed.IntervalMs}
	tip := Tip{BlockRef: deployed.Start, TimestampMs: deployed.StartTimeMs, KeysHeight: deployed.Start.Height, Keys: Keys{Authority: &deployed.Authority}}
	return &ledger.Block{Header: header}, tip
}
