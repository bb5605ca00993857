package launch

import (
	"context"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// prunedLedger has neither an index nor a record of an account below firstHeight.
type prunedLedger struct {
	ledgerapi.Client
	firstHeight uint64
}

func (l prunedLedger) GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	if height < l.firstHeight {
		return ledger.Account{}, ledgerapi.ErrPruned
	}
	return l.Client.GetAccountAt(ctx, address, height)
}

func (l prunedLedger) ListTransfers(ctx context.Context, address ledger.Address, cursor string, limit int) (ledgerapi.TransferPage, error) {
	page, err := l.Client.ListTransfers(ctx, address, cursor, limit)
	page.SearchedFrom = l.firstHeight
	page.Transfers = slices.DeleteFunc(page.Transfers, func(transfer ledgerapi.Transfer) bool { return transfer.Height < l.firstHeight })
	return page, err
}

// pruneLedger hides the blocks so far from the index.
func (f *launchFixture) pruneLedger() {
	f.options.Ledger = prunedLedger{f.Client, require.Value(f.Step()).Height + 1}
}

func TestAssembleCreditsATransferThatTheIndexHasForgotten(t *testing.T) {
	f := newLaunchFixture(t)
	f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1))
	f.pruneLedger()
	f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1))
	require.Value(f.Step())
	require.Equal(t, []protocol.Allocation{{Owner: bob, Balances: []uint64{6, 0, 9_000, 0, 0}}}, require.Value(f.assemble()).Genesis.Allocations)
}

func TestAssembleRefusesAPaymentThatTheIndexHasForgotten(t *testing.T) {
	f := newLaunchFixture(t)
	f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1))
	require.Value(f.Step())
	f.submitPayment(custodyKey.Address(), bob, custodyKey)
	f.pruneLedger()
	_, err := f.assemble()
	require.ErrorContains(t, err, "made a payment in block 2")
}

func TestVerifyChecksCustodyAfterTheStartBlockIsPruned(t *testing.T) {
	f := newLaunchFixture(t)
	genesis := require.Value(f.assemble()).Genesis
	f.pruneLedger()
	require.Value(Verify(t.Context(), f.options.Ledger, genesis, nil))
	for expected, falsify := range map[string]func(*protocol.Genesis){
		"the authority of custody":  func(g *protocol.Genesis) { g.Operators[0].SigningKey = replaytest.SigningKey(3).PublicKey() },
		"custody.sequence":          func(g *protocol.Genesis) { g.Custody.Sequence++ },
		"custody.authority_version": func(g *protocol.Genesis) { g.Custody.AuthorityVersion++ },
		"custody's balance":         func(g *protocol.Genesis) { g.Allocations[0].Balances = []uint64{7, 7, 0, 0, 0} },
	} {
		falsified := *genesis
		falsified.Operators, falsified.Allocations = slices.Clone(genesis.Operators), slices.Clone(genesis.Allocations)
		falsify(&falsified)
		_, err := Verify(t.Context(), f.options.Ledger, &falsified, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestNodeChecksCustodysAuthorityAfterTheStartBlockIsPruned(t *testing.T) {
	f := newLaunchFixture(t)
	genesis := require.Value(f.assemble()).Genesis
	for range 5 {
		require.Value(f.Step())
	}
	laterStart := require.Value(f.Client.GetInfo(t.Context())).Head
	f.pruneLedger()
	for _, start := range []ledger.BlockRef{genesis.Start, laterStart} {
		for expected, falsify := range map[string]func(*protocol.Genesis){
			"the authority of custody":  func(g *protocol.Genesis) { g.Operators[0].SigningKey = replaytest.SigningKey(3).PublicKey() },
			"operators' keys":           func(g *protocol.Genesis) { g.Custody.Address = bob },
			"custody.authority_version": func(g *protocol.Genesis) { g.Custody.AuthorityVersion++ },
			"the endpoint's block":      func(g *protocol.Genesis) { g.Start.Hash[0]++ },
		} {
			checked := *genesis
			checked.Start, checked.Operators = start, slices.Clone(genesis.Operators)
			require.NoError(t, node.CheckPrunedCustody(t.Context(), f.options.Ledger, &checked))
			falsify(&checked)
			require.ErrorContains(t, node.CheckPrunedCustody(t.Context(), f.options.Ledger, &checked), expected)
		}
	}
}

func TestVerifyRefusesAGenesisThatOmitsAPrunedTransfer(t *testing.T) {
	f := newLaunchFixture(t)
	f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1))
	require.Value(f.Step())
	genesis := require.Value(f.assemble()).Genesis
	f.pruneLedger()
	require.Value(Verify(t.Context(), f.options.Ledger, genesis, nil))
	genesis.Allocations[0].Balances[replaytest.Coin] = 0
	_, err := Verify(t.Context(), f.options.Ledger, genesis, nil)
	require.ErrorContains(t, err, "custody's balance")
}
