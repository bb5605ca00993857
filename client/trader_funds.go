package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Funds is an amount of an asset as decimal text and a symbol, such as {"12.5", "COIN"}.
type Funds struct {
	Amount string
	Asset  string
}

// InsufficientFundsError means that a balance does not cover a request, which was not sent.
type InsufficientFundsError struct {
	Asset               protocol.Asset
	Required, Available uint64
	// IsOnLedger tells the balance on the base ledger from the available balance on the exchange.
	IsOnLedger bool
}

func (e *InsufficientFundsError) Error() string {
	location := "available on the exchange"
	if e.IsOnLedger {
		location = "on the ledger"
	}
	return fmt.Sprintf("the request needs at least %s %s, but the account has %s %[2]s %[4]s",
		protocol.FormatAmount(e.Required, e.Asset.Decimals), e.Asset.Symbol,
		protocol.FormatAmount(e.Available, e.Asset.Decimals), location)
}

var orderMemoPattern = regexp.MustCompile(`(?i)^\s*(buy|sell)\s`)

// Deposit moves coins from the ledger to the exchange. memo is empty or a deposit memo, such as
// "buy 100 KAL @ 0.25". While payouts stall or the price is stale, it returns ErrSettlementStalled.
func (t *Trader) Deposit(ctx context.Context, funds Funds, memo string) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerCall(ctx, func() []protocol.Operation {
		operation := t.sender.decodeMemo(funds.Asset, memo)
		if operation == nil && orderMemoPattern.MatchString(memo) { // Its market may be unknown yet. See findKnownMarket.
			operation = protocol.PlaceOrder{Market: protocol.AllMarkets}
		}
		return []protocol.Operation{operation}
	})
	defer registration.finish(&err)
	coin, amount, err := t.parseCoins(ctx, funds)
	if err != nil {
		return nil, err
	}
	_, err = t.parseDepositMemo(coin, memo)
	if err != nil && orderMemoPattern.MatchString(memo) { // Its market may have been listed since.
		if err := t.sender.refreshCatalog(ctx, t.getRetryingClient()); err != nil {
			return nil, fmt.Errorf("look up the market of memo %.80q: %w", memo, err)
		}
		_, err = t.parseDepositMemo(coin, memo)
	}
	if err != nil {
		return nil, err
	}
	return t.transferCoins(ctx, coin, ledger.Transfer{To: t.network.CustodyAddress, Amount: amount, Memo: memo}, sendOptions{registration: registration})
}

// Withdraw pays coins from the exchange to recipient on the ledger, and waits for the payment. nil and
// the zero ledger.Address stand for the Trader's own. memo is optional text for the recipient.
//
// On an EVM chain any other recipient is a ledger.WalletAddress, or else the error is ErrWalletAddressRequired.
func (t *Trader) Withdraw(
	ctx context.Context, funds Funds, recipient ledger.Recipient, memo string,
) (*api.TransactionLookup, error) {
	coin, amount, err := t.parseCoins(ctx, funds)
	if err != nil {
		return nil, err
	}
	address, err := t.resolveRecipient(recipient)
	if err != nil {
		return nil, err
	}
	switch amountMin := t.Catalog().Assets[coin].WithdrawalMin; {
	case amount < amountMin:
		return nil, fmt.Errorf("%s is below the minimum withdrawal of %s",
			t.formatFunds(coin, amount), t.formatFunds(coin, amountMin))
	case address == t.network.CustodyAddress:
		return nil, errors.New("the recipient is the custody address, which cannot receive a withdrawal")
	case len(memo) > protocol.WithdrawalMemoBytesMax:
		return nil, fmt.Errorf("memo has %d bytes, the maximum is %d", len(memo), protocol.WithdrawalMemoBytesMax)
	}
	if err := t.CheckAvailable(ctx, coin, amount); err != nil {
		return nil, err
	}
	defer t.endPreflightReuse()
	withdrawal := protocol.Withdraw{Asset: coin, Amount: amount, To: cmp.Or(address, t.Address()), Memo: memo}
	return t.executeOperations(ctx, sendOptions{recipient: recipient}, withdrawal)
}

// Transfer pays another account: tokens from the balance on the exchange, and coins from the
// balance on the ledger. On an EVM chain recipient is a ledger.WalletAddress, as for Withdraw.
func (t *Trader) Transfer(ctx context.Context, funds Funds, recipient ledger.Recipient) (_ *api.TransactionLookup, err error) {
	asset, amount, err := t.parseFunds(ctx, funds)
	if err != nil {
		return nil, err
	}
	address, err := t.resolveRecipient(recipient)
	switch {
	case err != nil:
		return nil, err
	case address.IsZero() || address == t.Address():
		return nil, fmt.Errorf("recipient %s is the zero address or the sender", address)
	case address == t.network.CustodyAddress:
		return nil, errors.New("the recipient is the custody address, which accepts only deposits")
	case t.Catalog().IsCoin(asset):
		ctx, registration := t.sender.registerOperation(ctx, nil)
		defer registration.finish(&err)
		return t.transferCoins(ctx, asset, ledger.Transfer{To: address, Amount: amount}, sendOptions{recipient: recipient, registration: registration})
	}
	if err := t.CheckAvailable(ctx, asset, amount); err != nil {
		return nil, err
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{recipient: recipient}, protocol.TransferToken{Asset: asset, Amount: amount, To: address})
}

