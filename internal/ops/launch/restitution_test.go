package launch

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// initialTokens is each trader's balance of each token. Three of four bonds of 5000 KAL are forfeited,
	// and one KAL is worth 4 COIN or 1 USD.
	initialTokens  = 1_000_000_000
	forfeitedBonds = 15_000_000
)

var (
	alice, bob, carol = replaytest.TraderAddress(0), replaytest.TraderAddress(1), replaytest.TraderAddress(2)
	honestOwner       = replaytest.OwnerKey(0).Address()
	// The thieves receive at one address and deposit from another.
	thiefRecipient, thiefDepositor, insurer = ledger.Address{1}, ledger.Address{2}, ledger.Address{3}
	successorCustody                        = ledger.Address{4}
)

type theftFixture struct {
	*replaytest.Producer
	t       *testing.T
	genesis *protocol.Genesis
	frozen  *frozenExchange
}

func newTheftFixture(t *testing.T) *theftFixture {
	genesis := replaytest.NewGenesis(4, 3)
	genesis.Parameters[protocol.MakerFeeBasisPoints], genesis.Parameters[protocol.TakerFeeBasisPoints] = 10, 20
	frozen, err := newFrozenExchange(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return &theftFixture{replaytest.NewProducer(genesis), t, genesis, frozen}
}

func (f *theftFixture) applyBlock(transactions ...ledger.IncludedTransaction) {
	f.t.Helper()
	if err := f.frozen.applyFinalBlock(f.Produce(transactions...)); err != nil {
		f.t.Fatal(err)
	}
}

func (f *theftFixture) newTheft(recipient ledger.Address, amount uint64) ledger.IncludedTransaction {
	theft := f.NewTransaction(f.genesis.Custody.Address,
		ledger.Operation{Transfer: &ledger.Transfer{To: recipient, Coin: "COIN", Amount: amount}})
	for index, member := range f.frozen.chain.State().Signers().Active().Members {
		if member.Owner != honestOwner {
			theft.Signers.Add(index)
		}
	}
	return theft
}

// export checks that every token is conserved and that coin balances equal the coins paid in.
func (f *theftFixture) export(coinsPaidIn uint64) *restitution {
	f.t.Helper()
	successor := &protocol.Genesis{Catalog: newSuccessorGenesis(f.frozen).Catalog, Custody: protocol.Custody{Address: successorCustody},
		Operators: []protocol.GenesisOperator{{Owner: honestOwner, Bond: 4_000_000}}}
	paidIn := newBalanceSheet(&f.genesis.Catalog)
	paidIn[replaytest.Coin].add(insurer, coinsPaidIn)
	result := computeRestitution(f.frozen, paidIn, successor)
	err := result.debitBonds(successor.Operators)
	successor.Allocations = balanceSheet(selectActivated(f.frozen, result.balances)).listAllocations()
	err = errors.Join(err, checkTokensConserved(f.genesis, f.frozen.chain.State(), successor))
	if err != nil {
		f.t.Fatal(err)
	}
	if supplies := successor.ComputeSupplies(); supplies[replaytest.Coin] != coinsPaidIn || supplies[replaytest.USD] != 0 {
		f.t.Fatalf("the supplies are %v, but custody holds %d COIN and no USD", supplies, coinsPaidIn)
	}
	return result
}

func TestClaimsCoverOrdersPayoutsAndFees(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(
		f.NewDeposit(alice, replaytest.Coin, 1_000_000, ""), f.NewDeposit(carol, replaytest.USD, 25_150, ""),
		f.NewOperations(alice, protocol.PlaceOrder{ID: 1, Price: 4_000, Quantity: 150_000}),
		f.NewOperations(bob, protocol.PlaceOrder{ID: 1, Side: protocol.Sell, Price: 4_000, Quantity: 100_000},
			protocol.PlaceOrder{ID: 2, Side: protocol.Sell, Price: 9_000, Quantity: 7_000},
			protocol.Withdraw{Amount: 100_000, To: bob}))
	firstBatch := f.frozen.chain.State().Payouts().Outstanding()[0]
	f.applyBlock(f.NewOperations(bob, protocol.Withdraw{Amount: 50_000, To: carol}))
	f.applyBlock(replaytest.IncludeBatch(firstBatch), f.newTheft(thiefRecipient, 1))

	// Alice has 400 COIN idle and 200 in a bid. Bob sold for 400, less a fee of 0.8 and the withdrawal that
	// was paid. A quarter of that fee is the honest operator's.
	result := f.export(1_000_000)
	require.Equal(t, amounts{alice: 600_000, bob: 299_200, honestOwner: 200, insurer: 100_600},
		result.balances[replaytest.Coin])
	// Carol gets her loss of 25.15 KAL, and the claims of 250 KAL divide the rest.
	require.Equal(t, amounts{alice: 8_984_910, bob: 4_480_476, carol: 25_150 + 1_506_469, honestOwner: 2_995}, result.compensation)
	require.Equal(t, initialTokens-100_000+4_480_476, result.balances[replaytest.KAL][bob])

	// With Carol's USD the losses are worth 250 KAL, so each KAL lost is compensated by 60.
	result = f.export(0)
	require.Equal(t, amounts{alice: 9_000_000, bob: 4_488_000, carol: 1_509_000, honestOwner: 3_000}, result.compensation)
	require.Equal(t, CoinReport{Coin: "COIN", Owed: "899.400", OwedLate: "0.000", Restored: "0.000", Lost: "899.400"},
		result.coins[0])
	require.Equal(t, "250.000", result.buildReport().LostValue)
}

func TestLateDepositsRankLastAndShareNoSurplus(t *testing.T) {
	for name, test := range map[string]struct {
		frozenDeposit, coinsPaidIn          uint64
		expectedCoins, expectedCompensation amounts
	}{
		"bonds cover both tranches": {
			400_000, 0, amounts{}, amounts{alice: forfeitedBonds - 20_000, bob: 10_000, carol: 10_000},
		},
		"bonds cover part of the late tranche": {
			4 * (forfeitedBonds - 2_000), 0, amounts{}, amounts{alice: forfeitedBonds - 2_000, bob: 1_000, carol: 1_000},
		},
		"bonds cover part of the frozen tranche": {8 * forfeitedBonds, 0, amounts{}, amounts{alice: forfeitedBonds}},
		"coins cover the frozen tranche": {
			400_000, 440_000, amounts{alice: 400_000, bob: 20_000, carol: 20_000},
			amounts{alice: forfeitedBonds - 10_000, bob: 5_000, carol: 5_000},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTheftFixture(t)
			f.applyBlock(f.NewDeposit(alice, replaytest.Coin, test.frozenDeposit, ""))
			f.applyBlock(f.newTheft(thiefRecipient, test.frozenDeposit), f.NewDeposit(bob, replaytest.Coin, 40_000, ""))
			f.applyBlock(f.NewDeposit(carol, replaytest.Coin, 40_000, "unreadable"))
			result := f.export(test.coinsPaidIn)
			require.Equal(t, test.expectedCoins, result.balances[replaytest.Coin])
			require.Equal(t, test.expectedCompensation, result.compensation)
		})
	}
}

