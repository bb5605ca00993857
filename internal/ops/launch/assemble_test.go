package launch

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

type launchFixture struct {
	*ledgertest.Server
	t       *testing.T
	options Options
	catalog protocol.Catalog
	tokens  []protocol.Allocation
}

// newLaunchFixture returns valid inputs for a ledger on which only Alice and Bob have accounts.
func newLaunchFixture(t *testing.T) *launchFixture {
	return newProfileFixture(t, ledger.ProfileStandard)
}

func newProfileFixture(t *testing.T, profile ledger.Profile) *launchFixture {
	server := ledgertest.Start(t, &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: testChainID, ProducerKey: replaytest.ProducerKey().PublicKey(), Profile: profile,
		Coins: []ledger.Coin{{Symbol: "COIN", Decimals: 3}, {Symbol: "USD", Decimals: 3}},
		Accounts: []ledgersim.GenesisAccount{
			{Address: alice, Balances: []uint64{0, 100}}, {Address: bob, Balances: []uint64{100}},
		},
	}, service.InitOptions{ProducerKey: replaytest.ProducerKey()})
	return (&launchFixture{Server: server}).resetInputs(t)
}

func (f *launchFixture) resetInputs(t *testing.T) *launchFixture {
	f.t, f.catalog, f.tokens = t, protocol.NewDefaultCatalog(),
		[]protocol.Allocation{{Owner: bob, Balances: []uint64{0, 0, 9_000, 0, 0}}}
	f.options = Options{
		Ledger: f.Client, Entries: []*Entry{newTestEntry(t, 0), newTestEntry(t, 1)}, ReportProgress: func(string) {},
		Parameters: map[protocol.Parameter]uint64{protocol.SignersMin: 2},
		CustodyKey: custodyKey, FundingKey: replaytest.TraderKey(0),
	}
	return f
}

func (f *launchFixture) assemble() (*Summary, error) {
	return f.runWithBlocks(func() (*Summary, error) { return Assemble(f.t.Context(), &f.options, f.catalog, f.tokens) })
}

// runWithBlocks produces blocks until buildGenesis returns.
func (f *launchFixture) runWithBlocks(buildGenesis func() (*Summary, error)) (summary *Summary, err error) {
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		summary, err = buildGenesis()
	}()
	waittest.WaitUntil(f.t, "the genesis is built", func() bool {
		if _, err := f.Step(); err != nil {
			f.t.Fatal(err)
		}
		return isDone.Load()
	})
	return summary, err
}

func (f *launchFixture) submitPayment(sender, recipient ledger.Address, keys ...*ledger.PrivateKey) ledger.SubmitCode {
	account, accountErr := f.Client.GetAccount(f.t.Context(), sender)
	results, submitErr := f.Client.SubmitTransactions(f.t.Context(), ledger.SignTransaction(testChainID, ledger.Transaction{
		Sender: sender, Sequence: account.PendingSequences[0], AuthorityVersion: account.AuthorityVersion,
		Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: recipient, Coin: "COIN", Amount: 3}}},
	}, keys...))
	if err := errors.Join(accountErr, submitErr); err != nil {
		f.t.Error(err)
		return ""
	}
	return results[0].Code
}

func TestAssembleHandsOverCustodyDespiteDust(t *testing.T) {
	f := newLaunchFixture(t)
	// Bob pays custody after the inputs were checked, just before the handover.
	f.options.ReportProgress = func(step string) {
		if strings.HasPrefix(step, "handing") {
			f.submitPayment(bob, custodyKey.Address(), replaytest.TraderKey(1))
		}
	}
	summary, err := f.assemble()
	if err != nil {
		t.Fatal(err)
	}
	require.Equal(t, []protocol.Allocation{
		{Owner: alice, Balances: []uint64{0, 1, 0, 0, 0}}, // The unit that created the custody account.
		{Owner: bob, Balances: []uint64{3, 0, 9_000, 0, 0}},
	}, summary.Genesis.Allocations)
	require.Equal(t, Supply{Asset: "KAL", Allocated: "9.000", Bonded: "10000.000", Total: "10009.000"}, summary.Supplies[2])
	require.Equal(t, AssetSummary{Symbol: "COIN", IsCoin: true, Decimals: 3, WithdrawalMin: "1.000"}, summary.Assets[0])
	require.Equal(t, MarketSummary{Symbol: "KAL/COIN", InitialPrice: "4.000", TickSize: "0.001", LotSize: "0.010", OrderValueMin: "1.000"},
		summary.Markets[0])
	require.Equal(t, ledger.SubmitUnauthorized, f.submitPayment(custodyKey.Address(), alice, custodyKey))

	_, err = Verify(t.Context(), f.Client, summary.Genesis, []*Entry{newTestEntry(t, 2)})
	require.ErrorContains(t, err, "the genesis lacks operator")

	_, err = Export(t.Context(), &f.resetInputs(t).options, summary.Genesis)
	require.ErrorContains(t, err, "every operator must make one for a new account")
	f.options.Entries = nil
	_, err = Export(t.Context(), &f.options, summary.Genesis)
	require.ErrorContains(t, err, "the exchange is not frozen")

	t.Log("a repetition needs no key, and the order of the entries does not matter")
	f.resetInputs(t)
	f.options.CustodyKey, f.options.FundingKey = nil, nil
	slices.Reverse(f.options.Entries)
	repeated, err := f.assemble()
	if err != nil {
		t.Fatal(err)
	}
	repeated.Genesis.Start = summary.Genesis.Start
	require.Equal(t, summary.Hash, repeated.Genesis.ComputeHash())
	require.Equal(t, summary.NetworkID, repeated.Genesis.DescribeNetwork().ComputeID())

	f.options.Entries[0] = newTestEntry(t, 2)
	_, err = f.assemble()
	require.ErrorContains(t, err, "already belongs to a multisig with other keys")

	t.Log("an exchange that has paid out gets no second genesis")
	f.resetInputs(t).submitPayment(custodyKey.Address(), bob, replaytest.SigningKey(0), replaytest.SigningKey(1))
	if _, err := f.Step(); err != nil {
		t.Fatal(err)
	}
	_, err = f.assemble()
	require.ErrorContains(t, err, "made a payment in block")
}

