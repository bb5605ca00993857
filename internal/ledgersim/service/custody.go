package service

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// defaultSuccessionDelayMs is how long custody must send nothing after a successor's handover to lose its role. An exchange that
// runs sends a checkpoint every 30 s by default.
const defaultSuccessionDelayMs = 24 * 60 * 60 * 1000

// custodyCandidate is a priority account with an explicit authority.
type custodyCandidate struct {
	ledger.Account
	// handoverHeight is the block that gave it the first one.
	handoverHeight uint64
}

// loadCustody returns loadCustodyAt for the stored head.
func (r *replica) loadCustody() (*ledger.Account, error) {
	return r.loadCustodyAt(r.feed.GetTip().GetHead().Height)
}

// loadCustodyAt returns the custody of loadSuccessionAt.
func (r *replica) loadCustodyAt(height uint64) (*ledger.Account, error) {
	custody, _, err := r.loadSuccessionAt(height)
	return custody, err
}

// loadSuccessionAt returns the one account that has the custody role after the block at height: its seats confirm a resume, approve a
// handover, bound the time and own the shards. It is nil while no candidate has an explicit authority. claimants were handed to
// operators, but have never had the role. Each is a successor after a theft, or belongs to the holder of a spare key.
//
// Unless Config.Witness names the account, the priority accounts are considered in the order of their first explicit authorities,
// which no transaction can change. Each takes the role only if replacesCustody allows it, so a former custody cannot return.
func (r *replica) loadSuccessionAt(height uint64) (_ *ledger.Account, claimants []custodyCandidate, _ error) {
	var candidates []custodyCandidate
	addresses := r.listCustodyCandidates()
	for _, address := range addresses {
		account, err := r.directory.Chain.LoadAccountAt(address, height)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if len(addresses) == 1 { // Pruning keeps the history of priority accounts only, and a witness may be none.
			return &account, nil, nil
		}
		handoverHeight, err := r.directory.Chain.LoadFirstAuthorityHeight(address)
		if err != nil {
			return nil, nil, err
		}
		candidates = append(candidates, custodyCandidate{account, handoverHeight})
	}
	if len(candidates) == 0 {
		return nil, nil, nil
	}
	slices.SortStableFunc(candidates, func(a, b custodyCandidate) int { return cmp.Compare(a.handoverHeight, b.handoverHeight) })
	custody := candidates[0]
	for _, candidate := range candidates[1:] {
		handedOver, err := r.directory.Chain.LoadAccountAt(candidate.Address, candidate.handoverHeight)
		if err != nil {
			return nil, nil, err
		}
		if !ledgersim.HasOperators(handedOver.Authority) {
			continue
		}
		if isReplaced, err := r.replacesCustody(candidate, custody.Address); err != nil {
			return nil, nil, err
		} else if isReplaced {
			custody = candidate
		} else {
			claimants = append(claimants, candidate)
		}
	}
	return &custody.Account, claimants, nil
}

// replacesCustody reports whether candidate has taken the role from predecessor, which got its first authority no later.
// The holder of a spare key controls the candidate, so every condition that ends an exchange's role is on the predecessor's account.
func (r *replica) replacesCustody(candidate custodyCandidate, predecessor ledger.Address) (bool, error) {
	chain := r.directory.Chain
	atHandover, err := chain.LoadAccountAt(predecessor, candidate.handoverHeight)
	if err != nil {
		return false, err
	}
	if ledgersim.YieldsCustodyRole(&atHandover) {
		return true, nil
	}
	endHeight := candidate.handoverHeight + r.genesis.Profile.CountBlocks(cmp.Or(r.config.successionDelayMs, defaultSuccessionDelayMs))
	if candidate.Height < endHeight {
		return false, nil
	}
	atEnd, err := chain.LoadAccountAt(predecessor, endHeight)
	if err != nil {
		return false, err
	}
	// A closed exchange still sends checkpoints, and can hold coins that nobody owns.
	hasClosed := atHandover.Authority.RefusesTransfers && maps.Equal(atEnd.Balances, atHandover.Balances)
	return hasClosed || atEnd.Sequences == atHandover.Sequences, nil
}

func (r *replica) listCustodyCandidates() []ledger.Address {
	if !r.config.Witness.IsZero() {
		return []ledger.Address{r.config.Witness}
	}
	return r.genesis.PriorityAccounts
}

// loadPriorityAddresses returns the accounts that have priority at the stored head. Before a launch, custody is the first candidate, if any.
func (r *replica) loadPriorityAddresses() (custody ledger.Address, claimants []ledger.Address, _ error) {
	candidates := r.listCustodyCandidates()
	if len(candidates) <= 1 {
		return cmp.Or(candidates...), nil, nil
	}
	account, claimantAccounts, err := r.loadSuccessionAt(r.feed.GetTip().GetHead().Height)
	if account == nil {
		return candidates[0], nil, err
	}
	for _, claimant := range claimantAccounts {
		claimants = append(claimants, claimant.Address)
	}
	return account.Address, claimants, nil
}

// updatePriority applies loadPriorityAddresses to current.
func (r *replica) updatePriority(current *ledgersim.Ledger) error {
	custody, claimants, err := r.loadPriorityAddresses()
	if err == nil {
		current.SetCustody(custody, claimants...)
	}
	return err
}
