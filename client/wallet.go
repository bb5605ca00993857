package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/evmwallet"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

// CodeReverted is the RefusedError.Code of an EVM transaction that has had no effect besides its fee.
const CodeReverted ledger.SubmitCode = "reverted"

var (
	// ErrEVMEndpointRequired means that a call on an EVM chain needs WithEVMEndpoint. Nothing was sent.
	ErrEVMEndpointRequired = errors.New("an endpoint of the EVM chain is required, so nothing was sent or verified")
	// ErrWalletRequired means that an Ed25519 key was used as an account on an EVM chain, where it can only be a trade-only key.
	ErrWalletRequired = errors.New("only an EVM wallet can own an account on an EVM chain")
	// ErrWalletAddressRequired means that a payment or a listing vote on an EVM chain names another account as a ledger.Address,
	// which may be that of an Ed25519 key. Nothing was sent.
	ErrWalletAddressRequired = errors.New("on an EVM chain, only Trader.Withdraw, Trader.Transfer and Trader.VoteListing name another account, " +
		"and recipient or issuer must be a ledger.WalletAddress, such as the result of ledger.ParseWalletAddress")
	// ErrPaymentRefused means that the exchange has debited a payout, and that the token has refused its transfer. The outcome is
	// returned too. Do not repeat the request: the recipient gets the amount through Trader.ClaimPayment.
	ErrPaymentRefused = errors.New("the token refused the payment, which is now claimable")
)

// WithEVMEndpoint returns a view of c that sends a wallet's transactions to endpoint, and checks every receipt there. The client
// believes endpoint, so it must not be one that a node has suggested.
func (c *Client) WithEVMEndpoint(endpoint *evmrpc.Client) *Client {
	view := *c
	view.evmEndpoint = endpoint
	return &view
}

// checkKeyType keeps every account under a key that can spend a default withdrawal and a refund on the network's ledger.
func checkKeyType(chainID ledger.ChainID, key *ledger.PrivateKey, account ledger.Address) error {
	switch isWallet := key.PublicKey().IsEVM(); {
	case isWallet && !chainID.IsEVM():
		return fmt.Errorf("the key is that of an EVM wallet, but chain %q is no EVM chain", chainID)
	case !isWallet && chainID.IsEVM() && (account.IsZero() || account == key.Address()):
		return fmt.Errorf("%w, and key %s names no account", ErrWalletRequired, key.Address())
	default:
		return nil
	}
}

// getWallet returns the EVM side of a Trader whose key is a wallet's.
func (t *Trader) getWallet() (*evmwallet.Wallet, error) {
	switch {
	case !t.network.ChainID.IsEVM():
		return nil, fmt.Errorf("chain %q is no EVM chain", t.network.ChainID)
	case t.wallet == nil:
		return nil, ErrTradeOnlyKey
	case t.wallet.Endpoint == nil:
		return nil, ErrEVMEndpointRequired
	default: // The network id fixes the contract and the tokens.
		return t.wallet, t.client.checkNetworkIDKnown(t.network)
	}
}

// needsEVMTransaction reports whether a wallet sends operation to the chain itself, where no node can withhold it. It signs any
// other like an Ed25519 key, and pays no gas for it.
func needsEVMTransaction(operation ledger.Operation) bool {
	switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded.(type) {
	case protocol.Withdraw, protocol.TransferToken, protocol.GrantTradeKey, protocol.RevokeTradeKey:
		return true
	default:
		return operation.Kind() != ledger.KindData
	}
}