func TestRecycledCoinsCountOnce(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""))
	for range 100 {
		handover := f.NewTransaction(thiefRecipient, ledger.Operation{Transfer: &ledger.Transfer{To: thiefDepositor, Coin: "COIN", Amount: 400_000}})
		f.applyBlock(f.newTheft(thiefRecipient, 400_000), handover, f.NewDeposit(thiefDepositor, replaytest.Coin, 400_000, ""))
	}
	require.Equal(t, amounts{alice: forfeitedBonds - 100_000, thiefDepositor: 100_000}, f.export(0).compensation)
}

func TestThievesAndRecipientsOfTheTheftLoseTheirClaims(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""), f.NewDeposit(bob, replaytest.Coin, 400_000, ""),
		f.NewDeposit(replaytest.OwnerKey(1).Address(), replaytest.Coin, 400_000, ""))
	f.applyBlock(f.newTheft(bob, 300_000))
	require.Equal(t, amounts{alice: 12_000_000, bob: 3_000_000}, f.export(0).compensation)
}

func TestBondsGoToTheSuccessorsIfNobodyHasAClaim(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	result := f.export(0)
	require.Equal(t, amounts{honestOwner: forfeitedBonds}, result.compensation)
	for expected, successors := range map[string][]protocol.GenesisOperator{
		"took part in the theft": {{Owner: replaytest.OwnerKey(1).Address()},
			{Owner: alice, SigningKey: replaytest.SigningKey(1).PublicKey()}},
		"owns only 1000000.000": {{Owner: alice, Bond: initialTokens + 1}},
	} {
		for _, successor := range successors {
			require.ErrorContains(t, result.debitBonds([]protocol.GenesisOperator{successor}), expected)
		}
	}
}

