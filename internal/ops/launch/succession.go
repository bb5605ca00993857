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

// checkNoOpenPredecessor refuses a new exchange that would take the priority of one that has started, is not closing
// and is not that of frozenCustody.
func (o *Options) checkNoOpenPredecessor(ctx context.Context, details *ledgerapi.Details, address, frozenCustody ledger.Address) error {
	if !takesPriority(details, address) || details.Custody == frozenCustody {
		return nil
	}
	predecessor, err := o.Ledger.GetAccount(ctx, details.Custody)
	if err != nil || predecessor.Authority == nil || predecessor.Authority.RefusesTransfers || countSent(&predecessor) <= 1 {
		return err
	}
	return fmt.Errorf("custody account %s would take the ledger's priority from the exchange of %s, which has not closed; "+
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
