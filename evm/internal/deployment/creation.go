package deployment

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// creationDelayMax bounds the EVM blocks from the start to the contract's creation, which each operator reads.
	creationDelayMax = 10_000
	// sendDelayMax leaves the rest of creationDelayMax to the mempool.
	sendDelayMax         = creationDelayMax / 2
	creationPollInterval = 250 * time.Millisecond
	// tipDoublingCountMax bounds the tip of a replacement at about 16 times the endpoint's suggestion.
	tipDoublingCountMax = 4
)

// Creation locates the transaction that has created a custody contract.
type Creation struct {
	BlockNumber     uint64
	TransactionHash common.Hash
}

// Describe returns the deployment that the genesis of an EVM chain implies, so that no operator needs another file.
func Describe(ctx context.Context, endpoint *ethclient.Client, genesis *protocol.Genesis) (*Deployment, error) {
	d := &Deployment{
		Version: SelectVersion(genesis), ChainNumber: genesis.ChainID.GetEVMChainNumber(), Custody: common.Address(genesis.Custody.Address),
		BlocksPerHeight: genesis.EVM.BlocksPerHeight, IntervalMs: genesis.Profile().IntervalMs(), Start: genesis.Start,
		Authority: registry.NewGenesisSet(genesis).Authority,
	}
	for _, coin := range genesis.EVM.Coins {
		asset, _ := genesis.FindCoin(coin.Symbol)
		d.Coins = append(d.Coins, Coin{Symbol: coin.Symbol, Decimals: genesis.Assets[asset].Decimals, Token: common.Address(coin.Token), Scale: coin.Scale})
	}
	if err := d.validate(); err != nil {
		return nil, err
	}
	start, err := endpoint.HeaderByNumber(ctx, new(big.Int).SetUint64(d.getStartNumber()))
	if err != nil {
		return nil, fmt.Errorf("fetch the start block %d: %w", d.getStartNumber(), err)
	}
	if ledger.Hash(start.Hash()) != d.Start.Hash {
		return nil, fmt.Errorf("start.hash is %s in the genesis, but block %d has hash %s", d.Start.Hash, start.Number, start.Hash())
	}
	d.StartTimeMs = start.Time * 1000
	return d, nil
}

func (d *Deployment) getStartNumber() uint64 { return d.Start.Height * d.BlocksPerHeight }

// PredictCustody returns the address of the contract that the first transaction of creator creates.
func PredictCustody(creator common.Address) common.Address { return crypto.CreateAddress(creator, 0) }

// CreateContract sends d's creation as the first transaction of key, and waits until a finalized block has that nonce. After
// an interruption it replaces a pending transaction if the base fee or the suggested tip has risen enough, and otherwise only waits.
func (d *Deployment) CreateContract(ctx context.Context, endpoint *ethclient.Client, key *ecdsa.PrivateKey, reportProgress func(string)) error {
	creator := crypto.PubkeyToAddress(key.PublicKey)
	if predicted := PredictCustody(creator); predicted != d.Custody {
		return fmt.Errorf("the custody key %s creates contract %s, but the genesis names %s", creator, predicted, d.Custody)
	}
	nonce, err := endpoint.NonceAt(ctx, creator, nil)
	if err == nil && nonce == 0 {
		err = d.sendCreation(ctx, endpoint, key, reportProgress)
	}
	for nonce = 0; err == nil && nonce == 0; {
		if nonce, err = endpoint.NonceAt(ctx, creator, big.NewInt(rpc.FinalizedBlockNumber.Int64())); err == nil && nonce == 0 && !wait.Sleep(ctx, creationPollInterval) {
			err = ctx.Err()
		}
	}
	return err
}

