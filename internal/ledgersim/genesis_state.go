package ledgersim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// The genesis state is the encoded accounts at block 0. That block's parent hash is its digest, so anybody can verify it,
// and it determines every later state together with the blocks.

// ErrOtherGenesisState is the error of a genesis state that block 0 does not commit to.
var ErrOtherGenesisState = errors.New("the genesis state does not have the hash that block 0 names")

func computeGenesisDigest(chainID ledger.ChainID, producer ledger.PublicKey, genesisState []byte) ledger.Hash {
	return ledger.ComputeDigest("ledger/genesis", chainID, producer[:], genesisState)
}

// DecodeGenesisState returns the genesis whose block 0 has the given header.
func DecodeGenesisState(encoded []byte, chainID ledger.ChainID, producer ledger.PublicKey, first ledger.Header) (*Genesis, error) {
	if computeGenesisDigest(chainID, producer, encoded) != first.Parent {
		return nil, ErrOtherGenesisState
	}
	reader := codec.NewReader(encoded)
	initial := readState(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode the genesis state: %w", err)
	}
	profile, err := ledger.FindProfile(first.IntervalMs)
	if err != nil {
		return nil, fmt.Errorf("block 0: %w", err)
	}
	genesis := &Genesis{
		Version: GenesisFormatVersion, ChainID: chainID, ProducerKey: producer, TimestampMs: first.TimestampMs, Profile: profile, Coins: initial.coins,
	}
	for _, stored := range initial.accounts {
		genesis.Accounts = append(genesis.Accounts, GenesisAccount{
			Address: stored.address, Balances: stored.balances[:len(initial.coins)], Authority: stored.authority, IsPriority: stored.isListed,
		})
	}
	return genesis, nil
}

// DeriveGenesisState reverses every block up to a snapshot's. authorities holds those of the genesis, which a block
// overwrites without naming them.
func DeriveGenesisState(
	ctx context.Context, snapshot []byte, producer ledger.PublicKey, authorities map[ledger.Address]*ledger.Authority,
	loadBlock func(height uint64) ([]byte, error),
) ([]byte, error) {
	final, later, err := decodeSnapshotParts(snapshot)
	if err != nil {
		return nil, err
	}
	initial := newState(later.chainID, later.coins, len(later.accounts))
	for _, stored := range later.accounts {
		initial.accounts = append(initial.accounts, account{
			address: stored.address, isListed: stored.isListed, balances: stored.balances, authority: authorities[stored.address],
		})
	}
	initial.indexes = later.indexes
	firstReceipts := make([]int, len(initial.accounts))
	var first ledger.Header
	transferCount := 0
	for height := uint64(0); height <= final.Height; height++ {
		encoded, err := loadBlock(height)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		}
		if height == 0 {
			first = block.Header
		}
		for _, recipientIndex := range initial.subtractTransfers(block) {
			if transferCount++; firstReceipts[recipientIndex] == 0 {
				firstReceipts[recipientIndex] = transferCount
			}
		}
	}
	return initial.findGenesisAccounts(ctx, firstReceipts, producer, first.Parent)
}

// subtractTransfers removes the effect of block's transfers on the balances, modulo 2^64, so that the order of the blocks
// does not matter. It returns the index of each transfer's recipient.
func (s *state) subtractTransfers(block *ledger.Block) (recipientIndexes []int) {
	for _, included := range block.Transactions {
		for _, operation := range included.Operations {
			if transfer := operation.Transfer; transfer != nil {
				coinIndex, recipientIndex := FindCoin(s.coins, transfer.Coin), s.indexes[transfer.To]
				s.accounts[s.indexes[included.Sender]].balances[coinIndex] += transfer.Amount
				s.accounts[recipientIndex].balances[coinIndex] -= transfer.Amount
				recipientIndexes = append(recipientIndexes, recipientIndex)
			}
		}
	}
	return recipientIndexes
}

// findGenesisAccounts returns the encoding of the prefix of s.accounts that has the expected digest. The accounts that
// blocks created are empty and end the list in the order of their first receipts, but so may some of the genesis.
func (s *state) findGenesisAccounts(ctx context.Context, firstReceipts []int, producer ledger.PublicKey, expected ledger.Hash) ([]byte, error) {
	accounts, countMin := s.accounts, len(s.accounts)
	for index, stored := range slices.Backward(accounts) {
		isInOrder := firstReceipts[index] > 0 && (index+1 == len(accounts) || firstReceipts[index] < firstReceipts[index+1])
		if !isInOrder || stored != (account{address: stored.address}) {
			break
		}
		countMin = index
	}
	for count := countMin; count <= len(accounts) && ctx.Err() == nil; count++ {
		s.accounts = accounts[:count]
		if encoded := s.appendTo(nil); computeGenesisDigest(s.chainID, producer, encoded) == expected {
			return encoded, nil
		}
	}
	return nil, errors.Join(ctx.Err(), ErrOtherGenesisState)
}

// NewFromBlock is New for a genesis from DecodeGenesisState, whose block 0 exists already. So producer may be a later key than that of the genesis.
func NewFromBlock(genesis *Genesis, first *Block, producer *ledger.PrivateKey, options Options) (*Ledger, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid ledger genesis: %w", err)
	}
	created := newAtGenesis(genesis, producer, options)
	first.AuthorityAccounts, created.blocks[0] = created.blocks[0].AuthorityAccounts, first
	return created, nil
}
