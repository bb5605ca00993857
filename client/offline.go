package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// A transaction for an offline key expires after OfflineValidity, or after the blocks of that time if ledger time stands still.
// Those are OfflineExpiryBlocks in the standard profile.
// Whoever has a signed file can submit it, so a forgotten one must not stay valid for ever.
const (
	OfflineValidity     = 24 * time.Hour
	OfflineExpiryBlocks = 28_800
)

// ErrAlreadySubmitted means that the ledger already has a signed transaction, which executes only once.
var ErrAlreadySubmitted = errors.New("the transaction was already submitted, and executes only once")

// SignatureRequiredError is what a Trader of NewOfflineTrader returns in place of sending a transaction.
type SignatureRequiredError struct{ File *TransactionFile }

func (e *SignatureRequiredError) Error() string {
	return fmt.Sprintf("transaction %s needs the signature of %s", e.File.ComputeID(), e.File.Transaction.Sender)
}

// NewOfflineTrader returns a Trader for a key that is on another machine. Its methods make their usual checks
// and then return a *SignatureRequiredError. Sign its file there, and pass it to SubmitFile.
func (c *Client) NewOfflineTrader(ctx context.Context, keyAddress ledger.Address, options TraderOptions) (*Trader, error) {
	trader, err := c.connectTrader(ctx, keyAddress, options)
	if err != nil {
		return nil, err
	}
	if err := trader.network.ChainID.RefuseIfEVM("a transaction file"); err != nil {
		trader.Close()
		return nil, err
	}
	return trader, nil
}

// connectTrader returns a Trader without a key.
func (c *Client) connectTrader(ctx context.Context, keyAddress ledger.Address, options TraderOptions) (*Trader, error) {
	if options.Confirmation > ConfirmSubmitted {
		return nil, fmt.Errorf("options.Confirmation is %d, expected ConfirmFinal, ConfirmIncluded or ConfirmSubmitted", options.Confirmation)
	}
	if options.RequireReceipts {
		options.Confirmation = ConfirmFinal
	}
	retrying := *c
	retrying.caller.RetryBudget = traderRetryBudget
	network, err := retrying.getSharedNetwork(ctx)
	if err != nil {
		return nil, err
	}
	if options.RequireReceipts && network.ChainID.IsEVM() && c.evmEndpoint == nil {
		return nil, fmt.Errorf("options.RequireReceipts: %w", ErrEVMEndpointRequired)
	}
	info := ledger.Info{ChainID: network.ChainID, BlockIntervalMs: network.BlockIntervalMs}
	sender, err := newSender(ctx, retrying.NewLedgerProxy(network), info, options.SenderOptions)
	if err != nil {
		return nil, err
	}
	nodes := *c
	nodes.caller.ObserveHead = sender.heads.Observe
	trader := &Trader{
		client: &nodes, sender: sender, keyAddress: keyAddress, network: network, options: options,
		observedHeight: c.heightMin, preflightsByMarket: map[string]preflight{},
	}
	trader.nextOrderID.Store(reservedOrderIDMin + rand.Uint64N(reservedOrderIDRange))
	return trader, nil
}

// readFreshAccount reads an account whose key another process holds.
func (t *Trader) readFreshAccount(ctx context.Context, address ledger.Address) (*api.LedgerAccount, error) {
	return t.getRetryingClient().readLedgerAccount(ctx, address, true)
}

// requestSignature returns the *SignatureRequiredError of request, or the error that prevents building it.
func (t *Trader) requestSignature(ctx context.Context, request Request) error {
	var account *api.LedgerAccount
	head, err := t.waitForHead(ctx, func() (_ uint64, err error) {
		if account, err = t.readFreshAccount(ctx, t.keyAddress); err != nil {
			return 0, err
		}
		if !account.Exists {
			return 0, t.newUnknownAccountError()
		}
		return account.Height, nil
	})
	if err != nil {
		return err
	}
	var profile ledger.Profile
	if t.sender.verifier != nil {
		profile = t.sender.verifier.Network().Profile
	}
	transaction := ledger.Transaction{
		Sender: t.keyAddress, Lane: request.Lane, Sequence: account.PendingSequences[request.Lane],
		AuthorityVersion: account.AuthorityVersion, Operations: t.sender.attachExchangeID(request.Operations),
		ExpiryHeight: head.Height + profile.CountBlocks(uint64(OfflineValidity.Milliseconds())),
	}
	if head.Version() >= ledger.Version2 {
		transaction.ExpiryTimeMs = t.sender.heads.GetTimeMs(time.Now()) + uint64(OfflineValidity.Milliseconds())
	}
	return &SignatureRequiredError{File: &TransactionFile{
		SignedTransaction: &ledger.SignedTransaction{ChainID: t.network.ChainID, Transaction: transaction},
		Catalog:           *t.Catalog(),
		CustodyAddress:    t.network.CustodyAddress,
		isVerified:        true,
	}}
}

// SubmitFile sends a transaction file that any key signed elsewhere, and waits for the outcome like the other methods.
// It returns ErrOtherExchange for a file that was built before a relaunch.
func (t *Trader) SubmitFile(ctx context.Context, file *TransactionFile) (*api.TransactionLookup, error) {
	if err := file.VerifyExchange(t.network.ChainID, t.network.CustodyAddress, t.Catalog()); err != nil {
		return nil, err
	}
	return t.submitSigned(ctx, file.SignedTransaction)
}