// VoteListing sends an operator's vote, with issuer as vote.Token.Issuer. issuer is nil unless the token is new. On an EVM chain
// it is a ledger.WalletAddress, as for Withdraw.
func (t *Trader) VoteListing(ctx context.Context, vote protocol.ListingVote, issuer ledger.Recipient) (_ *api.TransactionLookup, err error) {
	if vote.Token.Issuer, err = t.resolveRecipient(issuer); err != nil {
		return nil, err
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{recipient: issuer}, vote)
}

// resolveRecipient returns the zero address for nil. A wallet could not spend a payment on the simulated ledger.
func (t *Trader) resolveRecipient(recipient ledger.Recipient) (ledger.Address, error) {
	if recipient == nil {
		return ledger.Address{}, nil
	}
	if wallet, isWallet := recipient.(ledger.WalletAddress); isWallet && !t.network.ChainID.IsEVM() {
		return ledger.Address{}, fmt.Errorf("recipient %s is an EVM wallet, but chain %q is no EVM chain", wallet, t.network.ChainID)
	} else if isWallet && wallet.GetAddress().IsZero() { // It is the result of a failed ledger.ParseWalletAddress.
		return ledger.Address{}, errors.New("the recipient is the zero address, which no key controls")
	}
	return recipient.GetAddress(), nil
}

func (t *Trader) transferCoins(
	ctx context.Context, coin protocol.AssetID, transfer ledger.Transfer, options sendOptions,
) (*api.TransactionLookup, error) {
	if err := t.checkReceiptsAvailable(ctx, []ledger.Operation{{Transfer: &transfer}}); err != nil {
		return nil, err
	}
	isDeposit := transfer.To == t.network.CustodyAddress
	current, err := t.readPreflight(ctx, preflightRequest{needsLedgerAccount: true, needsCurrent: isDeposit})
	if err != nil {
		return nil, err
	}
	asset := t.Catalog().Assets[coin]
	balance, err := protocol.ParseAmount(current.LedgerAccount.Balances[asset.Symbol], asset.Decimals)
	switch {
	case err != nil:
		err = fmt.Errorf("node returned an invalid ledger balance of %s: %w", asset.Symbol, err)
	case balance < transfer.Amount:
		err = &InsufficientFundsError{Asset: asset, Required: transfer.Amount, Available: balance, IsOnLedger: true}
	case isDeposit:
		err = t.checkStatus(current.getStatus(), true)
	}
	if err != nil {
		return nil, err
	}
	transfer.Coin = asset.Symbol
	return t.sendAndWait(ctx, NewTransferRequest(t.key, transfer), options)
}

// CheckAvailable returns an *InsufficientFundsError unless the available balance on the exchange is at
// least required base units.
func (t *Trader) CheckAvailable(ctx context.Context, assetID protocol.AssetID, required uint64) error {
	current, err := t.readPreflight(ctx, preflightRequest{needsLedgerAccount: t.sender.isAccountCurrent(t.keyAddress)})
	if err != nil {
		return err
	}
	return current.checkAvailable(t.Catalog().Assets[assetID], required)
}

// parseFunds begins every request that moves funds, which a trade-only key cannot send.
func (t *Trader) parseFunds(ctx context.Context, funds Funds) (protocol.AssetID, uint64, error) {
	if t.isDelegated() {
		return 0, 0, ErrTradeOnlyKey
	}
	asset, err := t.FindAsset(ctx, funds.Asset)
	if err != nil {
		return 0, 0, err
	}
	amount, err := t.Catalog().ParseAmount(asset, funds.Amount)
	if err == nil && amount == 0 {
		err = errors.New("amount is 0, expected a positive number")
	}
	return asset, amount, err
}

func (t *Trader) parseCoins(ctx context.Context, funds Funds) (protocol.AssetID, uint64, error) {
	asset, amount, err := t.parseFunds(ctx, funds)
	if err == nil && !t.Catalog().IsCoin(asset) {
		err = fmt.Errorf("%s is a token, which exists only on the exchange; only coins can be deposited or withdrawn",
			t.Catalog().Assets[asset].Symbol)
	}
	return asset, amount, err
}

func (t *Trader) formatFunds(asset protocol.AssetID, amount uint64) string {
	return t.Catalog().FormatAmount(asset, amount) + " " + t.Catalog().Assets[asset].Symbol
}
