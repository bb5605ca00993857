package launch

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// RestitutionReport accounts for an export. Amounts are decimal text.
type RestitutionReport struct {
	TheftHeight        uint64           `json:"theft_height"`
	TheftTransactionID ledger.Hash      `json:"theft_transaction_id"`
	Thieves            []ledger.Address `json:"thieves"`
	Coins              []CoinReport     `json:"coins"`
	// LostValue is the value of the lost coins at the successor's initial prices. It and ForfeitedBonds
	// are amounts of the bond asset.
	LostValue        string `json:"lost_value"`
	ForfeitedBonds   string `json:"forfeited_bonds"`
	CompensatedCount int    `json:"compensated_count"`
	// UnknownRulesHeight, unless 0, is the block from which the exchange had rules that this software lacks.
	UnknownRulesHeight uint64 `json:"unknown_rules_height,omitzero"`
	// ReopenedMarkets lists the markets that a vote had halted. A genesis cannot hold a halt.
	ReopenedMarkets []string `json:"reopened_markets,omitempty"`
}

// CoinReport accounts for one coin: Owed + OwedLate = Restored + Lost.
type CoinReport struct {
	Coin string `json:"coin"`
	// Owed is the claims in the frozen state, and OwedLate those for later deposits.
	Owed     string `json:"owed"`
	OwedLate string `json:"owed_late"`
	Restored string `json:"restored"`
	Lost     string `json:"lost"`
}

// restitution computes the balances with which a frozen exchange continues.
//
// Tokens carry over. Every coin in the old custody account counts as lost, because the thieves control
// it. The coins paid into the new account, and then the thieves' bonds, cover the claims on lost coins
// in proportion, in two tranches: first the claims in the frozen state, then those for later deposits.
// The thieves can make later deposits themselves at no cost, so that tranche ranks last, is capped,
// and has no share in the surplus.
type restitution struct {
	state *exchange.State
	theft *event.Theft
	// successor has the initial prices that value the claims.
	successor *protocol.Catalog
	thieves   []ledger.Address
	// thiefAddresses has the thieves and the addresses of their signing keys.
	thiefAddresses []ledger.Address
	balances       balanceSheet
	coins          []CoinReport
	// Values are exact, in base units of the bond asset times priceProduct. Rounded ones would favour
	// dust accounts, and a surplus many times the losses would multiply that error.
	priceProduct *big.Int
	// claimValues holds the value of each address's claims in the frozen state.
	claimValues weights
	// lossValues holds, for each tranche, the value of the claims that no coin covers.
	lossValues     [trancheCount]weights
	forfeitedBonds uint64
	compensation   amounts
}

const (
	frozenTranche = iota
	lateTranche
	trancheCount
)

func computeRestitution(frozen *frozenExchange, paidIn balanceSheet, successor *protocol.Genesis) *restitution {
	r := &restitution{
		state: frozen.chain.State(), theft: frozen.getTheft(), thieves: frozen.thieves, balances: frozen.sumHoldings(),
		successor: &successor.Catalog, priceProduct: big.NewInt(1), claimValues: weights{}, lossValues: [trancheCount]weights{{}, {}},
	}
	r.thiefAddresses = slices.Concat(r.thieves, r.listThiefSigningAddresses())
	var coins []protocol.AssetID
	for index, asset := range r.state.Catalog().Assets {
		if coin := protocol.AssetID(index); asset.IsCoin {
			coins = append(coins, coin)
			r.priceProduct.Mul(r.priceProduct, r.getBondPrice(coin))
		}
	}
	for _, coin := range coins {
		r.restoreCoins(coin, r.collectClaims(frozen, coin, successor.Custody.Address), paidIn[coin])
	}
	for _, operator := range r.state.Signers().Operators() {
		if r.isThief(operator.Owner) {
			r.forfeitedBonds += operator.Bond
		} else {
			r.balances[r.state.Catalog().BondAsset].add(operator.Owner, operator.Bond)
		}
	}
	successorBonds := amounts{}
	for _, operator := range successor.Operators {
		successorBonds.add(operator.Owner, operator.Bond)
	}
	r.distributeForfeitedBonds(successorBonds)
	// Anyone can have sent tokens to the new custody address, which cannot have an exchange account.
	for _, balances := range r.balances {
		balances.addAll(successorBonds.toWeights().distribute(balances[successor.Custody.Address]))
		delete(balances, successor.Custody.Address)
	}
	return r
}

