package launch

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// newSpareFixture returns a fixture whose custodyKey is the spare priority key. Bob's account is custody, and has sent sentCount transactions.
func newSpareFixture(t *testing.T, sentCount int) *launchFixture {
	return newSpareFixtureWithCustody(t, sentCount, 100, false)
}

// newSpareFixtureWithCustody starts Bob's account with balance, of which each sent transaction pays 3.
func newSpareFixtureWithCustody(t *testing.T, sentCount int, balance uint64, refusesTransfers bool) *launchFixture {
	keys := []*ledger.PrivateKey{ledgertest.NewKey(1), ledgertest.NewKey(2)}
	authority := ledgertest.NewAuthority(2, keys...)
	if refusesTransfers {
		authority.RefusesTransfers, authority.Keys[0].Owner, authority.Keys[1].Owner = true, alice, carol
	}
	server := ledgertest.Start(t, &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: testChainID, ProducerKey: replaytest.ProducerKey().PublicKey(),
		Coins: []ledger.Coin{{Symbol: "COIN", Decimals: 3}, {Symbol: "USD", Decimals: 3}},
		Accounts: []ledgersim.GenesisAccount{
			{Address: alice, Balances: []uint64{0, 100}},
			{Address: bob, Balances: []uint64{balance}, IsPriority: true, Authority: authority},
			{Address: custodyKey.Address(), IsPriority: true},
		},
	}, service.InitOptions{ProducerKey: replaytest.ProducerKey()})
	f := (&launchFixture{Server: server}).resetInputs(t)
	for range sentCount {
		require.Equal(t, ledger.SubmitAccepted, f.submitPayment(bob, alice, keys...))
	}
	require.Value(f.Step())
	return f
}

func TestAssembleDoesNotTakeThePriorityOfARunningExchange(t *testing.T) {
	f := newSpareFixture(t, 2)
	_, err := f.assemble()
	require.ErrorContains(t, err, "cannot take the ledger's priority")
	require.Equal(t, bob, require.Value(f.Client.GetDetails(t.Context())).Custody)
}

func TestAssembleWaitsForTheLastClosingPayout(t *testing.T) {
	f := newSpareFixtureWithCustody(t, 2, 7, true)
	_, err := f.assemble()
	require.ErrorContains(t, err, "is closing and still holds coins")
	require.Equal(t, bob, require.Value(f.Client.GetDetails(t.Context())).Custody)

	_, err = newSpareFixtureWithCustody(t, 2, 6, false).assemble()
	require.ErrorContains(t, err, "which has not closed")
	require.Equal(t, true, require.Value(newSpareFixtureWithCustody(t, 2, 6, true).assemble()).HasCustodyPriority)
}

func TestExportTakesPriorityOnlyFromTheExportedExchange(t *testing.T) {
	f := newSpareFixture(t, 2)
	f.options.IsDryRun = true
	completeExport := func(frozenCustody ledger.Address) error {
		genesis := &protocol.Genesis{Catalog: f.catalog, Parameters: f.options.newParameters(ledger.ProfileStandard)}
		_, err := f.options.completeGenesis(t.Context(), genesis, frozenCustody, func(_ uint64, paidIn balanceSheet) (balanceSheet, error) {
			return addAllocations(genesis, paidIn, f.tokens)
		})
		return err
	}
	require.ErrorContains(t, completeExport(alice), "cannot take the ledger's priority")
	require.NoError(t, completeExport(bob))
}

var successorKey = ledger.NewPrivateKey(ledger.Seed{2})

// initLedgerWithSpare returns the directory of a new ledger whose priority accounts are those of custodyKey and successorKey.
func initLedgerWithSpare(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, service.Init(directory, &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: testChainID, ProducerKey: replaytest.ProducerKey().PublicKey(),
		Coins: []ledger.Coin{{Symbol: "COIN", Decimals: 3}, {Symbol: "USD", Decimals: 3}},
		Accounts: []ledgersim.GenesisAccount{
			{Address: alice, Balances: []uint64{0, 100}},
			{Address: custodyKey.Address(), Balances: []uint64{0}, IsPriority: true},
			{Address: successorKey.Address(), Balances: []uint64{0}, IsPriority: true},
			{Address: bob, Balances: []uint64{100}},
		},
	}, service.InitOptions{ProducerKey: replaytest.ProducerKey()}))
	return directory
}

