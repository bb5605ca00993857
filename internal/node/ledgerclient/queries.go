package ledgerclient

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// GetDetails is ledgerapi.Client.GetDetails on the first endpoint that answers.
func (c *Client) GetDetails(ctx context.Context) (ledgerapi.Details, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledgerapi.Details, error) {
		return endpoint.GetDetails(ctx)
	})
}

// GetAccount is ledgerapi.Client.GetAccount on the first endpoint that answers.
func (c *Client) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.Account, error) {
		return endpoint.GetAccount(ctx, address)
	})
}

// GetCommittedAccount is ledgerapi.Client.GetCommittedAccount on the first endpoint that answers.
func (c *Client) GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.Account, error) {
		return endpoint.GetCommittedAccount(ctx, address)
	})
}

// GetAccountHedged is GetAccount for settlement: it adds an endpoint after each silenceTimeout. Every endpoint asks
// the leader, so hedging the reads of clients would multiply the load of a leader that is already slow.
func (c *Client) GetAccountHedged(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return c.getAccountInTurn(ctx, int(c.activeIndex.Load()), address)
}

// SampleAccount is GetAccountHedged starting at a random endpoint, so that a retry gets past one that lies.
func (c *Client) SampleAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return c.getAccountInTurn(ctx, rand.IntN(len(c.endpoints)), address)
}

func (c *Client) getAccountInTurn(ctx context.Context, firstIndex int, address ledger.Address) (ledger.Account, error) {
	return callInTurn(ctx, c, firstIndex, silenceTimeout, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.Account, error) {
		return endpoint.GetAccount(ctx, address)
	})
}

// GetTransactionStatus is ledgerapi.Client.GetTransactionStatus on the first endpoint that answers.
func (c *Client) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledgerapi.TransactionStatus, error) {
		return endpoint.GetTransactionStatus(ctx, id)
	})
}

// GetAccountTable is ledgerapi.Client.GetAccountTable on the active endpoint. The download may exceed callTimeout.
func (c *Client) GetAccountTable(ctx context.Context) (*ledgerapi.AccountTable, error) {
	index := int(c.activeIndex.Load())
	if _, isWrong := c.wrongIndexes.Load(index); isWrong {
		return nil, ErrWrongLedger
	}
	return c.endpoints[index].GetAccountTable(ctx)
}

// submissionHedgeDelay exceeds a loaded round trip to the leader, so that a batch is rarely sent twice. Twice the last submission's
// duration is added, because each copy costs a slow ledger another verification. submissionHedgeDelayMax leaves a copy time to be
// answered within callTimeout.
const submissionHedgeDelay, submissionHedgeDelayMax = 1500 * time.Millisecond, 3 * time.Second

// SubmitTransactions is ledgerapi.Client.SubmitTransactions on the first endpoint that answers.
func (c *Client) SubmitTransactions(ctx context.Context, signed ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	submit := func(ctx context.Context, endpoint ledgerapi.Client) ([]ledger.SubmitResult, error) {
		startTime := time.Now()
		results, err := endpoint.SubmitTransactions(ctx, signed...)
		if err == nil {
			c.submissionDuration.Store(int64(time.Since(startTime)))
		}
		return results, err
	}
	hedgeDelay := min(submissionHedgeDelay+2*time.Duration(c.submissionDuration.Load()), submissionHedgeDelayMax)
	// Only the second endpoint waits longer, so that the third and the fourth are still called within callTimeout.
	hedgeDelays := []time.Duration{hedgeDelay, submissionHedgeDelayMax - hedgeDelay, submissionHedgeDelay}
	return callWithHedgeDelays(ctx, c, int(c.activeIndex.Load()), hedgeDelays, submit)
}

// RequestFunds is ledgerapi.Client.RequestFunds on the first endpoint that answers.
func (c *Client) RequestFunds(ctx context.Context, address ledger.Address) (ledger.SubmitResult, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.SubmitResult, error) {
		return endpoint.RequestFunds(ctx, address)
	})
}

// GetAccountAt is ledger.Client.GetAccountAt on the first endpoint that answers.
func (c *Client) GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledger.Account, error) {
		return endpoint.GetAccountAt(ctx, address, height)
	})
}

// GetHeads is ledgerapi.Client.GetHeads on the first endpoint that answers.
func (c *Client) GetHeads(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) (ledgerapi.SignedHeads, error) {
		return endpoint.GetHeads(ctx, height)
	})
}

// GetBlock is ledger.Client.GetBlock on the first endpoint that answers.
func (c *Client) GetBlock(ctx context.Context, height uint64) ([]byte, error) {
	return CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) ([]byte, error) {
		return endpoint.GetBlock(ctx, height)
	})
}
