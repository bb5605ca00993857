package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const ledgerRetryInterval = 250 * time.Millisecond

var errGenesisMismatch = ledgerclient.ErrWrongLedger

// waitForLedger returns once an endpoint confirms the genesis or the node stops. It fails only if every
// endpoint contradicts the genesis, so one that lies cannot keep the node from starting. It calls handleFailure
// once if no endpoint confirms it at the first attempt.
func (p *process) waitForLedger(handleFailure func()) error {
	for attempt := 0; ; attempt++ {
		var mismatchCount atomic.Int64
		details, err := ledgerclient.CallHedged(ledgerclient.WithIdentityCheck(p.ctx), p.ledger,
			func(ctx context.Context, endpoint ledgerapi.Client) (ledgerapi.Details, error) {
				details, err := CheckGenesis(ctx, endpoint, p.genesis)
				if errors.Is(err, errGenesisMismatch) {
					mismatchCount.Add(1)
				}
				return details, err
			})
		switch {
		case err == nil:
			p.recordCustodyPriority(&details)
			return nil
		case int(mismatchCount.Load()) == len(p.Config.Ledger.URLs):
			return fmt.Errorf("%w; check genesis_file and ledger.urls", err)
		case attempt == 0:
			p.Logger.Warn("waiting for the ledger", "error", err)
			handleFailure()
		}
		if !wait.Sleep(p.ctx, ledgerRetryInterval) {
			return nil
		}
	}
}

// CheckGenesis compares genesis with what endpoint reports for the start block.
func CheckGenesis(ctx context.Context, endpoint ledgerapi.Client, genesis *protocol.Genesis) (ledgerapi.Details, error) {
	details, err := endpoint.GetDetails(ctx)
	if err != nil {
		return details, err
	}
	if err := CompareIdentity(genesis, &details.Info); err != nil {
		return details, err
	}
	header, err := fetchStartHeader(ctx, endpoint, genesis)
	if err != nil {
		return details, err
	}
	if err := compareValues("start.hash", genesis.Start.Hash, header.ComputeHash(genesis.ChainID)); err != nil {
		return details, err
	}
	custody, err := endpoint.GetAccountAt(ctx, genesis.Custody.Address, genesis.Start.Height)
	if errors.Is(err, ledgerapi.ErrPruned) { // A ledger keeps only the records of priority accounts. CheckPrunedCustody reads the blocks instead.
		return details, nil
	}
	if err != nil && !errors.Is(err, ledger.ErrNotFound) { // An account without an authority is not found.
		return details, err
	}
	return details, CompareCustody(genesis, &custody)
}

// fetchStartHeader reads no body from a ledger that prunes, so that an outage of its archive keeps no node from starting.
func fetchStartHeader(ctx context.Context, endpoint ledgerapi.Client, genesis *protocol.Genesis) (ledger.Header, error) {
	if genesis.ChainID.IsEVM() { // A deriver serves only whole blocks.
		encoded, err := endpoint.GetBlock(ctx, genesis.Start.Height)
		if err != nil {
			return ledger.Header{}, err
		}
		return ledger.DecodeHeader(encoded)
	}
	heads, err := endpoint.GetHeads(ctx, genesis.Start.Height)
	if err != nil {
		return ledger.Header{}, err
	}
	for _, encoded := range heads.Headers {
		if header, err := ledger.DecodeHeader(encoded); err != nil || header.Height == genesis.Start.Height {
			return header, err
		}
	}
	return ledger.Header{}, fmt.Errorf("block %d: %w", genesis.Start.Height, ledger.ErrNotFound)
}

// CompareIdentity returns an error unless info describes the ledger that genesis names.
func CompareIdentity(genesis *protocol.Genesis, info *ledger.Info) error {
	for _, coin := range info.Coins {
		if _, isListed := genesis.FindCoin(coin.Symbol); !isListed {
			return fmt.Errorf("%w: the catalog lacks the ledger's coin %.20q, whose deposits would be lost",
				errGenesisMismatch, coin.Symbol)
		}
	}
	for _, asset := range genesis.Assets {
		if asset.IsCoin && !slices.Contains(info.Coins, ledger.Coin{Symbol: asset.Symbol, Decimals: asset.Decimals}) {
			return fmt.Errorf("%w: the ledger has no coin %s with %d decimals",
				errGenesisMismatch, asset.Symbol, asset.Decimals)
		}
	}
	return cmp.Or(
		compareValues("chain_id", genesis.ChainID, info.ChainID),
		compareValues("evm", fmt.Sprint(genesis.EVM), fmt.Sprint(info.EVM)),
		compareValues("producer_key", genesis.ProducerKey, info.ProducerKey),
		compareValues("the profile (block_interval_ms)", genesis.Profile(), info.Profile),
	)
}

// CompareCustody returns an error unless custody is the account that genesis describes.
func CompareCustody(genesis *protocol.Genesis, custody *ledger.Account) error {
	err := cmp.Or(
		compareAuthority(genesis, custody.Authority, custody.AuthorityVersion),
		compareValues("custody.sequence", genesis.Custody.Sequence, custody.Sequences[protocol.LaneTransfer]),
	)
	for index, supply := range genesis.ComputeSupplies() {
		if asset := genesis.Assets[index]; asset.IsCoin {
			err = cmp.Or(err, compareValues("custody's balance in base units of "+asset.Symbol,
				supply, custody.Balances[asset.Symbol]))
		}
	}
	return err
}

func compareAuthority(genesis *protocol.Genesis, authority *ledger.Authority, version uint64) error {
	expected := &registry.NewGenesisSet(genesis).Authority
	if authority == nil || !authority.Equal(expected) {
		return fmt.Errorf("%w: the authority of custody account %s at height %d is not the %d operators' keys with threshold %d",
			errGenesisMismatch, genesis.Custody.Address, genesis.Start.Height, len(expected.Keys), expected.Threshold)
	}
	return compareValues("custody.authority_version", genesis.Custody.AuthorityVersion, version)
}

func compareValues[T comparable](field string, inGenesis, onLedger T) error {
	if inGenesis == onLedger {
		return nil
	}
	return fmt.Errorf("%w: %s is %q in the genesis and %.80q on the ledger",
		errGenesisMismatch, field, fmt.Sprint(inGenesis), fmt.Sprint(onLedger))
}
