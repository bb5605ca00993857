package protocol

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// SignersMax is the largest signer set.
	SignersMax = 100

	blocksMax = 1 << 24
)

// Parameter identifies a value that genesis sets and that a vote can change.
type Parameter uint8

// The parameters. Their numbers are part of the wire format of Vote.
const (
	// RulesVersion selects the rules of the state machine.
	RulesVersion Parameter = iota
	// MakerFeeBasisPoints is the fee on what the resting order of a trade receives.
	MakerFeeBasisPoints
	// TakerFeeBasisPoints is the fee on what the incoming order of a trade receives.
	TakerFeeBasisPoints
	// AccountShareBasisPoints is the share of the limit that one account's bids may hold.
	AccountShareBasisPoints
	// PriceBandBasisPoints is how far through the market a market order or a memo order may go.
	PriceBandBasisPoints
	// CustodyCap is the value of all coins in custody, in base units of the bond asset, above which
	// deposits are refunded; 0 sets no cap.
	CustodyCap
	// PayoutQueueMax is the queue length from which only accounts with no queued payout may add one.
	PayoutQueueMax
	// ThresholdBasisPoints is the share of the weight that a custody transaction must exceed.
	ThresholdBasisPoints
	// MarginBasisPoints is the healthy weight above the threshold that suspensions restore.
	MarginBasisPoints
	// BondMin is the smallest bond of a candidate, in base units of the bond asset.
	BondMin
	// SignersMin is the size below which the signer set never shrinks.
	SignersMin
	// HeartbeatIntervalBlocks is the number of blocks between a node's heartbeats.
	HeartbeatIntervalBlocks
	// LagBlocksMax is the largest lag at which a heartbeat is healthy.
	LagBlocksMax
	// SilenceBlocks is how long a signer may send no heartbeat before it can be suspended.
	SilenceBlocks
	// CooldownBlocks is how long a first suspension lasts at least.
	CooldownBlocks
	// ReweightIntervalBlocks is the age that a set must reach before changed bonds alone rotate it.
	ReweightIntervalBlocks
	// UnbondingBlocks is how long a bond stays locked after its operator's exit is final.
	UnbondingBlocks
	// FeedFreshBlocks is how long a price feed counts toward the median.
	FeedFreshBlocks
	// SuspensionBasisPoints is the largest share of the elected weight that may be suspended at once.
	SuspensionBasisPoints
	// NoticeBlocks is the time that traders get to withdraw before a change of their protection. It
	// is also the period of AdmissionBasisPoints.
	NoticeBlocks
	// AdmissionBasisPoints is the share of the seats that new operators may take in NoticeBlocks.
	AdmissionBasisPoints
	// FreezeBlocks is how long the oldest batch may stay unpaid before matching stops.
	FreezeBlocks
	// AccountsMax bounds the number of exchange accounts.
	AccountsMax
	// OrdersMax bounds the number of resting orders.
	OrdersMax
	// SnapshotIntervalBlocks is the largest number of blocks between snapshot heights.
	SnapshotIntervalBlocks
	// SnapshotIntervalOperations is the number of operations that brings a snapshot height forward.
	SnapshotIntervalOperations
	// CheckpointIntervalBlocks is the largest number of blocks between the checkpoints that custody publishes.
	CheckpointIntervalBlocks
	// WeightMax caps a signer's weight, in base units of the bond asset. 0 keeps the cap, which starts
	// at twice the median bond.
	WeightMax
	// OperationFee is what an account pays to the relay of each of its bundled operations, and WithdrawalFee what the relay of a batch
	// gets for each transfer. Both are in base units of the bond asset, and apply only on an EVM chain.
	OperationFee
	WithdrawalFee
	// CustodyCapBasisPoints is a second CustodyCap, as a multiple of the least bonds that a theft forfeits; 0 sets no cap.
	CustodyCapBasisPoints
	// ClosingNoticeBlocks is the notice of a vote that sets VenueClosed.
	ClosingNoticeBlocks
	// VenueClosed is 0 in every genesis. Setting it to 1 closes the exchange for good.
	VenueClosed
	// ExchangeIDRequired is 1 if every operation must have Conditions.ExchangeID, as on the successor of another exchange.
	ExchangeIDRequired
	// ParameterCount is the number of parameters.
	ParameterCount
)