func TestNewCustodyAddressKeepsNoBalanceOrClaim(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""), f.NewDeposit(successorCustody, replaytest.Coin, 400_000, ""),
		f.NewOperations(bob, protocol.TransferToken{Asset: replaytest.ORE, Amount: 7, To: successorCustody}))
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	result := f.export(1_000)
	require.Equal(t, amounts{alice: 1_000}, result.balances[replaytest.Coin])
	require.Equal(t, amounts{alice: forfeitedBonds}, result.compensation)
	require.Equal(t, 7, result.balances[replaytest.ORE][honestOwner])
}

func TestDistributeIsExactAndProportional(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total, claims := rapid.Uint64Max(protocol.AmountMax).Draw(t, "total"), amounts{}
		for index, claim := range rapid.SliceOfN(rapid.Uint64Range(1, protocol.AmountMax), 1, 40).Draw(t, "claims") {
			claims.add(ledger.Address{byte(index)}, claim)
		}
		claimWeights := claims.toWeights()
		shares := claimWeights.distribute(total)
		if shares.sum() != total {
			t.Fatalf("the shares sum to %d", shares.sum())
		}
		for owner, weight := range claimWeights {
			exact := new(big.Int).SetUint64(total)
			if floor := exact.Div(exact.Mul(exact, weight), claimWeights.sum()).Uint64(); shares[owner]-floor > 1 {
				t.Fatalf("a share is %d, expected %d or one more", shares[owner], floor)
			}
		}
	})
}

func TestSignersOfLaterTheftsForfeitUntilTheAuthorityIsReplaced(t *testing.T) {
	for _, isAuthorityReplaced := range []bool{false, true} {
		f := newTheftFixture(t)
		first, second := f.newTheft(thiefRecipient, 1), f.newTheft(thiefRecipient, 2)
		if isAuthorityReplaced {
			first.Operations = []ledger.Operation{{Authority: &f.frozen.chain.State().Signers().Active().Authority}}
		}
		for index := range f.genesis.Operators {
			second.Signers.Add(index)
		}
		f.applyBlock(first)
		f.applyBlock(second)
		result := computeRestitution(f.frozen, newBalanceSheet(&f.genesis.Catalog), f.genesis)
		require.Equal(t, !isAuthorityReplaced, result.isThief(honestOwner))
	}
}

func TestSweptDepositsKeepTheirWholeClaimsBesideRecycledCoins(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""))
	f.applyBlock(f.newTheft(thiefRecipient, 400_000))
	for _, depositor := range []ledger.Address{bob, thiefRecipient, carol, thiefRecipient} {
		f.applyBlock(f.NewDeposit(depositor, replaytest.Coin, 40_000, ""), f.newTheft(thiefRecipient, 40_000))
	}
	require.Equal(t, amounts{alice: forfeitedBonds - 20_000, bob: 10_000, carol: 10_000}, f.export(0).compensation)
}

