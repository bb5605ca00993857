package protocol

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
)

// GenesisFormatVersion is the value of Genesis.Version.
const GenesisFormatVersion = 1

// Genesis is the state of the exchange after the ledger block Start. Amounts are in base units.
type Genesis struct {
	Version uint64         `json:"version"`
	ChainID ledger.ChainID `json:"chain_id"`
	// ProducerKey signs the blocks. On an EVM chain it is each operator's own, and comes from WithDeriverKey.
	ProducerKey ledger.PublicKey `json:"producer_key,omitzero" optional:"true"`
	// EVM is set exactly if ChainID.IsEVM.
	EVM *ledger.EVMParameters `json:"evm,omitempty" optional:"true"`
	// Start is a final block. Replay begins with its child.
	Start   ledger.BlockRef `json:"start"`
	Custody Custody         `json:"custody"`
	// Predecessors has the custody addresses of the exchanges that this one succeeds, oldest first. It pays none of them, because
	// neither their refund nor their balances can reach the sender. It needs Rules.RefundsLateDeposits.
	Predecessors []ledger.Address `json:"predecessors,omitempty" optional:"true"`
	Catalog
	// BlockIntervalMs is that of the ledger's profile. Every period that counts blocks derives from it. 0 stands for ledger.DefaultIntervalMs.
	BlockIntervalMs uint64            `json:"block_interval_ms,omitzero" optional:"true"`
	Parameters      Parameters        `json:"parameters"`
	Operators       []GenesisOperator `json:"operators"`
	// Allocations are the initial exchange balances. Bonds are in addition to them. The
	// allocations of a coin must sum to custody's ledger balance at Start.
	Allocations []Allocation `json:"allocations"`
	// packedAllocations is nil before PackAllocations, and then has the encoding that ComputeHash hashes.
	packedAllocations []byte
}

// Custody describes the custody account at the start block.
type Custody struct {
	Address ledger.Address `json:"address"`
	// Sequence is the next sequence number of LaneTransfer.
	Sequence         uint64 `json:"sequence"`
	AuthorityVersion uint64 `json:"authority_version"`
}

// GenesisOperator is a member of the first signer set.
type GenesisOperator struct {
	Owner      ledger.Address   `json:"owner"`
	SigningKey ledger.PublicKey `json:"signing_key"`
	Bond       uint64           `json:"bond,string"`
	// Endpoint is the host:port that peers dial. It may be empty until the node publishes one.
	Endpoint string `json:"endpoint" optional:"true"`
}

// Allocation is the initial exchange balances of one trader.
type Allocation struct {
	Owner ledger.Address `json:"owner"`
	// Balances has one amount for each asset, indexed by AssetID. It may end before any listed token.
	Balances []uint64 `json:"balances"`
}

// DecodeGenesis parses and validates the JSON form of a genesis.
func DecodeGenesis(encoded []byte) (*Genesis, error) {
	genesis, err := decodeValidGenesis(encoded)
	if err != nil {
		return retryDecodeGenesisV1(encoded, err)
	}
	return genesis, nil
}

func decodeValidGenesis(encoded []byte) (*Genesis, error) {
	// Every allocation has an owner. Growing the list instead would allocate five times its size.
	genesis := &Genesis{Allocations: make([]Allocation, 0, bytes.Count(encoded, []byte(`"owner"`)))}
	err := strictjson.Decode(encoded, genesis)
	if err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	if genesis.EVM != nil && !genesis.ProducerKey.IsZero() {
		return nil, errors.New("invalid genesis: on an EVM chain, producer_key is a setting of each node")
	}
	return genesis, nil
}

// Profile returns the profile of a valid genesis.
func (g *Genesis) Profile() ledger.Profile {
	profile, _ := ledger.FindProfile(g.BlockIntervalMs) // Validate reports the error.
	return profile
}

// SetProfile sets BlockIntervalMs. It omits the default, so that earlier releases can read the genesis.
func (g *Genesis) SetProfile(profile ledger.Profile) {
	if g.BlockIntervalMs = 0; profile != ledger.ProfileStandard {
		g.BlockIntervalMs = profile.IntervalMs()
	}
}

// appendProfile appends nothing for ledger.ProfileStandard, so a genesis that predates the profiles keeps its hash and its network id.
func appendProfile(buffer []byte, profile ledger.Profile) []byte {
	if profile == ledger.ProfileStandard {
		return buffer
	}
	return codec.AppendUint(buffer, profile.IntervalMs())
}

// ComputeHash returns the hash that operators publish. It does not depend on JSON formatting.
func (g *Genesis) ComputeHash() ledger.Hash {
	buffer := appendLedgerIdentity(codec.AppendUint(nil, g.Version), g.ProducerKey, g.EVM)
	buffer = append(codec.AppendUint(buffer, g.Start.Height), g.Start.Hash[:]...)
	buffer = codec.AppendUint(append(buffer, g.Custody.Address[:]...), g.Custody.Sequence)
	buffer = g.appendTo(codec.AppendUint(buffer, g.Custody.AuthorityVersion))
	buffer = codec.AppendCount(codec.AppendUints(buffer, g.Parameters[:g.Parameters.CountDefined()]), len(g.Operators))
	for _, operator := range g.Operators {
		buffer = append(append(buffer, operator.Owner[:]...), operator.SigningKey[:]...)
		buffer = codec.AppendBytes(codec.AppendUint(buffer, operator.Bond), operator.Endpoint)
	}
	buffer = g.appendAllocations(buffer)
	fields := [][]byte{appendProfile(buffer, g.Profile())}
	if g.HasListings() || len(g.Predecessors) > 0 {
		fields = append(fields, g.AppendListings(nil))
	}
	for _, predecessor := range g.Predecessors {
		fields = append(fields, predecessor[:])
	}
	return ledger.ComputeDigest("kaldera/genesis", g.ChainID, fields...)
}
