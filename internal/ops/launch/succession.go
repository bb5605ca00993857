package launch

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// takesPriority reports whether the handover of address can take the ledger's priority from another account.
func takesPriority(details *ledgerapi.Details, address ledger.Address) bool {
	return !details.Custody.IsZero() && address != details.Custody && details.IsCustodyCandidate(address)
}

// checkNoOpenPredecessor refuses a spare priority address while the ledger's custody is an exchange that has started, has not finished
// a closing and is not that of frozenCustody. It also reports whether address has priority directly after its handover.
func (o *Options) checkNoOpenPredecessor(ctx context.Context, details *ledgerapi.Details, address, frozenCustody ledger.Address) (hasPriority bool, _ error) {
	if !takesPriority(details, address) {
		return details.IsCustodyCandidate(address), nil
	}
	predecessor, err := o.Ledger.GetAccount(ctx, details.Custody)
	if err != nil {
		return false, err
	}
	if hasPriority = ledgersim.YieldsCustodyRole(&predecessor); hasPriority || details.Custody == frozenCustody || countSent(&predecessor) <= 1 {
		return hasPriority, nil
	}
	if predecessor.Authority.RefusesTransfers {
		return false, fmt.Errorf("custody account %s cannot take the ledger's priority from the exchange of %s, which is closing and still holds coins; "+
			"wait until it has closed; if coins remain then, restart the ledger with --witness and the new address",
			address, predecessor.Address)
	}
	return false, fmt.Errorf("custody account %s cannot take the ledger's priority from the exchange of %s, which has not closed; "+
		"after a theft from it, export that exchange's genesis; otherwise use an address that is no priority account, "+
		"or restart the ledger with --witness and the new address", address, predecessor.Address)
}

// checkWitnessAfterTheft refuses the handover of a spare priority address while the robbed account of frozen is the ledger's custody.
// The ledger cannot tell that handover from one by a leaked key, so the thieves would keep the say in a resume. That includes an
// account that YieldsCustodyRole, which they can change before the handover. A dry run only reports lacksWitness.
func (o *Options) checkWitnessAfterTheft(ctx context.Context, frozen *frozenExchange) (lacksWitness bool, _ error) {
	if frozen.getTheft() == nil || len(o.Entries) == 0 {
		return false, nil
	}
	details, err := o.Ledger.GetDetails(ctx)
	if err != nil {
		return false, err
	}
	address := o.Entries[0].Custody
	lacksWitness = details.Custody == frozen.chain.Genesis().Custody.Address && takesPriority(&details, address)
	if lacksWitness && !o.IsDryRun {
		return true, fmt.Errorf("the robbed account %s is still the ledger's custody, so its thieves could block a resume or confirm an old backup; "+
			"the ledger's operator must restart every replica with --witness %s and keep that flag; then repeat this command", details.Custody, address)
	}
	return lacksWitness, nil
}

// countSent returns the number of transactions that account has sent.
func countSent(account *ledger.Account) (sentCount uint64) {
	for _, sequence := range account.Sequences {
		sentCount += sequence
	}
	return sentCount
}