// parameterSpecs holds each parameter's range and vote rule, and its default in a new genesis. Periods count
// the blocks of ledger.ProfileStandard.
var parameterSpecs = [ParameterCount]struct {
	name                             string
	defaultValue, valueMin, valueMax uint64
	voteRule                         voteRule
}{
	RulesVersion:               {"rules_version", SupportedRulesVersion, 1, 1 << 16, withNotice},
	MakerFeeBasisPoints:        {"maker_fee_basis_points", 10, 0, 1_000, noticeForLargeRise},
	TakerFeeBasisPoints:        {"taker_fee_basis_points", 20, 0, 1_000, noticeForLargeRise},
	AccountShareBasisPoints:    {"account_share_basis_points", 2_500, 1, BasisPointsPerUnit, noticeForLargeChange},
	PriceBandBasisPoints:       {"price_band_basis_points", 1_000, 1, BasisPointsPerUnit, noticeForLargeChange},
	CustodyCap:                 {"custody_cap", 0, 0, AmountMax, withoutNotice},
	PayoutQueueMax:             {"payout_queue_max", 200_000, 1, 10_000_000, notAboveGenesis},
	ThresholdBasisPoints:       {"threshold_basis_points", 7_000, 5_000, 9_000, notBelowGenesis},
	MarginBasisPoints:          {"margin_basis_points", 500, 0, 900, notBelowGenesis},
	BondMin:                    {"bond_min", 1_000_000, 1, AmountMax, withNotice},
	SignersMin:                 {"signers_min", 25, 1, SignersMax, notBelowGenesis},
	HeartbeatIntervalBlocks:    {"heartbeat_interval_blocks", 10, 2, 100, notAboveGenesis},
	LagBlocksMax:               {"lag_blocks_max", 3, 2, 12, withoutNotice},
	SilenceBlocks:              {"silence_blocks", 60, 10, blocksMax, noticeForLargeChange},
	CooldownBlocks:             {"cooldown_blocks", 200, 1, blocksMax, noticeForLargeChange},
	ReweightIntervalBlocks:     {"reweight_interval_blocks", 1_200, 1, blocksMax, noticeForLargeChange},
	UnbondingBlocks:            {"unbonding_blocks", 201_600, 1, blocksMax, notBelowGenesis},
	FeedFreshBlocks:            {"feed_fresh_blocks", 40, 2, blocksMax, notAboveGenesis},
	SuspensionBasisPoints:      {"suspension_basis_points", 1_000, 0, 2_500, notAboveGenesis},
	NoticeBlocks:               {"notice_blocks", 28_800, 1, blocksMax, notBelowGenesis},
	AdmissionBasisPoints:       {"admission_basis_points", 1_000, 0, BasisPointsPerUnit, notAboveGenesis},
	FreezeBlocks:               {"freeze_blocks", 1_200, 10, blocksMax, notAboveGenesis},
	AccountsMax:                {"accounts_max", 2_000_000, 1, 1 << 30, notAboveGenesis},
	OrdersMax:                  {"orders_max", 250_000, 1, 1 << 30, notAboveGenesis},
	SnapshotIntervalBlocks:     {"snapshot_interval_blocks", 1_000, 1, blocksMax, notAboveGenesis},
	SnapshotIntervalOperations: {"snapshot_interval_operations", 500_000, 1, 1 << 40, notAboveGenesis},
	CheckpointIntervalBlocks:   {"checkpoint_interval_blocks", 10, 1, blocksMax, notAboveGenesis},
	WeightMax:                  {"weight_max", 0, 0, AmountMax, withNotice},
	OperationFee:               {"operation_fee", 0, 0, AmountMax, noticeForLargeChange},
	WithdrawalFee:              {"withdrawal_fee", 0, 0, AmountMax, noticeForLargeChange},
	CustodyCapBasisPoints:      {"custody_cap_basis_points", 0, 0, 1_000 * BasisPointsPerUnit, withNotice},
	ClosingNoticeBlocks:        {"closing_notice_blocks", 864_000, 1, blocksMax, notBelowGenesis},
	VenueClosed:                {"venue_closed", 0, 0, 1, withClosingNotice},
	ExchangeIDRequired:         {"exchange_id_required", 0, 0, 1, notBelowGenesis},
}

var parameterNames = func() (names enumNames[Parameter]) {
	for _, spec := range parameterSpecs {
		names = append(names, spec.name)
	}
	return names
}()

// ParseParameter returns the parameter with the given name, such as "taker_fee_basis_points".
func ParseParameter(name string) (Parameter, error) { return parameterNames.parse("parameter", name) }

func (p Parameter) String() string { return parameterNames.format(p) }

// ValidateValue returns an error unless p exists and value is in its range in profile.
func (p Parameter) ValidateValue(value uint64, profile ledger.Profile) error {
	return p.validateRange(value, profile, math.MaxUint64)
}

// ValidateGenesisValue is ValidateValue with the minimum block counts of ledger.ProfileStandard, which test networks use in every profile.
func (p Parameter) ValidateGenesisValue(value uint64, profile ledger.Profile) error {
	return p.validateRange(value, profile, 0)
}

// validateRange lowers the minimum of profile to allowedValue, but not below that of parameterSpecs.
func (p Parameter) validateRange(value uint64, profile ledger.Profile, allowedValue uint64) error {
	if p >= ParameterCount {
		return fmt.Errorf("parameter number %d is unknown", uint8(p))
	}
	valueMin, valueMax := p.ComputeRange(profile)
	if valueMin = max(min(valueMin, allowedValue), parameterSpecs[p].valueMin); value < valueMin || value > valueMax {
		return fmt.Errorf("parameter %s is %d, expected %d to %d", p, value, valueMin, valueMax)
	}
	return nil
}

// Parameters holds the value of each Parameter. Its JSON form is an object keyed by name.
type Parameters [ParameterCount]uint64

// MarshalJSON implements json.Marshaler.
func (p Parameters) MarshalJSON() ([]byte, error) {
	values := make(map[string]uint64, len(p))
	for index, name := range parameterNames[:p.CountDefined()] {
		values[name] = p[index]
	}
	return json.Marshal(values)
}

// UnmarshalJSON implements json.Unmarshaler. Every parameter of the rules version must be present,
// so that the meaning of a genesis file never depends on the defaults of the software that reads it.
func (p *Parameters) UnmarshalJSON(encoded []byte) error {
	var values map[string]*uint64
	if err := json.Unmarshal(encoded, &values); err != nil {
		return fmt.Errorf("parameters: %w", err)
	}
	*p = NewDefaultParameters()
	// The first iteration reads RulesVersion, which sets the number of iterations.
	for parameter := RulesVersion; parameter < p.CountDefined(); parameter++ {
		name := parameter.String()
		if values[name] == nil {
			return fmt.Errorf("parameter %s is missing", name)
		}
		p[parameter] = *values[name]
		delete(values, name)
	}
	if len(values) > 0 {
		return fmt.Errorf("parameter %.40q is unknown in rules version %d", slices.Sorted(maps.Keys(values))[0], p[RulesVersion])
	}
	p.ResetUndefined()
	return nil
}