func TestRunningExchangeGetsNoSecondGenesis(t *testing.T) {
	f := newLaunchFixture(t)
	signingKey := replaytest.SigningKey(0)
	includeHeartbeat := func(sequence uint64) {
		results := require.Value(f.Client.SubmitTransactions(t.Context(), ledger.SignTransaction(testChainID, ledger.Transaction{
			Sender: signingKey.Address(), Lane: protocol.LaneNode, Sequence: sequence, Operations: protocol.WrapOperations(protocol.Heartbeat{}),
		}, signingKey)))
		require.Equal(t, true, results[0].IsPending())
		require.Value(f.Step())
	}
	t.Log("a heartbeat from before the handover belongs to another exchange")
	f.submitPayment(bob, signingKey.Address(), replaytest.TraderKey(1))
	require.Value(f.Step())
	includeHeartbeat(0)
	require.Value(f.assemble())
	require.Value(f.assemble())

	includeHeartbeat(1)
	for range 300 {
		require.Value(f.Step())
	}
	_, err := f.assemble()
	require.ErrorContains(t, err, "has already started")

	t.Log("a checkpoint after the last heartbeat is no handover")
	head, custody := require.Value(f.Step()), require.Value(f.Client.GetAccount(t.Context(), custodyKey.Address()))
	results := require.Value(f.Client.SubmitTransactions(t.Context(), ledger.SignTransaction(testChainID, ledger.Transaction{
		Sender: custody.Address, Sequence: custody.Sequences[protocol.LaneTransfer], AuthorityVersion: custody.AuthorityVersion,
		Anchor: ledger.BlockRef{Height: head.Height, Hash: head.Hash}, Operations: []ledger.Operation{{Data: []byte{1}}},
	}, signingKey, replaytest.SigningKey(1))))
	require.Equal(t, true, results[0].IsPending())
	require.Value(f.Step())
	_, err = f.assemble()
	require.ErrorContains(t, err, "has already started")
}

func TestRepeatedCreateAccountsAwaitsThePaymentsOfAnInterruptedRun(t *testing.T) {
	f := newLaunchFixture(t)
	f.tokens[0].Owner = carol
	genesis := require.Value(f.assemble()).Genesis
	f.options.FundingKey = replaytest.TraderKey(1)
	f.submitPayment(bob, carol, f.options.FundingKey)

	var isWaiting, isDone atomic.Bool
	f.options.ReportProgress = func(string) { isWaiting.Store(true) }
	var err error
	go func() {
		defer isDone.Store(true)
		_, err = CreateHolderAccounts(t.Context(), &f.options, genesis)
	}()
	waittest.WaitUntil(t, "CreateHolderAccounts returns", func() bool {
		if isWaiting.Load() {
			require.Value(f.Step())
		}
		return isDone.Load()
	})
	require.NoError(t, err)
	require.Equal(t, 3, require.Value(f.Client.GetAccount(t.Context(), carol)).Balances["COIN"])
}

