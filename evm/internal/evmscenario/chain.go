package evmscenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/geth"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// derivationTimeout guards the wait for a block that geth already has.
	derivationTimeout = 2 * time.Minute
	// bundleWaitsPerHeight lets a relay, which posts six times in a height, post twice.
	bundleWaitsPerHeight = 3
)

// role says whose key has sent an EVM transaction.
type role int

const (
	roleWallet role = iota
	roleBatchRelay
	roleBundleRelay
	roleCompetitor
)

// chain implements scenario.BaseLedger.
type chain struct {
	*evmnet.Network
	signer     types.Signer
	roles      map[common.Address]role
	wallets    *wallets
	competitor *competitor
	forks      []ledgerapi.Fork
	holds      []ledgerapi.Hold
}

// NewOpener returns the value of scenario.Options.OpenEVM.
func NewOpener(executables evmnet.Executables) func(context.Context, devnet.Options) (scenario.BaseLedger, error) {
	return func(ctx context.Context, options devnet.Options) (scenario.BaseLedger, error) {
		n, err := evmnet.StartScenario(ctx, options, executables)
		if err != nil {
			return nil, err
		}
		c := &chain{Network: n, signer: types.LatestSigner(geth.NewGenesis(nil).Config), roles: map[common.Address]role{n.DeriveAddress(evmnet.RoleCompetitor, 0): roleCompetitor}}
		for index := range n.Nodes() {
			c.roles[n.DeriveAddress(evmnet.RoleBatchRelay, index)], c.roles[n.DeriveAddress(evmnet.RoleBundleRelay, index)] = roleBatchRelay, roleBundleRelay
		}
		c.wallets, c.competitor = newWallets(c), &competitor{chain: c, key: n.DeriveKey(evmnet.RoleCompetitor, 0)}
		return c, nil
	}
}

func (c *chain) ListLedgerURLs() []string { return []string{c.Derivers[0].URL} }

func (c *chain) StartNetwork(ctx context.Context) error { return c.StartNodes(ctx) }

func (c *chain) SaveManifest() (*devnet.Manifest, error) {
	manifest := c.BuildManifest()
	return manifest, c.WriteManifest(manifest)
}

func (c *chain) getHeight() uint64 { return c.Chain.Head().Number.Uint64() }

func (c *chain) isHeld() bool { return len(c.holds) > 0 && c.holds[len(c.holds)-1].IsActive }

func (c *chain) SetHold(_ context.Context, isHeld bool) error {
	if isHeld && !c.isHeld() {
		c.holds = append(c.holds, ledgerapi.Hold{Address: c.Genesis.Custody.Address, FirstHeight: c.getHeight() + 1, IsActive: true})
	} else if !isHeld && c.isHeld() {
		last := &c.holds[len(c.holds)-1]
		last.LastHeight, last.IsActive = c.getHeight(), false
	}
	return nil
}

func (c *chain) ExtendChain(ctx context.Context, depth uint64, mode ledgerapi.ForkMode) error {
	if depth > 0 {
		if err := c.replaceBlocks(ctx, depth, mode); err != nil {
			return fmt.Errorf("replace %d blocks: %w", depth, err)
		}
	}
	if err := c.produceBlock(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, derivationTimeout)
	defer cancel()
	err := pollDeriver(ctx, func() (bool, error) {
		info, err := c.Derivers[0].GetInfo(ctx)
		return info.Head.Hash == ledger.Hash(c.Chain.Head().Hash()), err
	})
	if err != nil {
		return fmt.Errorf("wait for the deriver of node 0: %w", err)
	}
	return errors.Join(c.wallets.pruneFinalized(ctx), c.competitor.fillMempool(ctx))
}

// pollDeriver is scenario.PollUntil for a deriver, which answers 503 while a busy geth is late.
func pollDeriver(ctx context.Context, check func() (bool, error)) error {
	return scenario.PollUntil(ctx, func() (bool, error) {
		isMet, err := check()
		if refusal, isRefused := errors.AsType[*ledgerhttp.StatusError](err); isRefused && refusal.StatusCode == http.StatusServiceUnavailable {
			return false, nil
		}
		return isMet, err
	})
}

// IsBatchPending asks every deriver, because a batch behind the next one is only in the relays of its collectors.
func (c *chain) IsBatchPending(ctx context.Context, batch *payout.Batch) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, derivationTimeout)
	defer cancel()
	for _, deriver := range c.Derivers {
		var status ledgerapi.TransactionStatus
		err := pollDeriver(ctx, func() (_ bool, err error) {
			status, err = deriver.GetTransactionStatus(ctx, batch.ID)
			return true, err
		})
		if err != nil || status.State == ledgerapi.StatePending {
			return err == nil, err
		}
	}
	return false, nil
}

// WaitForBatches waits for what a relay sends for one block: the batches with at most one block's transfers.
func (c *chain) WaitForBatches(ctx context.Context, batches []*payout.Batch) error {
	wait.Sleep(ctx, time.Duration(c.Deployment.IntervalMs)*time.Millisecond/bundleWaitsPerHeight)
	transferCount := 0
	for _, batch := range batches {
		transferCount += len(batch.Payouts)
		if transferCount > ledger.TransfersPerBlockMax {
			break
		}
		if err := scenario.PollUntil(ctx, func() (bool, error) { return c.isInMempool(ctx, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *chain) isInMempool(ctx context.Context, batch *payout.Batch) (bool, error) {
	for address, senderRole := range c.roles {
		if senderRole != roleBatchRelay {
			continue
		}
		var content map[string]map[string]*types.Transaction
		if err := c.Chain.Client.Client().CallContext(ctx, &content, "txpool_contentFrom", address); err != nil {
			return false, err
		}
		for _, pending := range content["pending"] {
			if encoded, _, err := contracts.DecodeBatchCall(pending.Data()); err == nil && slices.Equal(encoded, batch.Transaction.AppendTo(nil)) {
				return true, nil
			}
		}
	}
	return false, nil
}

// ReplayBatch asks the contract itself, which must refuse the sequence number.
func (c *chain) ReplayBatch(ctx context.Context, signed *ledger.SignedTransaction, authority *ledger.Authority) (bool, error) {
	call := ethereum.CallMsg{To: &c.Deployment.Custody, Gas: params.MaxTxGas, Data: contracts.EncodeBatchCall(signed, authority)}
	_, err := c.Chain.CallContract(ctx, call, nil)
	if _, hasReverted := ethclient.RevertErrorData(err); hasReverted {
		return false, nil
	}
	return err == nil, err
}