// Submit is SubmitFile for a bare transaction, which does not name its exchange. It therefore refuses a transfer
// to any multisig other than custody, which could be a deposit into the custody account before a relaunch.
func (t *Trader) Submit(ctx context.Context, signed *ledger.SignedTransaction) (*api.TransactionLookup, error) {
	for _, operation := range signed.Transaction.Operations {
		if operation.Transfer == nil || operation.Transfer.To == t.network.CustodyAddress {
			continue
		}
		recipient, err := t.getRetryingClient().GetLedgerAccount(ctx, operation.Transfer.To)
		if err != nil {
			return nil, err
		}
		if recipient.AuthorityVersion > 0 {
			return nil, fmt.Errorf("recipient %s may be a former custody account, since custody is %s; use SubmitFile",
				operation.Transfer.To, t.network.CustodyAddress)
		}
	}
	return t.submitSigned(ctx, signed)
}

func (t *Trader) submitSigned(ctx context.Context, signed *ledger.SignedTransaction) (*api.TransactionLookup, error) {
	if err := t.checkReceiptsAvailable(ctx, signed.Transaction.Operations); err != nil {
		return nil, err
	}
	isKnown, err := t.checkSubmittable(ctx, signed)
	if err == nil && concernsExchange(t.network, signed.Transaction.Operations) {
		err = t.checkExchange(ctx, signed.Transaction.Operations)
	}
	if err != nil && isKnown {
		return nil, t.sender.newUnconfirmedError(signed.ComputeID(), &signed.Transaction,
			fmt.Errorf("a node says that the ledger has it, but this call cannot deliver it: %s", err.Error()))
	} else if err != nil {
		return nil, err
	}
	call := t.newCall(sendOptions{ignoresUnknownOrder: true})
	if err := t.sender.sendSigned(ctx, call, signed); err != nil {
		return nil, err
	}
	defer t.endPreflightReuse()
	return t.waitForOutcome(ctx, call)
}

// checkSubmittable sets isKnown if only a node's word says that the ledger has signed. Delivering it again is safe, and decides that.
func (t *Trader) checkSubmittable(ctx context.Context, signed *ledger.SignedTransaction) (isKnown bool, _ error) {
	transaction := &signed.Transaction
	switch {
	case len(signed.Signatures) == 0:
		return false, fmt.Errorf("the transaction has no signature; sign it with the key of %s", transaction.Sender)
	case signed.ChainID != t.network.ChainID:
		return false, fmt.Errorf("the transaction is for chain %q, but the node serves chain %q", signed.ChainID, t.network.ChainID)
	case transaction.Lane >= ledger.LaneCount:
		return false, fmt.Errorf("lane is %d, expected less than %d", transaction.Lane, ledger.LaneCount)
	}
	// The account is read first, so that it cannot reflect a transaction whose status is still unknown.
	account, err := t.readFreshAccount(ctx, transaction.Sender)
	if err != nil {
		return false, err
	}
	known, err := t.getRetryingClient().GetLedgerTransaction(ctx, signed.ComputeID())
	if err != nil {
		return false, err
	}
	if known.Status == api.TransactionIncluded && t.confirmInclusion(ctx, transaction) {
		return false, fmt.Errorf("%w; its id is %s", ErrAlreadySubmitted, signed.ComputeID())
	} else if known.Status != api.TransactionUnknown {
		return true, nil
	}
	// Without the key nothing can fill the gap, so the transaction would wait in the mempool.
	if next := account.PendingSequences[transaction.Lane]; transaction.Sequence > next {
		return false, fmt.Errorf("the transaction has sequence number %d; submit the one with %d first", transaction.Sequence, next)
	}
	err = t.checkAdmissible(transaction, account)
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused {
		return false, t.sender.newUnconfirmedError(signed.ComputeID(), transaction,
			fmt.Errorf("this call did not send it, but an earlier copy can execute once this cause ends: %s", refusal.Error()))
	}
	return false, err
}

// confirmInclusion reports whether a node's statement that a block holds transaction suffices. For a payment, that needs its receipt.
func (t *Trader) confirmInclusion(ctx context.Context, transaction *ledger.Transaction) bool {
	if !t.sender.needsReceipt(transaction.Operations) {
		return true
	}
	result, err := t.sender.fetchReceipt(ctx, t.client.caller.GetSelected(), proof.NewQuery(t.network.ChainID, transaction), api.PartFinal, receiptWaitTime)
	return (err == nil && result.Transaction != nil) || (errors.Is(err, errNoReceipt) && t.client.acceptsNodeWord())
}

// checkAdmissible returns a refusal of the ledger that a later transfer can end. Once sent, a transaction can be revoked
// only with its key. A taken sequence number is left to the delivery, which waits until that is final.
func (t *Trader) checkAdmissible(transaction *ledger.Transaction, account *api.LedgerAccount) error {
	switch {
	case transaction.Sequence < account.PendingSequences[transaction.Lane]:
		return nil
	case !account.Exists:
		return &RefusedError{Code: ledger.SubmitUnknownAccount, Message: fmt.Sprintf("account %s does not exist", transaction.Sender)}
	}
	for _, asset := range t.Catalog().Assets {
		balance, err := protocol.ParseAmount(cmp.Or(account.Balances[asset.Symbol], "0"), asset.Decimals)
		if err != nil {
			return fmt.Errorf("node returned an invalid ledger balance of %s: %w", asset.Symbol, err)
		}
		for _, operation := range transaction.Operations {
			if transfer := operation.Transfer; transfer != nil && transfer.Coin == asset.Symbol {
				if transfer.Amount > balance {
					return &RefusedError{Code: ledger.SubmitInsufficientFunds, Message: "the transfers exceed the ledger balance of " + asset.Symbol}
				}
				balance -= transfer.Amount
			}
		}
	}
	return nil
}
