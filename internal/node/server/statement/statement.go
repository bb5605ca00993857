package statement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// MovementsMax bounds the memory of a statement, whose CSV takes about 200 bytes for each movement.
const MovementsMax = 150_000

// IndivisibleMovementsMax replaces MovementsMax if all movements have one block time, which no period can divide. It covers a fill for
// each operation of the largest block of ledger.ProfileFast, and stays within the 96 MiB that a client reads.
const IndivisibleMovementsMax = 400_000

// TooLargeError means that the period has more than MovementsMax movements.
type TooLargeError struct {
	// SplitMs divides the period into two that each have a movement. It is 0 if one millisecond alone has too many.
	SplitMs uint64
	// IsReplay says that the cause is instead the length of the replay, which a snapshot at SplitMs divides.
	IsReplay bool
}

func (e *TooLargeError) Error() string {
	if e.IsReplay {
		return fmt.Sprintf("the period needs a long replay; ask for the periods before and from the time %d", e.SplitMs)
	}
	if e.SplitMs == 0 {
		return fmt.Sprintf("one block time of the period has more than %d rows; read the account's fills instead", IndivisibleMovementsMax)
	}
	return fmt.Sprintf("the statement has more than %d rows; ask for the periods before and from the time %d", MovementsMax, e.SplitMs)
}

// Request names an account and the final blocks whose time is from FromMs to ToMs, inclusive.
type Request struct {
	Owner        ledger.Address
	FromMs, ToMs uint64
}

// Totals holds an account's available plus held amount of each asset.
type Totals [protocol.AssetsMax]uint64

// Statement satisfies: opening plus the movements equals closing.
type Statement struct {
	Request
	// openingHeight and closingHeight are the blocks after which the balances were opening and closing.
	openingHeight, closingHeight uint64
	opening, closing             Totals
	// movements is in ascending order of height.
	movements []movement
	// sameTimeCount of the first movements are known to have one block time.
	sameTimeCount int
}

// checkSize returns a *TooLargeError that splits the period at the first movement beyond MovementsMax, if there is one, or after the first block time.
func (s *Statement) checkSize() error {
	if len(s.movements) <= MovementsMax {
		return nil
	}
	for s.sameTimeCount < len(s.movements) && s.movements[s.sameTimeCount].TimestampMs == s.movements[0].TimestampMs {
		s.sameTimeCount++
	}
	switch {
	case s.sameTimeCount < len(s.movements):
		s.sortMovements()
		return &TooLargeError{SplitMs: max(s.movements[MovementsMax].TimestampMs, s.movements[0].TimestampMs+1)}
	case len(s.movements) > IndivisibleMovementsMax:
		return &TooLargeError{}
	default:
		return nil
	}
}

func (s *Statement) sortMovements() {
	slices.SortStableFunc(s.movements, func(a, b movement) int { return cmp.Compare(a.Height, b.Height) })
}

// separateAllocations corrects a statement that opens with the genesis state. No balance existed before the launch,
// so the allocations become movements of the exchange's first block, and an earlier period has none.
func (s *Statement) separateAllocations(firstBlock history.Origin) {
	var allocations []movement
	for asset, amount := range s.opening {
		if s.closingHeight < firstBlock.Height {
			s.closing[asset] = 0
		} else if amount > 0 {
			allocations = append(allocations, movement{Origin: firstBlock, kind: "allocation", asset: protocol.AssetID(asset), amount: amount})
		}
	}
	s.opening, s.movements = Totals{}, append(allocations, s.movements...)
}

// movement is one change of a total.
type movement struct {
	history.Origin
	kind    string
	asset   protocol.AssetID
	amount  uint64
	isDebit bool
	// The other fields are optional.
	fill         *history.Fill
	payout       *history.Payout
	counterparty ledger.Address
}

// getChange returns what m adds to a total, modulo 2^64.
func (m *movement) getChange() uint64 {
	if m.isDebit {
		return -m.amount
	}
	return m.amount
}

// listMovements returns what records do to owner's totals.
func listMovements(catalog *protocol.Catalog, owner ledger.Address, records *history.Records) (movements []movement) {
	for _, deposit := range records.Deposits {
		if deposit.Beneficiary == owner {
			movements = append(movements, movement{
				Origin: deposit.Origin, kind: "deposit", asset: deposit.Asset, amount: deposit.Amount, counterparty: deposit.From,
			})
		}
	}
	for _, transfer := range records.TokenTransfers {
		moved := movement{Origin: transfer.Origin, kind: "transfer", asset: transfer.Asset, amount: transfer.Amount}
		switch owner {
		case transfer.To:
			moved.counterparty = transfer.From
		case transfer.From:
			moved.counterparty = transfer.To
			moved.isDebit = true
		default:
			continue
		}
		movements = append(movements, moved)
	}
	for index := range records.Fills {
		if records.Fills[index].Owner == owner {
			movements = appendFill(movements, catalog, records.Fills[index])
		}
	}
	for _, adjustment := range records.Adjustments {
		if effect := adjustmentEffects[adjustment.Kind]; adjustment.Owner == owner {
			movements = append(movements, movement{
				Origin: adjustment.Origin, kind: effect.kind, asset: adjustment.Asset, amount: adjustment.Amount, isDebit: effect.isDebit,
			})
		}
	}
	// A refunded deposit is listed twice: as it arrived, and as this payout.
	for _, queued := range records.Queued {
		if queued.Owner == owner {
			movements = append(movements, movement{
				Origin: queued.Origin, kind: queued.Kind.String(), asset: queued.Asset, amount: queued.Amount, isDebit: true,
				payout: new(queued), counterparty: queued.To,
			})
		}
	}
	return movements
}

var adjustmentEffects = map[history.AdjustmentKind]struct {
	kind    string
	isDebit bool
}{
	history.AdjustmentAccountFee:  {"account_fee", true},
	history.AdjustmentBond:        {"bond", true},
	history.AdjustmentBondRelease: {"bond_release", false},
	history.AdjustmentFeeClaim:    {"fee_claim", false},
	history.AdjustmentIssuance:    {"issuance", false},
	history.AdjustmentRelayFee:    {"relay_fee", true},
	history.AdjustmentRelayIncome: {"relay_income", false},
}

// appendFill appends what the owner of fill paid, what it received, and the fee on that.
func appendFill(movements []movement, catalog *protocol.Catalog, fill history.Fill) []movement {
	side, market := fill.GetSide(), catalog.Markets[fill.Market]
	paid := movement{Origin: fill.Origin, kind: side.String(), asset: market.Coin, amount: fill.Value, fill: &fill}
	received := movement{Origin: fill.Origin, kind: side.String(), asset: market.Token, amount: fill.Quantity, fill: &fill}
	if side == protocol.Sell {
		paid, received = received, paid
	}
	paid.isDebit = true
	movements = append(movements, paid, received)
	if fill.Fee == 0 {
		return movements
	}
	return append(movements, movement{Origin: fill.Origin, kind: "fee", asset: received.asset, amount: fill.Fee, isDebit: true, fill: &fill})
}
