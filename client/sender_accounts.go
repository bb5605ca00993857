package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// sequenceLister is a Ledger that reads many accounts with one request, as a *ledgerhttp.Client does.
// That matters because each request costs a round trip between the ledger's replicas.
type sequenceLister interface {
	ListSequences(ctx context.Context, addresses []ledger.Address) ([]ledgerapi.AccountSequences, error)
}

// loadAccounts reads the accounts whose sequence numbers are unknown or stale.
func (s *Sender) loadAccounts(ctx context.Context, addresses []ledger.Address) error {
	var missing []ledger.Address
	s.updateTracker(func(t *tracker) { missing = slices.DeleteFunc(slices.Clone(addresses), t.hasCurrentAccount) })
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, ledger.Address.Compare)
	missing = slices.Compact(missing)
	if lister, canList := s.ledger.(sequenceLister); canList {
		batches := slices.Collect(slices.Chunk(missing, ledgerapi.SequenceAddressesMax))
		err := requestEach(ctx, batches, func(ctx context.Context, batch []ledger.Address) error { return s.loadSequences(ctx, lister, batch) })
		if !errors.Is(err, ledger.ErrNotFound) { // A ledger of an earlier release has no such route.
			return err
		}
	}
	return requestEach(ctx, missing, func(requestCtx context.Context, address ledger.Address) error {
		if proxy, isProxy := s.ledger.(ledgerProxy); isProxy {
			proxy.isFresh = !s.acceptsNodeAccount(address)
			return s.loadAccount(ctx, proxy, address) // A Client has its own timeouts and retry budget.
		}
		return s.loadAccount(requestCtx, s.ledger, address)
	})
}

func (s *Sender) loadAccount(ctx context.Context, base Ledger, address ledger.Address) error {
	account, err := base.GetAccount(ctx, address)
	if proxy, isProxy := base.(ledgerProxy); isProxy && err == nil && !account.Exists && !proxy.isFresh {
		proxy.isFresh = true // The node may lack the block that created the account.
		account, err = proxy.GetAccount(ctx, address)
	}
	if err != nil {
		return fmt.Errorf("read ledger account %s: %w", address, err)
	}
	account.Address = address
	s.updateTracker(func(t *tracker) {
		t.setAccount(account)
		t.accounts[address].isMissing = !account.Exists
	})
	return nil
}

func (s *Sender) loadSequences(ctx context.Context, lister sequenceLister, addresses []ledger.Address) error {
	accounts, err := lister.ListSequences(ctx, addresses)
	if err != nil {
		return fmt.Errorf("read the sequence numbers of %d ledger accounts: %w", len(addresses), err)
	}
	for index, account := range accounts {
		s.SetAccount(ledger.Account{
			Address: addresses[index], PendingSequences: account.PendingSequences, AuthorityVersion: account.AuthorityVersion,
		})
	}
	return nil
}

// acceptsNodeAccount reports whether the sequence numbers of address are unknown, and a node's own view of them suffices.
func (s *Sender) acceptsNodeAccount(address ledger.Address) (isAccepted bool) {
	s.updateTracker(func(t *tracker) { isAccepted = t.accounts[address] == nil && !s.options.IsKeyShared })
	return isAccepted
}