// launchAndRobExchange returns a function that exports the robbed exchange to the account of successorKey through client.
func (f *launchFixture) launchAndRobExchange() func(client ledgerapi.Client, isDryRun bool) (*Summary, error) {
	t := f.t
	entry := require.Value(NewEntry(&newTestEntry(t, 2).KeyProof, successorKey.Address(), "5000", replaytest.OwnerKey(2)))
	f.tokens[0] = protocol.Allocation{Owner: entry.Owner, Balances: []uint64{0, 0, 5_000_000, 0, 0}}
	halted := require.Value(f.assemble()).Genesis
	require.Equal(t, ledger.SubmitAccepted, f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1)))
	require.Value(f.Step())
	require.Equal(t, ledger.SubmitAccepted, f.submitPayment(custodyKey.Address(), alice, replaytest.SigningKey(0), replaytest.SigningKey(1)))
	for range 1 + ledger.FinalityDepth {
		require.Value(f.Step())
	}
	return func(client ledgerapi.Client, isDryRun bool) (*Summary, error) {
		f.options.Ledger, f.options.Entries, f.options.CustodyKey, f.options.IsDryRun = client, []*Entry{entry}, successorKey, isDryRun
		f.options.Parameters[protocol.SignersMin] = 1
		return f.runWithBlocks(func() (*Summary, error) { return Export(t.Context(), &f.options, halted) })
	}
}

// OPS-300. Without --witness, the thieves would keep the say in a resume after the relaunch.
func TestExportAfterATheftHandsOverASpareAddressOnlyOnceItIsTheWitness(t *testing.T) {
	directory := initLedgerWithSpare(t)
	config := service.Config{IsManual: true, StepGapMax: ledgertest.StepGapMax, WatermarkDirectory: fileiotest.NewMemoryDirectory(t)}
	f := (&launchFixture{Server: ledgertest.Open(t, directory, config)}).resetInputs(t)
	exportGenesis := f.launchAndRobExchange()

	require.Equal(t, false, require.Value(exportGenesis(f.Client, true)).HasCustodyPriority)
	_, err := exportGenesis(f.Client, false)
	require.ErrorContains(t, err, "--witness "+successorKey.Address().String())
	require.Equal(t, 0, require.Value(f.Client.GetAccount(t.Context(), successorKey.Address())).AuthorityVersion)

	require.NoError(t, f.Close())
	config.Witness = successorKey.Address()
	f.Server = ledgertest.Open(t, directory, config)
	require.Equal(t, true, require.Value(exportGenesis(f.Client, false)).HasCustodyPriority)
	require.Equal(t, successorKey.Address(), require.Value(f.Client.GetDetails(t.Context())).Custody)
}

func TestSuccessorTakesPriorityBeforeItNeedsTransferSlots(t *testing.T) {
	f := newSpareFixtureWithCustody(t, 2, 6, true)
	fundingKey := f.options.FundingKey
	f.options.FundingKey = nil
	_, err := f.assemble()
	require.ErrorContains(t, err, ErrFundingKeyRequired.Error())
	require.Equal(t, bob, require.Value(f.Client.GetDetails(t.Context())).Custody)

	var steps []string
	f.options.FundingKey = fundingKey
	f.options.ReportProgress = func(step string) { steps = append(steps, strings.Fields(step)[0]) }
	require.Equal(t, true, require.Value(f.assemble()).HasCustodyPriority)
	require.Equal(t, []string{"building", "handing", "creating", "building"}, slices.Compact(steps))
}

func TestSummaryShowsThatAPredecessorThatHasNotClosedKeepsThePriority(t *testing.T) {
	for f, expected := range map[*launchFixture]bool{newSpareFixture(t, 1): false, newSpareFixtureWithCustody(t, 2, 6, true): true} {
		for _, f.options.IsDryRun = range []bool{true, false} {
			require.Equal(t, expected, require.Value(f.assemble()).HasCustodyPriority)
		}
	}
}