// checkEVMRecipient requires that the other account which operation pays is named as an EVM address: by named, or in a deposit's
// memo, which takes only the 0x form.
func (t *Trader) checkEVMRecipient(ctx context.Context, operation ledger.Operation, named ledger.Recipient) error {
	recipient, isInMemo, err := t.findRecipient(operation)
	if err != nil || recipient.IsZero() || recipient == t.Address() {
		return err
	}
	if wallet, _ := named.(ledger.WalletAddress); !isInMemo && wallet.GetAddress() != recipient {
		return ErrWalletAddressRequired
	}
	if slices.ContainsFunc(t.wallet.Network.EVM.Coins, func(coin ledger.EVMCoin) bool { return coin.Token == recipient }) {
		return fmt.Errorf("recipient %s is the contract of a coin", recipient.FormatEVM())
	}
	// No type protects a caller that has written the key's bytes in the 0x form.
	controls, err := t.getRetryingClient().GetControls(ctx, t.Address())
	if err == nil && slices.ContainsFunc(controls.TradeKeys, func(grant api.TradeKey) bool { return grant.Key == recipient }) {
		return fmt.Errorf("the recipient is the trade-only key %s, which cannot spend a payment on an EVM chain", recipient)
	}
	return err
}

// findRecipient returns the other account that operation names to receive funds, or the zero address.
func (t *Trader) findRecipient(operation ledger.Operation) (recipient ledger.Address, isInMemo bool, err error) {
	transfer := operation.Transfer
	if transfer == nil {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		return protocol.GetPayee(decoded), false, nil
	}
	coin, isListed := t.network.Catalog.FindCoin(transfer.Coin)
	if !isListed || transfer.To != t.network.CustodyAddress {
		return transfer.To, false, nil
	}
	memo, err := t.parseDepositMemo(coin, transfer.Memo)
	return cmp.Or(protocol.GetPayee(memo.Operation), memo.Beneficiary), true, err
}

// markWalletRecipient returns operations, in which each payment to named has protocol.Conditions.NamesWallet if the rules require it.
func (t *Trader) markWalletRecipient(ctx context.Context, operations []ledger.Operation, named ledger.Recipient) ([]ledger.Operation, error) {
	if wallet, isWallet := named.(ledger.WalletAddress); !isWallet || wallet.GetAddress() == t.Address() {
		return operations, nil
	}
	if !t.sender.acceptsConditions() { // A Trader that sends only EVM transactions has no stream that reports an activation.
		network, err := t.getRetryingClient().GetNetwork(ctx)
		if err != nil {
			return nil, err
		}
		t.sender.rulesVersion.Observe(getRulesVersion(network), network.Stale)
	}
	return protocol.Conditions{NamesWallet: t.sender.acceptsConditions()}.Attach(operations), nil
}

// checkRequestRecipients keeps a Sender on an EVM chain from paying another account, unless request.recipient names it as a wallet.
func checkRequestRecipients(request Request) error {
	wallet, _ := request.recipient.(ledger.WalletAddress)
	for _, operation := range request.Operations {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		if payee := protocol.GetPayee(decoded); !payee.IsZero() && payee != request.Key.Address() && payee != wallet.GetAddress() {
			return ErrWalletAddressRequired
		}
	}
	return nil
}

// parseDepositMemo takes the addresses of memo in the form of the network's ledger.
func (t *Trader) parseDepositMemo(coin protocol.AssetID, memo string) (_ protocol.DepositMemo, err error) {
	if t.network.ChainID.IsEVM() {
		if memo, err = ledger.ConvertEVMMemo(memo); err != nil {
			return protocol.DepositMemo{}, err
		}
	}
	return protocol.ParseDepositMemo(t.Catalog(), coin, memo)
}

// executeWithWallet sends operations, of which one needsEVMTransaction.
func (t *Trader) executeWithWallet(ctx context.Context, operations []ledger.Operation, options sendOptions) (*api.TransactionLookup, error) {
	wallet, err := t.getWallet()
	if err != nil {
		return nil, err
	}
	if len(operations) != 1 {
		return nil, fmt.Errorf("the request has %d operations, but a wallet sends a payment, a grant, a revocation or a substitute key alone", len(operations))
	}
	if err := t.checkEVMRecipient(ctx, operations[0], options.recipient); err != nil {
		return nil, err
	}
	var call *entry
	sent, err := sendWalletOperation(ctx, wallet, operations[0], func(hash ledger.Hash) {
		call = t.sender.startWalletCall(options.registration, operations[0], hash)
	})
	if err != nil {
		return nil, err
	}
	outcome, err := t.waitForWalletOutcome(ctx, sent, true)
	t.sender.endWalletCall(call, outcome, err)
	return outcome, err
}