func (r *restitution) isThief(owner ledger.Address) bool {
	return slices.Contains(r.thieves, owner)
}

// listThiefSigningAddresses covers each thief's current key, its substitute, and its keys that still have a seat.
func (r *restitution) listThiefSigningAddresses() (addresses []ledger.Address) {
	for _, owner := range r.thieves {
		if operator, found := r.state.Signers().FindOperator(owner); found {
			addresses = append(addresses, operator.SigningKey.Address())
		}
		for _, set := range r.state.Signers().Sets() {
			if member, found := set.Elected().FindMember(owner); found {
				for _, key := range r.state.Signers().ListOperatorKeys(member) {
					addresses = append(addresses, key.Address())
				}
			}
		}
	}
	return addresses
}

// collectClaims voids the claims of the thieves and of newCustody, and reduces the others by what the theft paid their owners.
func (r *restitution) collectClaims(frozen *frozenExchange, coin protocol.AssetID, newCustody ledger.Address) [trancheCount]amounts {
	frozenClaims, lateClaims, recycledClaims := r.balances[coin], amounts{}, amounts{}
	recycledClaims.addAll(frozen.recycledDeposits[coin])
	lateClaims.addAll(frozen.lateDeposits[coin])
	for _, owner := range append([]ledger.Address{newCustody}, r.thiefAddresses...) {
		delete(frozenClaims, owner)
		delete(lateClaims, owner)
		delete(recycledClaims, owner)
	}
	for recipient, amount := range frozen.unsealedPayments[coin] {
		frozenClaims.subtract(recipient, lateClaims.subtract(recipient, recycledClaims.subtract(recipient, amount)))
	}
	// Coins that are deposited, taken and deposited again count once, so stolen coins raise the total only to custody's peak.
	peakBalance := frozen.lateBalanceMax[coin]
	lateClaims.addAll(recycledClaims.scaleDown(peakBalance - min(peakBalance, lateClaims.sum())))
	return [trancheCount]amounts{frozenTranche: frozenClaims, lateTranche: lateClaims}
}

// restoreCoins pays claims from the new custody account. What is left returns to those who paid it in.
func (r *restitution) restoreCoins(coin protocol.AssetID, claims [trancheCount]amounts, paidIn amounts) {
	balances, available, unitValue := amounts{}, paidIn.sum(), r.computeUnitValue(coin)
	for tranche, trancheClaims := range claims {
		restored := trancheClaims.scaleDown(available)
		available -= restored.sum()
		balances.addAll(restored)
		for owner, claim := range trancheClaims {
			r.lossValues[tranche].add(owner, claim-restored[owner], unitValue)
		}
	}
	for owner, claim := range claims[frozenTranche] {
		r.claimValues.add(owner, claim, unitValue)
	}
	catalog := r.state.Catalog()
	owed, owedLate, restored := claims[frozenTranche].sum(), claims[lateTranche].sum(), balances.sum()
	r.coins = append(r.coins, CoinReport{
		Coin: catalog.Assets[coin].Symbol, Owed: catalog.FormatAmount(coin, owed),
		OwedLate: catalog.FormatAmount(coin, owedLate),
		Restored: catalog.FormatAmount(coin, restored), Lost: catalog.FormatAmount(coin, owed+owedLate-restored),
	})
	balances.addAll(paidIn.toWeights().distribute(available))
	r.balances[coin] = balances
}

// getBondPrice returns the successor's initial price of the bond asset in coin.
func (r *restitution) getBondPrice(coin protocol.AssetID) *big.Int {
	market, _ := r.successor.FindPair(r.successor.BondAsset, coin) // Catalog.Validate requires this market.
	return new(big.Int).SetUint64(r.successor.Markets[market].InitialPrice)
}

// computeUnitValue returns the value of one base unit of coin.
func (r *restitution) computeUnitValue(coin protocol.AssetID) *big.Int {
	catalog := r.state.Catalog()
	value := new(big.Int).SetUint64(protocol.ComputeScale(catalog.Assets[catalog.BondAsset].Decimals))
	return value.Div(value.Mul(value, r.priceProduct), r.getBondPrice(coin))
}