func TestKeysOfAThiefKeepNoClaimAndMakeNoEntryInEitherRole(t *testing.T) {
	f, signingAddress := newTheftFixture(t), replaytest.SigningKey(1).Address()
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""), f.NewDeposit(signingAddress, replaytest.Coin, 400_000, ""))
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	result := f.export(0)
	require.Equal(t, amounts{alice: forfeitedBonds}, result.compensation)
	for _, successor := range []protocol.GenesisOperator{{Owner: signingAddress}, {Owner: alice, SigningKey: replaytest.OwnerKey(1).PublicKey()}} {
		require.ErrorContains(t, result.debitBonds([]protocol.GenesisOperator{successor}), "took part in the theft")
	}
}

func TestSubstituteOfAThiefKeepsNoClaimAndMakesNoEntry(t *testing.T) {
	f, owner, substitute := newTheftFixture(t), replaytest.OwnerKey(1).Address(), replaytest.SigningKey(9)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""), f.NewDeposit(substitute.Address(), replaytest.Coin, 400_000, ""),
		f.NewTransaction(owner, ledger.Operation{Substitute: ledger.NewSetSubstituteKey(f.genesis.ChainID, f.genesis.Custody.Address, owner, substitute)}))
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	result := f.export(0)
	require.Equal(t, amounts{alice: forfeitedBonds}, result.compensation)
	require.ErrorContains(t, result.debitBonds([]protocol.GenesisOperator{{Owner: alice, SigningKey: substitute.PublicKey()}}), "took part in the theft")
}

// The suspended key is the first of the authority, so every other key's index differs from its index among the active members.
func TestTheftDuringASuspensionForfeitsTheBondsOfItsSigners(t *testing.T) {
	genesis := replaytest.NewGenesis(10, 3)
	f := &theftFixture{replaytest.NewProducer(genesis), t, genesis, require.Value(newFrozenExchange(genesis))}
	chain := f.frozen.chain
	members := chain.State().Signers().Active().Members
	for len(chain.State().Signers().Active().Suspended) == 0 && f.Height() < 200 {
		var transactions []ledger.IncludedTransaction
		for _, batch := range chain.State().Payouts().Outstanding() {
			transactions = append(transactions, replaytest.IncludeBatch(batch))
		}
		for index, member := range members {
			heartbeat := protocol.Heartbeat{FinalHeight: chain.Final().Height, StateHash: chain.Final().StateHash}
			if index == 0 || (index <= 2 && f.Height() > 20) {
				heartbeat.StateHash[0]++
			}
			transactions = append(transactions, f.NewOperations(member.SigningKey.Address(), heartbeat))
		}
		f.applyBlock(transactions...)
	}
	set := chain.State().Signers().Active()
	require.Equal(t, []ledger.Address{members[0].Owner}, set.Suspended)

	theft := f.NewTransaction(genesis.Custody.Address, ledger.Operation{Transfer: &ledger.Transfer{To: thiefRecipient, Coin: "COIN", Amount: 1}})
	theft.AuthorityVersion = set.Version
	var expected []ledger.Address
	for _, member := range slices.Concat(members[:1], members[2:5], members[6:]) {
		index, _ := set.Authority.FindKey(member.SigningKey)
		theft.Signers.Add(index)
		expected = append(expected, member.Owner)
	}
	require.Equal(t, true, set.Authority.SumWeight(theft.Signers) >= set.Authority.Threshold)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""))
	f.applyBlock(theft)

	result := computeRestitution(f.frozen, newBalanceSheet(&genesis.Catalog), genesis)
	require.Equal(t, expected, chain.State().Theft().Signers)
	require.Equal(t, expected, result.buildReport().Thieves)
	require.Equal(t, amounts{alice: 8 * replaytest.Bond}, result.compensation)
	for _, member := range members {
		require.Equal(t, !slices.Contains(expected, member.Owner), result.balances[replaytest.KAL][member.Owner] == replaytest.Bond)
	}
}