// sendWalletOperation calls reportSent once operation has its nonce. After an error, at most an approval was sent.
func sendWalletOperation(ctx context.Context, wallet *evmwallet.Wallet, operation ledger.Operation, reportSent func(hash ledger.Hash)) (*evmwallet.Sent, error) {
	usesAllowance := operation.Transfer != nil && operation.Transfer.Memo != ""
	if usesAllowance {
		if wallet.AllowanceLock.Acquire(ctx, 1) != nil {
			return nil, nodepool.GetContextError(ctx)
		}
		defer wallet.AllowanceLock.Release(1)
	}
	calls, err := wallet.BuildCalls(ctx, wallet.Key.Address(), operation)
	if err != nil {
		return nil, err
	}
	for _, approval := range calls[:len(calls)-1] {
		sent, err := wallet.Send(ctx, approval)
		if err == nil { // The next call's gas estimate needs the approval in a block.
			err = waitForReceipt(ctx, wallet, sent)
		}
		if err != nil {
			return nil, fmt.Errorf("approve the deposit, which was not sent: %w", err)
		}
	}
	sent, err := wallet.Send(ctx, calls[len(calls)-1])
	if err != nil {
		return nil, err
	}
	if reportSent(ledger.Hash(sent.Hash)); usesAllowance {
		_ = waitForReceipt(ctx, wallet, sent) // The wait for its outcome meets the same error.
	}
	return sent, nil
}

func waitForReceipt(ctx context.Context, wallet *evmwallet.Wallet, sent *evmwallet.Sent) error {
	_, _, err := wallet.WaitUntilFinalized(ctx, sent, func(status evmwallet.Status) bool { return status.Receipt == nil })
	return err
}

// GetClaimable returns the base units of coin that the token has refused to pay to recipient, by the Trader's EVM endpoint.
func (t *Trader) GetClaimable(ctx context.Context, coin string, recipient ledger.Address) (uint64, error) {
	wallet, err := t.getWallet()
	if err != nil {
		return 0, err
	}
	asset, err := t.network.Catalog.FindAsset(coin)
	if err != nil {
		return 0, err
	}
	if err := wallet.Endpoint.CheckChain(ctx, t.network.ChainID); err != nil {
		return 0, err
	}
	return wallet.GetClaimable(ctx, t.network.Catalog.Assets[asset].Symbol, recipient)
}

// ClaimPayment has the custody contract repeat every payment of coin to recipient that the token has refused. The zero address
// stands for the Trader's own. Anyone may claim, and only recipient is paid.
func (t *Trader) ClaimPayment(ctx context.Context, coin string, recipient ledger.Address) (*api.TransactionLookup, error) {
	if recipient.IsZero() {
		recipient = t.Address()
	}
	switch amount, err := t.GetClaimable(ctx, coin, recipient); {
	case err != nil:
		return nil, err
	case amount == 0:
		return nil, fmt.Errorf("%s has no claimable payment of %s", recipient.FormatEVM(), coin)
	}
	asset, _ := t.network.Catalog.FindAsset(coin) // GetClaimable has found it.
	call, err := t.wallet.BuildClaim(t.network.Catalog.Assets[asset].Symbol, recipient)
	if err != nil {
		return nil, err
	}
	sent, err := t.wallet.Send(ctx, call)
	if err != nil {
		return nil, err
	}
	return t.waitForWalletOutcome(ctx, sent, true)
}
