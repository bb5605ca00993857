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

// countSent returns the number of transactions that account has sent.
func countSent(account *ledger.Account) (sentCount uint64) {
	for _, sequence := range account.Sequences {
		sentCount += sequence
	}
	return sentCount
}
