package launch

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// takesPriority reports whether the handover of address can take the ledger's priority from another account.
func takesPriority(details *ledgerapi.Details, address ledger.Address) bool {
	return !details.Custody.IsZero() && address != details.Custody && details.IsCustodyCandidate(address)
}

// checkNoOpenPredecessor refuses a new exchange that would take the priority of one that has started, has not finished a closing
// and is not that of frozenCustody.
func (o *Options) checkNoOpenPredecessor(ctx context.Context, details *ledgerapi.Details, address, frozenCustody ledger.Address) error {
	if !takesPriority(details, address) || details.Custody == frozenCustody {
		return nil
	}
	predecessor, err := o.Ledger.GetAccount(ctx, details.Custody)
	if err != nil || predecessor.Authority == nil || hasFinishedClosing(&predecessor) || countSent(&predecessor) <= 1 {
		return err
	}
	if predecessor.Authority.RefusesTransfers {
		return fmt.Errorf("custody account %s would take the ledger's priority from the exchange of %s, which is closing and still holds coins; "+
			"wait until it has closed; if coins remain then, export its genesis, or restart the ledger with --witness and the new address",
			address, predecessor.Address)
	}
	return fmt.Errorf("custody account %s would take the ledger's priority from the exchange of %s, which has not closed; "+
		"after a theft from it, export that exchange's genesis; otherwise use an address that is no priority account, "+
		"or restart the ledger with --witness and the new address", address, predecessor.Address)
}

// hasFinishedClosing reports whether custody, which must have an authority, has nothing left to pay. It refuses transfers from before
// its first closing payout, and only a replay with its genesis could tell unowned coins from unpaid ones.
func hasFinishedClosing(custody *ledger.Account) bool {
	for _, balance := range custody.Balances {
		if balance > 0 {
			return false
		}
	}
	return custody.Authority.RefusesTransfers
}

// countSent returns the number of transactions that account has sent.
func countSent(account *ledger.Account) (sentCount uint64) {
	for _, sequence := range account.Sequences {
		sentCount += sequence
	}
	return sentCount
}
