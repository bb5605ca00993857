package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// account is what a Sender has last read of a sender. Its submit.Machine knows which later numbers are in use.
type account struct {
	sequences        [ledger.LaneCount]uint64
	authorityVersion uint64
	// checkedVersion is the last authorityVersion that has passed checkKeyInAuthority, or 0.
	checkedVersion uint64
	// key is nil until the first request.
	key *ledger.PrivateKey
	// isStale is set when a refusal shows that another process uses the key.
	isStale bool
	// isMissing is set if the last read found no such account on the ledger.
	isMissing bool
}

// isCurrent accepts nil.
func (a *account) isCurrent() bool { return a != nil && !a.isStale && !a.isMissing }

func (s *Sender) isAccountCurrent(address ledger.Address) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accounts[address].isCurrent()
}

// sequenceLister is a Ledger that reads many accounts with one request, as a *ledgerhttp.Client does.
// That matters because each request costs a round trip between the ledger's replicas.
type sequenceLister interface {
	ListSequences(ctx context.Context, addresses []ledger.Address) ([]ledgerapi.AccountSequences, error)
}

// SetAccount supplies an account's sequence numbers, which saves the read before its first request.
func (s *Sender) SetAccount(state ledger.Account) {
	state.Exists = true
	s.storeAccount(state)
}

// storeAccount never lowers a sequence number, because state may be older than the last one.
func (s *Sender) storeAccount(state ledger.Account) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.accounts[state.Address]
	if known == nil {
		known = new(account)
		s.accounts[state.Address] = known
	}
	known.authorityVersion, known.isStale, known.isMissing = state.AuthorityVersion, false, !state.Exists
	for index := range known.sequences {
		known.sequences[index] = max(known.sequences[index], state.Sequences[index], state.PendingSequences[index])
	}
}

// loadAccounts reads the accounts whose sequence numbers are unknown or stale.
func (s *Sender) loadAccounts(ctx context.Context, addresses []ledger.Address) error {
	s.mutex.Lock()
	missing := slices.DeleteFunc(slices.Clone(addresses), func(address ledger.Address) bool { return s.accounts[address].isCurrent() })
	s.mutex.Unlock()
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, ledger.Address.Compare)
	missing = slices.Compact(missing)
	if lister, canList := s.ledger.(sequenceLister); canList {
		batches := slices.Collect(slices.Chunk(missing, ledgerapi.SequenceAddressesMax))
		return transport.RequestEach(ctx, batches, func(ctx context.Context, batch []ledger.Address) error { return s.loadSequences(ctx, lister, batch) })
	}
	return transport.RequestEach(ctx, missing, func(requestCtx context.Context, address ledger.Address) error {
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
	for lane, sequence := range account.Sequences {
		account.PendingSequences[lane] = max(account.PendingSequences[lane], sequence)
	}
	account.Address, account.Sequences = address, laneSequences{}
	if account.PendingSequences, err = s.confirmSequences(ctx, address, account.PendingSequences); err != nil {
		return fmt.Errorf("confirm the sequence numbers of %s: %w", address, err)
	}
	s.storeAccount(account)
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
func (s *Sender) acceptsNodeAccount(address ledger.Address) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.accounts[address] == nil && !s.options.IsKeyShared
}

// startNoOpAfterRead is addNoOp with the authority version that the ledger has now. It needs the mutex.
func (s *Sender) startNoOpAfterRead(lane submit.Lane, sequence uint64) {
	if sender := s.accounts[lane.Account]; sender != nil {
		sender.isStale = true
	}
	s.workers.Go(func() {
		_, _, _ = s.accountReads.Do(lane.Account.String(), func() (any, error) { // After an error, the next refusal repeats the read.
			return nil, s.loadAccounts(s.lifetime, []ledger.Address{lane.Account})
		})
		s.update(func() {
			if !s.isClosed {
				s.addNoOp(lane, sequence)
			}
		})
	})
}

// startGapChecks answers submit.OutputReadAccount for those of lanes in which a no-op could help. It needs the mutex.
func (s *Sender) startGapChecks(lanes []submit.Lane) {
	isListed := map[submit.Lane]bool{}
	lanes = slices.DeleteFunc(lanes, func(lane submit.Lane) bool {
		sender, isRepeated := s.accounts[lane.Account], isListed[lane]
		isListed[lane] = true
		return isRepeated || sender == nil || sender.key == nil || (s.client == nil && !s.machine.MayHaveGap(lane))
	})
	if len(lanes) == 0 {
		return
	}
	s.workers.Go(func() {
		s.update(func() {}) // The caller's update leaves the node that stalled only when it ends, and that node may lie again.
		// After an error, the lanes stall again.
		_ = transport.RequestEach(s.lifetime, lanes, func(ctx context.Context, lane submit.Lane) error {
			state, err := s.ledger.GetAccount(ctx, lane.Account)
			if err == nil {
				state.PendingSequences, err = s.confirmSequences(ctx, lane.Account, state.PendingSequences)
			}
			if err == nil {
				s.update(func() {
					s.accounts[lane.Account].sequences[lane.Index] = state.PendingSequences[lane.Index] // A node may have overstated it.
					s.accounts[lane.Account].authorityVersion = state.AuthorityVersion
					s.machine.FillGaps(lane, state.PendingSequences[lane.Index])
				})
			}
			return err
		})
	})
}