func TestSealedBatchBehindATheftIsPaidAndForfeitsNoBond(t *testing.T) {
	for _, isInTheftBlock := range []bool{false, true} {
		f := newTheftFixture(t)
		f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 1_000_000, ""))
		for _, amount := range []uint64{10_000, 20_000} {
			f.applyBlock(f.NewOperations(alice, protocol.Withdraw{Amount: amount, To: bob}))
		}
		sealed := replaytest.IncludeBatch(f.frozen.chain.State().Payouts().Outstanding()[1])
		for index := range f.genesis.Operators {
			sealed.Signers.Add(index)
		}
		theft := f.newTheft(thiefRecipient, 500_000)
		watch := f.frozen.chain.State().WatchCustody()
		watch.ObserveFinalBlock(&ledger.Block{Transactions: []ledger.IncludedTransaction{theft, sealed}})
		require.Equal(t, 500_000, watch.UnsealedAmounts[replaytest.Coin])
		if isInTheftBlock {
			f.applyBlock(theft, sealed)
		} else {
			f.applyBlock(theft)
			f.applyBlock(sealed)
		}
		result := f.export(0)
		require.Equal(t, forfeitedBonds, result.forfeitedBonds)
		require.Equal(t, "980.000", result.coins[0].Owed)
	}
}

func TestPricesThatThievesReportDoNotValueTheClaims(t *testing.T) {
	f := newTheftFixture(t)
	transactions := []ledger.IncludedTransaction{f.NewDeposit(alice, replaytest.Coin, 4*forfeitedBonds, "")}
	for _, operator := range f.genesis.Operators[1:] {
		transactions = append(transactions, f.NewOperations(operator.Owner, protocol.PriceFeed{Prices: []uint64{1_000_000_000, 1, 0, 0, 0, 0}}))
	}
	f.applyBlock(transactions...)
	for range 50 {
		f.applyBlock()
	}
	require.Equal(t, 1, f.frozen.chain.State().Signers().Prices()[replaytest.KALUSD])
	f.applyBlock(f.newTheft(thiefRecipient, 4*forfeitedBonds), f.NewDeposit(thiefDepositor, replaytest.USD, 15_000, ""))
	require.Equal(t, amounts{alice: forfeitedBonds}, f.export(0).compensation)
}

func TestPriceCountsOnceItHasStoodForADay(t *testing.T) {
	for profile := range ledger.ProfileCount {
		genesis := replaytest.NewGenesis(4, 3)
		genesis.SetProfile(profile)
		history, previousPrice := newPriceHistory(genesis), uint64(4_000)
		addBlocks := func(price, durationMs uint64) {
			for range profile.CountBlocks(durationMs) {
				history.addPrices([protocol.MarketsMax]uint64{replaytest.KALCoin: price})
			}
		}
		for _, price := range []uint64{2_000, 9_000, 1_000} {
			addBlocks(price, ledger.DayMs)
			require.Equal(t, previousPrice, history.computeMedian(int(replaytest.KALCoin)))
			addBlocks(price, priceSampleIntervalMs)
			require.Equal(t, price, history.computeMedian(int(replaytest.KALCoin)))
			previousPrice = price
		}
	}
}

func TestCoveredFirstClaimsShareTheSurplus(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 3_996_000, ""), f.NewDeposit(bob, replaytest.USD, 1_000, ""))
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	// Bob's loss is 1 KAL, and he has a thousandth of the first claims.
	require.Equal(t, amounts{alice: 999 * 14_999, bob: 1_000 + 14_999}, f.export(3_996_000).compensation)
}

func TestLateDepositCannotInvalidateAnAcceptedEntry(t *testing.T) {
	f := newTheftFixture(t)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 400_000, ""))
	f.applyBlock(f.newTheft(thiefRecipient, 1))
	for range 2 {
		require.NoError(t, f.export(0).debitBonds([]protocol.GenesisOperator{{Owner: alice, Bond: initialTokens}}))
		require.ErrorContains(t, f.export(0).debitBonds([]protocol.GenesisOperator{{Owner: alice, Bond: initialTokens + forfeitedBonds}}), "owns only")
		f.applyBlock(f.NewDeposit(thiefDepositor, replaytest.Coin, 400_000, ""))
	}
}
