package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CheckKeyRotation returns the error with which RotateKey refuses the Trader's key or network.
func (t *Trader) CheckKeyRotation(ctx context.Context) error {
	if err := t.network.ChainID.RefuseIfEVM("key rotation"); err != nil {
		return fmt.Errorf("%w, where the wallet is the account; withdraw to a new wallet instead", err)
	}
	if t.isDelegated() {
		return ErrTradeOnlyKey
	}
	return t.checkRulesVersion(ctx, protocol.KeyRotationRulesVersion, "key rotation")
}

// RotateKey gives the account to successor, a result of keyfile.GenerateSuccessor. The same transaction revokes every trade-only
// key, ends the dead-man switch and cancels every order, because a thief may have set them. Afterwards only a Trader of successor
// can send, and a bot must set its switch again.
//
// Save successor first, and keep the replaced key until the outcome is final: until then either may be the only valid one.
func (t *Trader) RotateKey(ctx context.Context, successor *ledger.PrivateKey) (*api.TransactionLookup, error) {
	if err := t.CheckKeyRotation(ctx); err != nil {
		return nil, err
	}
	if successor.Address() != t.Address() || !successor.IsSuccessor() {
		return nil, errors.New("successor is not a result of keyfile.GenerateSuccessor for account " + t.Address().String())
	}
	authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: successor.PublicKey(), Weight: 1}}}
	// The switch comes first: behind the cancel it would cover no order, which can yield ErrUnusedAccount.
	request := NewDataRequest(t.key, protocol.ScheduleCancelAll{}, protocol.CancelAll{Market: protocol.AllMarkets})
	request.Lane, request.Operations = protocol.LaneKeyRotation, append(request.Operations, ledger.Operation{Authority: authority})
	defer t.endPreflightReuse()
	outcome, err := t.executeOnExchange(ctx, request, sendOptions{})
	if rejection, isRejected := errors.AsType[*RejectedError](err); isRejected && rejection.Provisional == nil {
		return outcome, nil // The cancel has found no order. The exchange cannot reject a rotation.
	}
	return outcome, err
}

// checkKeyInAuthority refuses a replaced key before it signs, once for each authority. After the ledger's own refusal the outcome
// would be unconfirmed, because that key cannot sign a no-op either.
func (s *Sender) checkKeyInAuthority(ctx context.Context, key *ledger.PrivateKey) error {
	address := key.Address()
	s.mutex.Lock()
	known := s.accounts[address]
	version := known.authorityVersion
	isChecked := version == known.checkedVersion
	s.mutex.Unlock()
	if isChecked {
		return nil
	}
	// If the read fails, the ledger decides.
	if keys, _ := s.client.ListAccountKeys(ctx, address); len(keys) > 0 && !slices.Contains(keys, key.PublicKey()) {
		return &RefusedError{Code: ledger.SubmitUnauthorized, Message: fmt.Sprintf("account %s has replaced this key by %s", address, keys[0])}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known.checkedVersion = version
	return nil
}

// ListAccountKeys returns the keys that have replaced the one from which address derives, or none. It asks the ledger, whose
// head may not be final.
func (c *Client) ListAccountKeys(ctx context.Context, address ledger.Address) ([]ledger.PublicKey, error) {
	account, err := c.readLedgerAccount(ctx, address, true)
	if err != nil {
		return nil, err
	}
	return account.Keys, nil
}