func TestRepeatedCreateAccountsPaysNoHolderOfATransferInTransit(t *testing.T) {
	for _, isExecuted := range []bool{false, true} {
		f := newLaunchFixture(t)
		f.tokens[0].Owner = carol
		genesis := require.Value(f.assemble()).Genesis
		f.options.FundingKey = replaytest.TraderKey(1)

		var hasArrived, isDone atomic.Bool
		f.options.ReportProgress = func(string) { // The first call is between the listing and the submission.
			if !hasArrived.Load() {
				f.submitPayment(bob, carol, f.options.FundingKey)
				if isExecuted {
					require.Value(f.Step())
				}
				hasArrived.Store(true)
			}
		}
		var err error
		go func() {
			defer isDone.Store(true)
			_, err = CreateHolderAccounts(t.Context(), &f.options, genesis)
		}()
		waittest.WaitUntil(t, "CreateHolderAccounts returns", func() bool {
			if hasArrived.Load() {
				require.Value(f.Step())
			}
			return isDone.Load()
		})
		require.NoError(t, err)
		require.Equal(t, 3, require.Value(f.Client.GetAccount(t.Context(), carol)).Balances["COIN"])
	}
}

func TestInvalidInputsAndDryRunsSendNothing(t *testing.T) {
	f := newLaunchFixture(t)
	for expected, corrupt := range map[string]func(){
		"expected 25 (signers_min)": func() { f.options.Parameters = nil },
		"rules_version is 1000":     func() { f.options.Parameters[protocol.RulesVersion] = 1_000 },
		"more than accounts_max": func() {
			f.options.Parameters[protocol.AccountsMax] = 100
			for index := range byte(100) {
				f.tokens = append(f.tokens, protocol.Allocation{Owner: ledger.Address{9, index}, Balances: f.tokens[0].Balances})
			}
		},
		"already in use":                       func() { f.options.Entries[1] = f.options.Entries[0] },
		"both have endpoint":                   func() { f.options.Entries[1].Endpoint = f.options.Entries[0].Endpoint },
		"is for custody account":               func() { f.options.Entries[1].Custody = alice },
		`is for chain "other"`:                 func() { f.options.Entries[1].ChainID = "other" },
		"bond_min":                             func() { f.options.Entries[1].Bond = "1" },
		`market "KAL/EUR" is unknown`:          func() { f.options.Prices = map[string]string{"KAL/EUR": "1"} },
		"price of KAL/COIN is 0":               func() { f.options.Prices = map[string]string{"KAL/COIN": "0"} },
		`ledger's coin "USD"`:                  func() { f.catalog.Assets[1].Symbol = "EUR" },
		"no coin USD with 2 decimals":          func() { f.catalog.Assets[1].Decimals = 2 },
		"the custody address":                  func() { f.tokens[0].Owner = custodyKey.Address() },
		"needs the key of the custody account": func() { f.options.CustodyKey = f.options.FundingKey },
		"5 addresses have none":                func() { f.options.FundingKey = nil },
		"needs 5 base units":                   func() { f.options.FundingKey = replaytest.TraderKey(2) },
	} {
		f.resetInputs(t)
		corrupt()
		_, err := f.assemble()
		require.ErrorContains(t, err, expected)
		if f.options.IsDryRun = true; f.options.FundingKey != nil {
			_, err = f.assemble()
			require.ErrorContains(t, err, expected)
		}
	}
	f.resetInputs(t).options.IsDryRun = true
	f.options.CustodyKey, f.options.FundingKey = nil, nil
	require.Value(f.assemble())
	f.resetInputs(t).options.IsDryRun = true
	if summary, err := f.assemble(); err != nil || !summary.Hash.IsZero() || summary.Limit != "5000.000" {
		t.Fatalf("the dry run returned %+v, %v", summary, err)
	}
	if custody, err := f.Client.GetAccount(t.Context(), custodyKey.Address()); err != nil || custody.Exists {
		t.Fatalf("the custody account is %+v, %v; expected none", custody, err)
	}
}

// interruptingLedger withholds the first submission from the ledger, and cancels its sender.
type interruptingLedger struct {
	ledgerapi.Client
	cancel   context.CancelFunc
	withheld chan []*ledger.SignedTransaction
}

func (l *interruptingLedger) SubmitTransactions(_ context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	select {
	case l.withheld <- transactions:
	default:
	}
	l.cancel()
	return nil, context.Canceled
}

