package ledger

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
)

const (
	// EVMBlocksPerHeightMax bounds the headers and receipts that one height needs.
	EVMBlocksPerHeightMax = 64
	// EVMCoinCount is the number of tokens that a custody contract holds.
	EVMCoinCount = 2
	// evmLogIndexBits covers the logs of a block with 6 billion gas.
	evmLogIndexBits = 24
)

// EVMParameters is what a client needs, besides the chain id, to call the custody contract and to read its logs.
type EVMParameters struct {
	// Height h ends with the EVM block h * BlocksPerHeight.
	BlocksPerHeight uint64    `json:"blocks_per_height"`
	Coins           []EVMCoin `json:"coins"`
}

// EVMCoin is the ERC-20 token of one coin.
type EVMCoin struct {
	Symbol string  `json:"symbol"`
	Token  Address `json:"token"`
	// Scale is the number of the token's base units in one base unit of the ledger.
	Scale uint64 `json:"scale,string"`
}

// GetEVMCustody returns the contract that c names, or zero unless c IsEVM.
func (c ChainID) GetEVMCustody() (custody Address) {
	if c.IsEVM() {
		custody, _ = ParseEVMAddress(evmAddressPrefix + string(c[len(c)-2*AddressSize:])) // IsEVM has checked the digits.
	}
	return custody
}

// ComputeEVMSequence returns the sequence number of the transaction that derives from a wallet's log. logIndex counts the
// logs of the whole block. So the wallet can compute the transaction's id from its own EVM receipt.
func ComputeEVMSequence(blockNumber, logIndex uint64) uint64 {
	return blockNumber<<evmLogIndexBits | logIndex
}

// GetBlockRange returns the numbers of the first and the last EVM block of height, which is at least 1.
func (p *EVMParameters) GetBlockRange(height uint64) (firstNumber, lastNumber uint64) {
	return (height-1)*p.BlocksPerHeight + 1, height * p.BlocksPerHeight
}

// ComputeHeight returns the height that derives from the EVM block with blockNumber.
func (p *EVMParameters) ComputeHeight(blockNumber uint64) uint64 {
	return (blockNumber + p.BlocksPerHeight - 1) / p.BlocksPerHeight
}

// FindCoin returns the coin with symbol.
func (p *EVMParameters) FindCoin(symbol string) (coin EVMCoin, found bool) {
	if index := slices.IndexFunc(p.Coins, func(coin EVMCoin) bool { return coin.Symbol == symbol }); index >= 0 {
		return p.Coins[index], true
	}
	return EVMCoin{}, false
}

// Validate returns an error that names the first invalid field of p.
func (p *EVMParameters) Validate() error {
	switch {
	case p.BlocksPerHeight == 0 || p.BlocksPerHeight > EVMBlocksPerHeightMax:
		return fmt.Errorf("blocks_per_height is %d, expected 1 to %d", p.BlocksPerHeight, EVMBlocksPerHeightMax)
	case len(p.Coins) != EVMCoinCount:
		return fmt.Errorf("coins has %d elements, expected %d", len(p.Coins), EVMCoinCount)
	case p.Coins[0].Symbol == p.Coins[1].Symbol || p.Coins[0].Token == p.Coins[1].Token:
		return fmt.Errorf("coins %.20q and %.20q have the same symbol or the same token", p.Coins[0].Symbol, p.Coins[1].Symbol)
	}
	for _, coin := range p.Coins {
		if coin.Scale == 0 || coin.Token.IsZero() || coin.Symbol == "" || len(coin.Symbol) > CoinBytesMax {
			return fmt.Errorf("coin %.20q has scale %d, expected a positive scale, a token and a symbol of 1 to %d bytes", coin.Symbol, coin.Scale, CoinBytesMax)
		}
	}
	return nil
}

// AppendTo appends the encoding of p to buffer.
func (p *EVMParameters) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendUint(buffer, p.BlocksPerHeight), len(p.Coins))
	for _, coin := range p.Coins {
		buffer = codec.AppendUint(append(codec.AppendBytes(buffer, coin.Symbol), coin.Token[:]...), coin.Scale)
	}
	return buffer
}

// ReadEVMParameters reads and validates the result of AppendTo, and reports errors through reader.
func ReadEVMParameters(reader *codec.Reader) *EVMParameters {
	parameters := &EVMParameters{BlocksPerHeight: reader.ReadUint(), Coins: make([]EVMCoin, reader.ReadCount("coins", EVMCoinCount))}
	for index := range parameters.Coins {
		coin := &parameters.Coins[index]
		coin.Symbol = reader.ReadString("symbol", CoinBytesMax)
		reader.ReadFixed(coin.Token[:])
		coin.Scale = reader.ReadUint()
	}
	if err := parameters.Validate(); err != nil {
		reader.Failf("%v", err)
	}
	return parameters
}

// ComputeContentHash returns a hash that covers every field of h, given its blockHash. The hash of a derived block is that
// of an EVM block, so it covers none. The result is the same for every deriver.
func (h *Header) ComputeContentHash(chainID ChainID, blockHash Hash) Hash {
	if h.Origin.IsZero() {
		return blockHash
	}
	return h.computeSignedDigest(chainID)
}
