package audit

import (
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// tradeKey is a key that may trade for an account.
type tradeKey struct{ Account, Key ledger.Address }

// tradeKeyBook holds the expiry height of each grant.
type tradeKeyBook map[tradeKey]uint64

func (b tradeKeyBook) deleteExpiredGrants(height uint64) {
	maps.DeleteFunc(b, func(_ tradeKey, expiryHeight uint64) bool { return expiryHeight < height })
}

// auditKeyRotation books a set_authority of account.
func (a *Auditor) auditKeyRotation(account ledger.Address) {
	if parameters := a.getRegistry().Parameters(); parameters[protocol.RulesVersion] >= protocol.KeyRotationRulesVersion {
		maps.DeleteFunc(a.TradeKeys, func(grant tradeKey, _ uint64) bool { return grant.Account == account })
	}
}

// checkDelegation checks the grant behind an accepted operation. Only its orders are booked, so
// anything else that it moved fails a balance check.
func (a *Auditor) checkDelegation(used tradeKey) {
	if a.TradeKeys[used] < a.getHead().Height || a.Expiries.hasPassed(a.Expiries.GrantTimes[used]) {
		a.addViolation(PromiseDeposits, "%s acted for account %s without a valid trade key", used.Key, used.Account)
	}
}

// checkTrades checks that no trade happens while custody is frozen, and that each fee is the exact
// fee rounded either way.
func (a *Auditor) checkTrades(trades []event.Trade) {
	head, parameters := a.getHead(), a.getRegistry().Parameters()
	sealedHeight := head.NextBatch.SealedHeight
	isFrozen := sealedHeight != 0 && head.Height-sealedHeight >= parameters[protocol.FreezeBlocks]
	if isFrozen && len(trades) > 0 && a.getRules().hasGuarantees {
		a.addViolation(PromisePayouts, "orders were matched although the batch of block %d is unpaid", sealedHeight)
	}
	for index := range trades {
		trade := &trades[index]
		takerReceived, makerReceived := trade.Quantity, trade.Value
		if trade.TakerSide == protocol.Sell {
			takerReceived, makerReceived = makerReceived, takerReceived
		}
		a.checkFee(&trade.Taker, takerReceived, parameters[protocol.TakerFeeBasisPoints])
		a.checkFee(&trade.Maker, makerReceived, parameters[protocol.MakerFeeBasisPoints])
	}
}

func (a *Auditor) checkFee(party *event.TradeParty, received, basisPoints uint64) {
	if party.Fee != protocol.MulDivFloor(received, basisPoints, protocol.BasisPointsPerUnit) &&
		party.Fee != protocol.MulDivCeil(received, basisPoints, protocol.BasisPointsPerUnit) {
		a.addViolation(PromiseDeposits, "%s paid a fee of %d base units on %d, expected %d basis points",
			party.Owner, party.Fee, received, basisPoints)
	}
}

// matchingPause follows the halts of the ledger.
type matchingPause struct {
	// TimestampMs is that of the latest block whose rules pause after a halt, and LastHeight the last block of the latest pause.
	TimestampMs, LastHeight uint64
}

// checkPause checks that no order trades in a block that ends a halt, or in the 6 blocks and 9 s of blocks after it.
func (a *Auditor) checkPause(events *event.Block) {
	if !a.getRules().pausesAfterHalt {
		return
	}
	header := &events.Source.Header
	if gapMs := max(15*ledger.SecondMs, 5*header.IntervalMs); a.Pause.TimestampMs != 0 && header.TimestampMs >= a.Pause.TimestampMs+gapMs {
		a.Pause.LastHeight = header.Height + max(6, a.genesis.Profile().CountBlocks(9*ledger.SecondMs))
	}
	a.Pause.TimestampMs = header.TimestampMs
	if header.Height <= a.Pause.LastHeight && len(events.Trades) > 0 {
		a.addViolation(PromiseDeposits, "orders were matched in the pause after a halt, which ends with block %d", a.Pause.LastHeight)
	}
}