func (d *Deployment) sendCreation(ctx context.Context, endpoint *ethclient.Client, key *ecdsa.PrivateKey, reportProgress func(string)) error {
	latestNumber, err := endpoint.BlockNumber(ctx)
	if err != nil {
		return err
	}
	if latestNumber > d.getStartNumber()+sendDelayMax {
		return fmt.Errorf("the genesis starts %d blocks ago, expected at most %d; repeat `kaldera genesis assemble`", latestNumber-d.getStartNumber(), sendDelayMax)
	}
	options := bind.NewKeyedTransactor(key, new(big.Int).SetUint64(d.ChainNumber))
	options.Context, options.Nonce = ctx, new(big.Int)
	if options.GasTipCap, err = endpoint.SuggestGasTipCap(ctx); err != nil {
		return err
	}
	_, sent, sendErr := bind.DeployContract(options, d.EncodeCreation(), endpoint, nil)
	// A replacement must raise the tip too, although only the base fee may have risen.
	for count := 0; count < tipDoublingCountMax && sendErr != nil && wallet.IsUnderpricedReplacement(sendErr); count++ {
		options.GasTipCap = new(big.Int).SetBit(new(big.Int).Lsh(options.GasTipCap, 1), 0, 1) // The lowest bit raises a tip of 0.
		_, sent, sendErr = bind.DeployContract(options, d.EncodeCreation(), endpoint, nil)
	}
	if sendErr == nil {
		reportProgress(fmt.Sprintf("waiting until transaction %s is finalized", sent.Hash()))
		return nil
	}
	if pendingNonce, err := endpoint.PendingNonceAt(ctx, options.From); err != nil || pendingNonce == 0 {
		return fmt.Errorf("send the creation from %s, which must hold the coin for about 4 million gas: %w", options.From, sendErr)
	}
	reportProgress("waiting until an earlier transaction of the custody key is finalized")
	return nil
}

// VerifyCreation returns an error unless a finalized transaction after d.Start has created d.Custody with exactly
// d.EncodeCreation. Equal code would not suffice: another constructor can return it and store any claim or authority.
func (d *Deployment) VerifyCreation(ctx context.Context, endpoint *ethclient.Client) (*Creation, error) {
	finalized, err := endpoint.HeaderByNumber(ctx, big.NewInt(rpc.FinalizedBlockNumber.Int64()))
	if err != nil {
		return nil, fmt.Errorf("fetch the finalized block: %w", err)
	}
	// A creation that fails consumes its nonce, so the address then never has code.
	if code, err := endpoint.CodeAtHash(ctx, d.Custody, finalized.Hash()); err != nil {
		return nil, fmt.Errorf("fetch the code of %s: %w", d.Custody, err)
	} else if len(code) == 0 {
		return nil, fmt.Errorf("%s has no code in the finalized block %d: `kaldera-evm deploy` has not succeeded", d.Custody, finalized.Number)
	}
	lastNumber := min(finalized.Number.Uint64(), d.getStartNumber()+creationDelayMax)
	for number := d.getStartNumber() + 1; number <= lastNumber; number++ {
		switch transaction, err := d.findCreation(ctx, endpoint, number); {
		case err != nil:
			return nil, err
		case transaction == nil:
		case !bytes.Equal(transaction.Data(), d.EncodeCreation()):
			return nil, fmt.Errorf("transaction %s has created %s with other code, coins, blocks_per_height or authority than this release and the genesis specify",
				transaction.Hash(), d.Custody)
		default:
			return &Creation{BlockNumber: number, TransactionHash: transaction.Hash()}, nil
		}
	}
	return nil, fmt.Errorf("no transaction of the blocks %d to %d has created %s, so the genesis may omit earlier deposits and batches", d.getStartNumber()+1, lastNumber, d.Custody)
}

// findCreation returns nil if the block has no transaction that creates d.Custody. It skips the types that go-ethereum lacks.
func (d *Deployment) findCreation(ctx context.Context, endpoint *ethclient.Client, number uint64) (*types.Transaction, error) {
	var block struct{ Transactions []json.RawMessage }
	if err := endpoint.Client().CallContext(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(number), true); err != nil {
		return nil, fmt.Errorf("fetch block %d: %w", number, err)
	}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(d.ChainNumber))
	for _, encoded := range block.Transactions {
		transaction := new(types.Transaction)
		if transaction.UnmarshalJSON(encoded) != nil || transaction.To() != nil {
			continue
		}
		if sender, err := types.Sender(signer, transaction); err == nil && crypto.CreateAddress(sender, transaction.Nonce()) == d.Custody {
			return transaction, nil
		}
	}
	return nil, nil
}