func TestRepeatedCreateAccountsPaysNoHolderTwiceAfterAnotherTransferOfTheFundingKey(t *testing.T) {
	f := newLaunchFixture(t)
	for index := range byte(3 * transfersPerTransaction) {
		f.tokens = append(f.tokens, protocol.Allocation{Owner: ledger.Address{9, index}, Balances: f.tokens[0].Balances})
	}
	genesis := require.Value(f.assemble()).Genesis
	f.options.FundingKey = replaytest.TraderKey(1)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	firstRun, withheld := f.options, make(chan []*ledger.SignedTransaction, 1)
	firstRun.Ledger = &interruptingLedger{Client: f.Client, cancel: cancel, withheld: withheld}
	_, err := CreateHolderAccounts(ctx, &firstRun, genesis)
	require.Equal(t, true, err != nil)
	f.submitPayment(bob, alice, f.options.FundingKey)
	require.Value(f.Step())

	var hasArrived, isDone atomic.Bool
	f.options.ReportProgress = func(string) { // The first call is between the listing and the submission.
		if !hasArrived.Load() {
			if _, err := f.Client.SubmitTransactions(t.Context(), <-withheld...); err != nil {
				t.Error(err)
			}
			hasArrived.Store(true)
		}
	}
	go func() {
		defer isDone.Store(true)
		_, err = CreateHolderAccounts(t.Context(), &f.options, genesis)
	}()
	waittest.WaitUntil(t, "CreateHolderAccounts returns", func() bool {
		if hasArrived.Load() {
			require.Value(f.Step())
		}
		return isDone.Load()
	})
	require.NoError(t, err)
	for _, allocation := range f.tokens[1:] {
		require.Equal(t, 1, require.Value(f.Client.GetAccount(t.Context(), allocation.Owner)).Balances["COIN"])
	}
}

// busyFundingLedger lets the funding key send a transfer whenever the account of holder is read.
type busyFundingLedger struct {
	ledgerapi.Client
	holder       ledger.Address
	sendTransfer func()
}

func (l busyFundingLedger) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	if address == l.holder {
		l.sendTransfer()
	}
	return l.Client.GetAccount(ctx, address)
}

func TestCreateAccountsPaysEachHolderOnceIfTheFundingKeySendsATransferDuringEveryListing(t *testing.T) {
	f := newLaunchFixture(t)
	for index := range byte(3 * transfersPerTransaction) {
		f.tokens = append(f.tokens, protocol.Allocation{Owner: ledger.Address{9, index}, Balances: f.tokens[0].Balances})
	}
	genesis := require.Value(f.assemble()).Genesis
	f.options.FundingKey = replaytest.TraderKey(1)
	f.options.Ledger = busyFundingLedger{f.Client, f.tokens[1].Owner, func() { f.submitPayment(bob, alice, f.options.FundingKey) }}
	require.NoError(t, f.createHolderAccounts(genesis))
	for _, allocation := range f.tokens[1:] {
		require.Equal(t, 1, require.Value(f.Client.GetAccount(t.Context(), allocation.Owner)).Balances["COIN"])
	}
}

// forkingLedger calls fork once, after it has read the account of holder.
type forkingLedger struct {
	ledgerapi.Client
	holder ledger.Address
	fork   func()
}

func (l forkingLedger) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	if address == l.holder {
		defer l.fork()
	}
	return l.Client.GetAccount(ctx, address)
}

func TestCreateAccountsPaysAHolderWhoseAccountAForkRemoves(t *testing.T) {
	f := newLaunchFixture(t)
	f.tokens[0].Owner = carol
	genesis := require.Value(f.assemble()).Genesis
	// The anchor makes the transfer invalid once a fork has replaced that block.
	require.Value(f.Client.SubmitTransactions(t.Context(), ledger.SignTransaction(testChainID, ledger.Transaction{
		Sender: bob, Anchor: require.Value(f.Step()), Operations: []ledger.Operation{{Transfer: &ledger.Transfer{To: carol, Coin: "COIN", Amount: 3}}},
	}, replaytest.TraderKey(1))))
	require.Value(f.Step())
	var hasForked, isDone atomic.Bool
	f.options.FundingKey = replaytest.TraderKey(1)
	f.options.Ledger = forkingLedger{f.Client, carol, sync.OnceFunc(func() {
		require.Value(f.Fork(ledger.FinalityDepth, ledgerapi.ForkReorder))
		hasForked.Store(true)
	})}
	var err error
	go func() {
		defer isDone.Store(true)
		_, err = CreateHolderAccounts(t.Context(), &f.options, genesis)
	}()
	waittest.WaitUntil(t, "CreateHolderAccounts returns", func() bool {
		if hasForked.Load() {
			require.Value(f.Step())
		}
		return isDone.Load()
	})
	require.NoError(t, err)
	require.Equal(t, 1, require.Value(f.Client.GetAccount(t.Context(), carol)).Balances["COIN"])
}

func (f *launchFixture) createHolderAccounts(genesis *protocol.Genesis) (err error) {
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		_, err = CreateHolderAccounts(f.t.Context(), &f.options, genesis)
	}()
	waittest.WaitUntil(f.t, "CreateHolderAccounts returns", func() bool {
		require.Value(f.Step())
		return isDone.Load()
	})
	return err
}
