package service

import (
	"cmp"
	"errors"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// loadCustody returns loadCustodyAt for the stored head.
func (r *replica) loadCustody() (*ledger.Account, error) {
	return r.loadCustodyAt(r.feed.GetTip().GetHead().Height)
}

// loadCustodyAt returns the one account that has priority after the block at height, and whose seats confirm a resume, approve a
// handover, bound the time and own the shards. It is nil while no candidate has an explicit authority.
//
// Unless Config.Witness names the account, it is the priority account that was handed to operators last. The order is that of the
// first explicit authorities, which no transaction can change, so a former custody cannot return.
func (r *replica) loadCustodyAt(height uint64) (custody *ledger.Account, _ error) {
	var custodyHeight uint64
	addresses := r.listCustodyCandidates()
	for _, address := range addresses {
		account, err := r.directory.Chain.LoadAccountAt(address, height)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if len(addresses) == 1 { // Pruning keeps the history of priority accounts only, and a witness may be none.
			return &account, nil
		}
		handoverHeight, err := r.directory.Chain.LoadFirstAuthorityHeight(address)
		if err != nil {
			return nil, err
		}
		if custody == nil || replacesCustody(account.Authority, custody.Authority, cmp.Compare(handoverHeight, custodyHeight)) {
			custody, custodyHeight = &account, handoverHeight
		}
	}
	return custody, nil
}

// replacesCustody reports whether candidate outranks current. order is positive if it was handed over later.
// A rotated key never replaces operators, or an earlier key.
func replacesCustody(candidate, current *ledger.Authority, order int) bool {
	if hasOperators(current) {
		return hasOperators(candidate) && order > 0
	}
	return hasOperators(candidate) || order < 0
}

// hasOperators distinguishes an exchange's authority from the result of a key rotation. Before rules version 5, it has no owners.
func hasOperators(authority *ledger.Authority) bool {
	return authority.HasOwners() || len(authority.Keys) > 1
}

func (r *replica) listCustodyCandidates() []ledger.Address {
	if !r.config.Witness.IsZero() {
		return []ledger.Address{r.config.Witness}
	}
	return r.genesis.PriorityAccounts
}

// loadCustodyAddress returns the account that has priority at the stored head. Before a launch, that is the first candidate, if any.
func (r *replica) loadCustodyAddress() (ledger.Address, error) {
	candidates := r.listCustodyCandidates()
	if len(candidates) > 1 {
		if custody, err := r.loadCustody(); err != nil {
			return ledger.Address{}, err
		} else if custody != nil {
			return custody.Address, nil
		}
	}
	return cmp.Or(candidates...), nil
}

// updatePriority applies loadCustodyAddress to current.
func (r *replica) updatePriority(current *ledgersim.Ledger) error {
	address, err := r.loadCustodyAddress()
	if err == nil {
		current.SetCustody(address)
	}
	return err
}
