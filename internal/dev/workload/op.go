package workload

import (
	"fmt"
	"strings"
)

// Op is the kind of a Line.
type Op uint8

// The operations of a trace. docs/scenarios.md describes them.
const (
	OpOrder Op = iota
	OpCancel
	OpSwap
	OpDeposit
	OpRawDeposit
	OpWithdraw

	OpPrice
	OpBond
	OpUnbond
	OpReplaceKey
	OpListToken
	OpCloseVenue

	OpFork
	OpKill
	OpRestart
	OpWipe
	OpLoseKey
	OpPause
	OpResume
	OpSlow
	OpPartition
	OpHeal
	OpDisconnectLedger
	OpReconnectLedger
	OpBackUp
	OpRestore
	OpCorrupt
	OpFillDisk
	OpFreeDisk
	OpMisbehave
	OpRestartLedger
	OpDestroyLedgerLeader
	OpHoldCustody
	OpReleaseCustody
	OpReplayCustody
	OpSteal
	OpFiller
	OpDownload
	OpExpect
	opCount
)

// field is a set of the JSON fields of a line.
type field uint32

const (
	fieldTrader field = 1 << iota
	fieldNode
	fieldID
	fieldAsset
	fieldMarket
	fieldSide
	fieldAmount
	fieldPrice
	fieldQuantity
	fieldTimeInForce
	fieldMemo
	fieldDelayMs
	fieldNodes
	fieldSides
	fieldDepth
	fieldMetric
	fieldCount
	fieldMarkets
	fieldMinimum
	// fieldTriggerPrice is optional for an order.
	fieldTriggerPrice
	fieldToken
	fieldPrices
)

// fieldNames is indexed by bit position.
var fieldNames = [...]string{
	"trader", "node", "id", "asset", "market", "side", "amount", "price", "quantity", "time_in_force", "memo",
	"delay_ms", "nodes", "sides", "depth", "metric", "count", "markets", "minimum", "trigger_price", "token", "prices",
}

var opSpecs = [opCount]struct {
	name   string
	fields field
}{
	OpOrder: {
		"order", fieldTrader | fieldID | fieldMarket | fieldSide | fieldPrice | fieldQuantity | fieldTimeInForce,
	},
	OpCancel:              {"cancel", fieldTrader | fieldID},
	OpSwap:                {"swap", fieldTrader | fieldMarkets | fieldAsset | fieldAmount | fieldMinimum},
	OpDeposit:             {"deposit", fieldTrader | fieldAsset | fieldAmount},
	OpRawDeposit:          {"raw_deposit", fieldTrader | fieldAsset | fieldAmount | fieldMemo},
	OpWithdraw:            {"withdraw", fieldTrader | fieldAsset | fieldAmount},
	OpPrice:               {"price", fieldMarket | fieldPrice},
	OpBond:                {"bond", fieldNode | fieldAmount},
	OpUnbond:              {"unbond", fieldNode},
	OpReplaceKey:          {"replace_key", fieldNode},
	OpListToken:           {"list_token", fieldToken | fieldTrader | fieldAmount | fieldPrices},
	OpCloseVenue:          {"close_venue", 0},
	OpFork:                {"fork", fieldDepth},
	OpKill:                {"kill", fieldNodes},
	OpRestart:             {"restart", fieldNodes},
	OpWipe:                {"wipe", fieldNodes},
	OpLoseKey:             {"lose_key", fieldNodes},
	OpPause:               {"pause", fieldNodes},
	OpResume:              {"resume", fieldNodes},
	OpSlow:                {"slow", fieldNodes | fieldDelayMs},
	OpPartition:           {"partition", fieldSides},
	OpHeal:                {"heal", 0},
	OpDisconnectLedger:    {"disconnect_ledger", fieldNodes},
	OpReconnectLedger:     {"reconnect_ledger", fieldNodes},
	OpBackUp:              {"back_up", fieldNodes},
	OpRestore:             {"restore", fieldNodes},
	OpCorrupt:             {"corrupt", fieldNodes},
	OpFillDisk:            {"fill_disk", fieldNodes},
	OpFreeDisk:            {"free_disk", fieldNodes},
	OpMisbehave:           {"misbehave", fieldNodes},
	OpRestartLedger:       {"restart_ledger", fieldDelayMs},
	OpDestroyLedgerLeader: {"destroy_ledger_leader", 0},
	OpHoldCustody:         {"hold_custody", 0},
	OpReleaseCustody:      {"release_custody", 0},
	OpReplayCustody:       {"replay_custody", 0},
	OpSteal:               {"steal", fieldNodes | fieldTrader | fieldAsset | fieldAmount},
	OpFiller:              {"filler", fieldCount},
	OpDownload:            {"download", fieldCount},
	OpExpect:              {"expect", fieldMetric},
}

func (o Op) String() string { return opSpecs[o].name }

// IsTrading reports whether a trader sends o.
func (o Op) IsTrading() bool { return o <= OpWithdraw }

// IsControl reports whether o is a fault or an expectation rather than an account's transaction.
func (o Op) IsControl() bool { return o >= OpFork }

func (o Op) has(fields field) bool { return opSpecs[o].fields&fields != 0 }

func parseOp(name string) (Op, error) {
	for op := range opCount {
		if strings.EqualFold(opSpecs[op].name, name) {
			return op, nil
		}
	}
	names := make([]string, opCount)
	for op := range opCount {
		names[op] = op.String()
	}
	return 0, fmt.Errorf("op %.40q is unknown, expected one of %s", name, strings.Join(names, ", "))
}