// sumValues returns the sum of values in base units of the bond asset, rounded down and at most AmountMax.
func (r *restitution) sumValues(values weights) uint64 {
	total := values.sum()
	if !total.Div(total, r.priceProduct).IsUint64() {
		return protocol.AmountMax
	}
	return min(total.Uint64(), protocol.AmountMax)
}

func (r *restitution) distributeForfeitedBonds(successorBonds amounts) {
	surplus := r.forfeitedBonds - min(r.forfeitedBonds, r.sumValues(r.lossValues[frozenTranche]))
	r.compensation = r.lossValues[lateTranche].distribute(min(surplus, r.sumValues(r.lossValues[lateTranche])))
	// The first group that has a member takes all the rest, so that no token disappears.
	for _, group := range []weights{r.computeFirstClaimShares(r.forfeitedBonds - r.compensation.sum()), successorBonds.toWeights()} {
		r.compensation.addAll(group.distribute(r.forfeitedBonds - r.compensation.sum()))
	}
	r.balances[r.state.Catalog().BondAsset].addAll(r.compensation)
}

// computeFirstClaimShares returns the proportions in which the first claims divide amount of the bond asset: each gets its loss, and
// a part of the rest by its whole value. Dividing both at once rounds each share only once.
func (r *restitution) computeFirstClaimShares(amount uint64) weights {
	losses, surplus := r.lossValues[frozenTranche], new(big.Int).SetUint64(amount)
	if surplus.Sub(surplus.Mul(surplus, r.priceProduct), losses.sum()).Sign() <= 0 {
		return losses
	}
	shares, claimTotal := weights{}, r.claimValues.sum()
	for owner, claim := range r.claimValues {
		shares.add(owner, 1, new(big.Int).Mul(claim, surplus))
	}
	for owner, loss := range losses {
		shares.add(owner, 1, new(big.Int).Mul(loss, claimTotal))
	}
	return shares
}

// debitBonds takes the bond of each of successors from its balance, since an export creates no tokens.
// Compensation does not count: a deposit just before the irreversible handover can reduce it.
func (r *restitution) debitBonds(successors []protocol.GenesisOperator) error {
	catalog := r.state.Catalog()
	for _, operator := range successors {
		if slices.Contains(r.thiefAddresses, operator.Owner) || slices.Contains(r.thiefAddresses, operator.SigningKey.Address()) {
			return fmt.Errorf("the owner or the signing key of the entry of %s took part in the theft", operator.Owner)
		}
		if owned := r.balances[catalog.BondAsset][operator.Owner] - r.compensation[operator.Owner]; owned < operator.Bond {
			return fmt.Errorf("the entry of %s bonds %s %s, but that address owns only %s without its share of the forfeited bonds", operator.Owner,
				catalog.FormatAmount(catalog.BondAsset, operator.Bond), catalog.Assets[catalog.BondAsset].Symbol,
				catalog.FormatAmount(catalog.BondAsset, owned))
		}
		r.balances[catalog.BondAsset].subtract(operator.Owner, operator.Bond)
	}
	return nil
}

func (r *restitution) buildReport() *RestitutionReport {
	catalog, theft := r.state.Catalog(), r.theft
	var reopenedMarkets []string
	for market := range protocol.MarketID(len(catalog.Markets)) {
		if r.state.Signers().GetMarketRules(market).IsHalted && !r.state.Signers().GetMarketStatus(market).IsClosed {
			reopenedMarkets = append(reopenedMarkets, catalog.FormatMarket(market))
		}
	}
	return &RestitutionReport{
		TheftHeight: theft.Height, TheftTransactionID: theft.TransactionID, Thieves: r.thieves, Coins: r.coins,
		LostValue: catalog.FormatAmount(catalog.BondAsset,
			r.sumValues(r.lossValues[frozenTranche])+r.sumValues(r.lossValues[lateTranche])),
		ForfeitedBonds:   catalog.FormatAmount(catalog.BondAsset, r.forfeitedBonds),
		CompensatedCount: len(r.compensation), ReopenedMarkets: reopenedMarkets,
	}
}
