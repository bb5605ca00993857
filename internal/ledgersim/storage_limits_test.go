package ledgersim_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRestrictedLedgerAdmitsOnlyCustodySignersAndExits(t *testing.T) {
	f := newFixture(t, 4, ledgersim.Options{InspectData: protocol.InspectOperation})
	custody, signer, trader := f.keys[0], f.keys[1], f.keys[2]
	f.expectAccepted(signOperations(custody, 0, 0, newAuthorityChange(1, signer)))
	f.ProduceBlock(0)
	pending := signOperations(f.keys[3], 0, 0, newTransfers(1, recipient, 1))
	f.expectAccepted(pending)
	f.SetRestricted(true)

	order, cancel := protocol.PlaceOrder{Price: 1, Quantity: 1}, protocol.CancelOrder{ID: 1}
	for _, operations := range [][]ledger.Operation{
		protocol.WrapOperations(order), protocol.WrapOperations(cancel, order), protocol.WrapOperations(protocol.Delegated{Operation: order}),
		newTransfers(1, custody.Address(), 1), newAuthorityChange(1, signer), {{Data: []byte("malformed")}},
	} {
		f.expectCode(ledger.SubmitLedgerFull, signOperations(trader, 1, 0, operations))
	}
	f.expectCode(ledger.SubmitAlreadyPending, pending)
	payout := f.signAsAccountZero(ledger.Transaction{Sequence: 1, AuthorityVersion: 1}, signer)
	admitted := []*ledger.SignedTransaction{
		signOperations(signer, 2, 0, protocol.WrapOperations(protocol.Heartbeat{})),
		signOperations(trader, 1, 0, protocol.WrapOperations(protocol.NoOp{}, cancel, protocol.Delegated{Operation: protocol.CancelAll{}})),
		signOperations(trader, 1, 1, protocol.WrapOperations(protocol.Withdraw{Amount: 1})),
	}
	f.expectAccepted(append(admitted, payout)...)
	f.expectNextBlock(append([]*ledger.SignedTransaction{payout, pending}, admitted...)...)

	f.SetRestricted(false)
	f.expectAccepted(signOperations(trader, 1, 2, protocol.WrapOperations(order)))
}

func TestRestrictedBlockIsSmall(t *testing.T) {
	f := newFixture(t, 2, ledgersim.Options{InspectData: func([]byte) (bool, ledger.Address) { return true, ledger.Address{} }})
	f.SetRestricted(true)
	for sequence := range uint64(200) {
		f.expectAccepted(signOperations(f.keys[1], 1, sequence, []ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}))
	}
	if size := len(f.ProduceBlock(0).Encoded); size > 2*ledger.TransactionBytesMax || f.CountPending() == 0 {
		t.Errorf("the block has %d bytes and leaves %d transactions, expected a smaller block", size, f.CountPending())
	}
}

// PEERS-7.
func TestOnlyCustodyEnlargesAFullStateWhichStillReplays(t *testing.T) {
	options := ledgersim.Options{AccountsMax: 10, InspectData: protocol.InspectOperation}
	f := newFixture(t, 3, options)
	sender, sequence := f.keys[1], uint64(0)
	for ; f.CountAccounts() < options.AccountsMax; sequence++ {
		f.expectAccepted(signOperations(sender, 0, sequence, newTransfers(1, ledger.Address{0xBB, byte(sequence)}, 1)))
		f.ProduceBlock(0)
	}
	for _, operations := range [][]ledger.Operation{
		newTransfers(1, recipient, 1), newTransfers(1, ledger.Address{}, 1), newAuthorityChange(1, f.keys...),
		protocol.WrapOperations(protocol.Withdraw{Amount: 1, To: recipient}),
	} {
		f.expectCode(ledger.SubmitLedgerFull, signOperations(sender, 0, sequence, operations))
	}
	f.expectAccepted(signOperations(sender, 0, sequence, newTransfers(1, f.keys[2].Address(), 1)), f.signAsAccountZero(ledger.Transaction{}, f.keys[0]),
		signOperations(sender, 1, 0, protocol.WrapOperations(protocol.Withdraw{Amount: 1}, protocol.PlaceOrder{})))
	f.ProduceBlock(0)
	require.Equal(t, options.AccountsMax+1, f.CountAccounts())

	replayed := newFixture(t, 3, ledgersim.Options{AccountsMax: 1})
	replayed.SetRestricted(true)
	for height := uint64(1); height <= f.Head().Height; height++ {
		block, _ := f.GetBlock(height)
		require.NoError(t, replayed.ReplayBlock(block.Encoded))
	}
	require.Equal(t, f.Head(), replayed.Head())
	require.Equal(t, 1, replayed.GetAccount(recipient).Balances[ledgertest.Coin])
}

func TestStorageLimitsApplyToTheMemoOfADeposit(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{AccountsMax: 3, InspectMemo: protocol.InspectMemo})
	custody, wallet := f.keys[0].Address(), f.keys[2].Address()
	sequence := uint64(0)
	expectTransferCode := func(expected ledger.SubmitCode, to ledger.Address, memo string) {
		t.Helper()
		operations := newTransfers(1, to, 1)
		operations[0].Transfer.Memo = memo
		f.expectCode(expected, signOperations(f.keys[1], 0, sequence, operations))
		if expected == ledger.SubmitAccepted {
			sequence++
		}
	}
	newWithdrawal := "withdraw 1 COIN to " + recipient.String()
	for _, memo := range []string{newWithdrawal, strings.ToUpper(newWithdrawal), " withdraw\u00a01COIN\tto " + recipient.String() + "\n"} {
		expectTransferCode(ledger.SubmitLedgerFull, custody, memo)
	}
	expectTransferCode(ledger.SubmitAccepted, wallet, newWithdrawal)
	expectTransferCode(ledger.SubmitAccepted, custody, "")

	f.SetRestricted(true)
	for _, memo := range []string{"withdraw 1 COIN", "withdraw 1 COIN to " + wallet.String(), "cancel 7", "cancel all"} {
		expectTransferCode(ledger.SubmitAccepted, custody, memo)
		expectTransferCode(ledger.SubmitLedgerFull, wallet, memo)
	}
	for _, memo := range []string{"", "withdraw", "withdraw 1 COIN to nobody", "cancel some", "buy 1 KAL @ 4", newWithdrawal} {
		expectTransferCode(ledger.SubmitLedgerFull, custody, memo)
	}
}
