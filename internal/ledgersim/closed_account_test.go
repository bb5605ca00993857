package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestClosedAccountRefusesEveryTransferButThatOfABatch(t *testing.T) {
	f := newSeatFixture(t, ledgersim.Options{})
	otherCustody := f.keys[15]
	f.execute(signOperations(otherCustody, 0, 0, newAuthorityChange(1, otherCustody)))
	deposit := ledgertest.NewTransfers(1, f.custody, 1)
	waiting := signOperations(f.keys[14], 0, 1, deposit) // It lacks its predecessor.
	f.expectAccepted(waiting)

	rotation := f.newRotation(f.seatKeys[:3]...)
	rotation[0].Authority.RefusesTransfers = true
	f.execute(f.signNextBatch(rotation, f.seatKeys[:2]...))
	require.Equal(t, true, f.GetAccount(f.custody).Authority.RefusesTransfers)
	require.Equal(t, 0, f.CountPending())

	batch := ledger.Transaction{Sender: otherCustody.Address(), Sequence: 1, AuthorityVersion: 1, Operations: deposit}
	anchored := ledger.Transaction{Sender: f.keys[14].Address(), Anchor: f.Head(), Operations: deposit}
	f.expectCode(ledger.SubmitRecipientClosed, signOperations(f.keys[14], 0, 0, deposit),
		ledger.SignTransaction(ledgertest.ChainID, anchored, f.keys[14]), ledger.SignTransaction(ledgertest.ChainID, batch, otherCustody))
	batch.Anchor = f.Head()
	f.execute(ledger.SignTransaction(ledgertest.ChainID, batch, otherCustody))
	f.execute(f.signNextBatch(nil, f.seatKeys[:2]...))
}
