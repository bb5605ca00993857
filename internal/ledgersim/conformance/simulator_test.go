package conformance_test

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/conformance"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// directClient calls the state machine without a server. Its stream does not wait, so the handler must
// produce any block that it expects.
type directClient struct {
	simulator *ledgersim.Ledger
	genesis   *ledgersim.Genesis
}

func (c directClient) GetInfo(context.Context) (ledger.Info, error) {
	return ledger.Info{ChainID: c.genesis.ChainID, ProducerKey: c.genesis.ProducerKey, Coins: c.genesis.Coins, Head: c.simulator.Head()}, nil
}

func (c directClient) GetAccount(_ context.Context, address ledger.Address) (ledger.Account, error) {
	return c.simulator.GetAccount(address), nil
}

func (c directClient) GetAccountAt(_ context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	for block, found := c.simulator.GetBlock(height); found; block, found = c.simulator.GetBlock(block.Height - 1) {
		for _, account := range block.AuthorityAccounts {
			if account.Address == address {
				return account, nil
			}
		}
	}
	return ledger.Account{}, ledger.ErrNotFound
}

func (c directClient) GetBlock(_ context.Context, height uint64) ([]byte, error) {
	if block, found := c.simulator.GetBlock(height); found {
		return block.Encoded, nil
	}
	return nil, ledger.ErrNotFound
}

func (c directClient) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	isSent := map[ledger.Hash]bool{}
	for height := fromHeight; ctx.Err() == nil; height++ {
		block, found := c.simulator.GetBlock(height)
		if !found {
			return ledger.ErrNotFound
		}
		if !isSent[block.Hash] {
			isSent[block.Hash] = true
			if err := handle(ledger.BlockUpdate{HeadHeight: c.simulator.Head().Height, Encoded: block.Encoded}); err != nil {
				return err
			}
			height = fromHeight - 1
		}
	}
	return ctx.Err()
}

func (c directClient) SubmitTransactions(_ context.Context, signed ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	return c.simulator.Submit(signed...), nil
}

func TestStateMachine(t *testing.T) {
	conformance.Run(t, func(_ *testing.T, genesis *ledgersim.Genesis) conformance.Subject {
		simulator := require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{}))
		return conformance.Subject{
			Client: directClient{simulator, genesis},
			ProduceBlock: func() error {
				simulator.ProduceBlock(0)
				return nil
			},
			Fork: func(depth int) error {
				_, _, err := simulator.Fork(depth, ledgerapi.ForkDrop, 0)
				return err
			},
		}
	})
}

func TestServer(t *testing.T) {
	conformance.Run(t, func(t *testing.T, genesis *ledgersim.Genesis) conformance.Subject {
		server := ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()})
		return conformance.NewHTTPSubject(t, server.Client, server.Client)
	})
}

func TestFollowerOfThreeReplicas(t *testing.T) {
	conformance.Run(t, func(t *testing.T, genesis *ledgersim.Genesis) conformance.Subject {
		directory := t.TempDir()
		require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}))
		replicas := ledgertest.NewReplicaSet(t, directory, 3, service.Config{EnableAdmin: true})
		replicas.Start(0, 1, 2)
		follower := replicas.Servers[(replicas.WaitForLeader(0, 1, 2)+1)%3]
		return conformance.NewHTTPSubject(t, follower.Client, follower.Client)
	})
}
