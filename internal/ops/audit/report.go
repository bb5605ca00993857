package audit

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Report is the result of an audit.
type Report struct {
	// Violations lists the first 100 violations of each promise, and ViolationCount counts all.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
	// MissedDeadlines lists the latest 100 evictions whose refunds were late, also if a cause excuses that.
	// Evidence.P2 counts all.
	MissedDeadlines []MissedDeadline `json:"missed_deadlines"`
	// SkippedLineCount is set by the scenario runner.
	SkippedLineCount int    `json:"skipped_line_count"`
	FinalHeight      uint64 `json:"final_height"`
	// GenesisHash names the audited exchange, and StateHash is its replayed state at FinalHeight.
	GenesisHash   ledger.Hash `json:"genesis_hash"`
	StateHash     ledger.Hash `json:"state_hash"`
	ForkCount     int         `json:"fork_count"`
	RotationCount int         `json:"rotation_count"`
	// SignerCount counts the elected signers, and SuspendedCount those of them who are suspended.
	SignerCount    int `json:"signer_count"`
	SuspendedCount int `json:"suspended_count"`
	// PayoutCount counts the payouts that final blocks paid.
	PayoutCount       int `json:"payout_count"`
	UnpaidPayoutCount int `json:"unpaid_payout_count"`
	EvictedOrderCount int `json:"evicted_order_count"`
	// RefusedPayouts are among the unpaid ones. They are no violation, because P6 depends on the token.
	RefusedPayouts []RefusedPayout `json:"refused_payouts,omitempty"`

	WithdrawalLatencyBlocks Latency `json:"withdrawal_latency_blocks"`
	// RefundLatencyBlocks covers limit refunds.
	RefundLatencyBlocks             Latency `json:"refund_latency_blocks"`
	DepositRefundLatencyBlocks      Latency `json:"deposit_refund_latency_blocks"`
	ForkFreeWithdrawalLatencyBlocks Latency `json:"fork_free_withdrawal_latency_blocks"`
	ForkFreeRefundLatencyBlocks     Latency `json:"fork_free_refund_latency_blocks"`
	// UnusedTransferSlots sums the free slots of the blocks that left a sealed payout waiting.
	UnusedTransferSlots int `json:"unused_transfer_slots"`
	// Rejections counts the rejected operations by reason code.
	Rejections map[string]int `json:"rejections"`
	Evidence   Evidence       `json:"evidence"`

	// Payouts is in order of cause, and Blocks starts with the child of the genesis start block. AuditNetwork
	// omits the old ones unless Network.KeepsAllRecords is set.
	Payouts []PayoutRecord `json:"-"`
	Blocks  []BlockRecord  `json:"-"`
}

// MissedDeadline is an eviction whose last refund took longer than P2's deadline.
type MissedDeadline struct {
	Height      uint64 `json:"height"`
	RefundCount int    `json:"refund_count"`
	// LatencyBlocks is a lower bound while a refund is unpaid.
	LatencyBlocks  uint64 `json:"latency_blocks"`
	DeadlineBlocks int    `json:"deadline_blocks"`
	// LateBlocksByCause attributes each block past the deadline.
	LateBlocksByCause map[DelayCause]int `json:"late_blocks_by_cause"`
	// ExcusedBlocks names the blocks that LateBlocksByCause explains.
	ExcusedBlocks []ExcusedBlock `json:"excused_blocks,omitempty"`
}

// ExcusedBlock is a block that could not pay an eviction's refunds in time.
type ExcusedBlock struct {
	Height uint64     `json:"height"`
	Cause  DelayCause `json:"cause"`
}

// Latency summarizes the blocks from cause to payment of Count paid payouts, by nearest rank.
type Latency struct {
	Count int    `json:"count"`
	P50   uint64 `json:"p50"`
	P99   uint64 `json:"p99"`
	Max   uint64 `json:"max"`
}

// PayoutRecord is one payout that custody owes or has paid.
type PayoutRecord struct {
	ID          protocol.PayoutID
	Kind        protocol.PayoutKind
	To          ledger.Address
	Asset       protocol.AssetID
	Amount      uint64
	CauseHeight uint64
	// SealedHeight and PaidHeight are 0 until that has happened.
	SealedHeight uint64
	PaidHeight   uint64
	// IsRefused means that PaidHeight is the block in which the token refused the transfer, and made it claimable.
	IsRefused bool
	// IsLateRefund marks the refund of a deposit that arrived after a closing began to pay.
	IsLateRefund bool
	// CoveredValue is what G2 covers: the value, in the bond asset, of a limit refund that no price change caused.
	CoveredValue uint64
	// IsForkAffected means that a block after the cause, up to the payment, is in a replacement branch.
	IsForkAffected bool
}

// BlockRecord is the use of one block's transfer slots.
type BlockRecord struct {
	Height       uint64
	EncodedBytes int
	// TransferCount counts all transfers, and PayoutCount those out of custody.
	TransferCount int
	PayoutCount   int
	// WaitingCount counts the payouts that earlier blocks sealed and that are unpaid after this one.
	WaitingCount int
	// SignerCount and SuspendedCount are as in Report.
	SignerCount       int
	SuspendedCount    int
	EvictedOrderCount int
	// IsRotation means that the block changed custody's authority.
	IsRotation bool
}

// Evidence says how hard the audited chain exercised each promise.
type Evidence struct {
	P1 LimitEvidence      `json:"P1"`
	P2 RefundEvidence     `json:"P2"`
	P3 DepositEvidence    `json:"P3"`
	P4 CustodyEvidence    `json:"P4"`
	P5 AgreementEvidence  `json:"P5"`
	P6 PayoutEvidence     `json:"P6"`
	G1 ControlEvidence    `json:"G1"`
	G2 StakeEvidence      `json:"G2"`
	G3 CollateralEvidence `json:"G3"`
}

// LimitEvidence is the evidence for P1.
type LimitEvidence struct {
	CheckedBlockCount   int     `json:"checked_block_count"`
	HeldToLimitRatioMax float64 `json:"held_to_limit_ratio_max"`
	// StalePriceBlockCount counts the blocks whose limit rests on an old price, and so may exceed the
	// collateral's real value. StalePriceRanges lists the latest 100 runs of them.
	StalePriceBlockCount int           `json:"stale_price_block_count"`
	StalePriceRanges     []HeightRange `json:"stale_price_ranges,omitempty"`
}

// RefundEvidence is the evidence for P2.
type RefundEvidence struct {
	// EvictionCount counts the blocks that evicted bids.
	EvictionCount         int `json:"eviction_count"`
	RefundCount           int `json:"refund_count"`
	RefundsPerEvictionMax int `json:"refunds_per_eviction_max"`
	// MissedDeadlineCount counts the evictions whose last refund was late, with or without a cause.
	MissedDeadlineCount int `json:"missed_deadline_count"`
	// LateBlocksByCause attributes each block by which an eviction's last refund missed the deadline.
	LateBlocksByCause map[DelayCause]int `json:"late_blocks_by_cause"`
}

// DepositEvidence is the evidence for P3. Deposits after a theft are neither credited nor refunded.
type DepositEvidence struct {
	DepositCount           int `json:"deposit_count"`
	CreditedCount          int `json:"credited_count"`
	RefundedCount          int `json:"refunded_count"`
	BalanceComparisonCount int `json:"balance_comparison_count"`
}

// CustodyEvidence is the evidence for P4.
type CustodyEvidence struct {
	CustodyTransactionCount   int     `json:"custody_transaction_count"`
	TransferCount             int     `json:"transfer_count"`
	CheckpointCount           int     `json:"checkpoint_count"`
	WeightToThresholdRatioMin float64 `json:"weight_to_threshold_ratio_min"`
	// TokenLogCount counts the tokens' logs of deposits and payments that an EVM endpoint has supplied.
	TokenLogCount int `json:"token_log_count,omitempty"`
}

// AgreementEvidence is the evidence for P5.
type AgreementEvidence struct {
	// ComparedHashCount is the sum of the next three counts.
	ComparedHashCount  int `json:"compared_hash_count"`
	AttestationCount   int `json:"attestation_count"`
	HeartbeatCount     int `json:"heartbeat_count"`
	ServedBlockCount   int `json:"served_block_count"`
	AttestingNodeCount int `json:"attesting_node_count"`
	// FaultyHashCount counts the wrong hashes from Conditions.FaultyKeys.
	FaultyHashCount int `json:"faulty_hash_count"`
	// UnavailableNodes holds, by URL, why a node's hashes could not be read.
	UnavailableNodes map[string]string `json:"unavailable_nodes,omitempty"`
}

// PayoutEvidence is the evidence for P6.
type PayoutEvidence struct {
	UnpaidPayoutCountMax int `json:"unpaid_payout_count_max"`
	// TransfersInFlightAtRotationMax counts the old set's unexecuted transfers when a rotation was sealed.
	TransfersInFlightAtRotationMax int                `json:"transfers_in_flight_at_rotation_max"`
	UnusedSlotsByCause             map[DelayCause]int `json:"unused_slots_by_cause"`
	// ClaimedCount counts the refused payouts that claimPayment has paid. The latencies omit them.
	ClaimedCount int `json:"claimed_count,omitempty"`
}

// ControlEvidence is the evidence for G1.
type ControlEvidence struct {
	// CheckedBlockCount counts the blocks under rules that give the guarantees.
	CheckedBlockCount int `json:"checked_block_count"`
	// ThresholdToElectedRatioMin is the least share of the elected weight that could move coins.
	ThresholdToElectedRatioMin float64 `json:"threshold_to_elected_ratio_min"`
}

// StakeEvidence is the evidence for G2.
type StakeEvidence struct {
	// ExposedToStakeRatioMax compares bids and covered refunds with the least bond that a theft would forfeit.
	ExposedToStakeRatioMax float64 `json:"exposed_to_stake_ratio_max"`
	ParameterChangeCount   int     `json:"parameter_change_count"`
}

// CollateralEvidence is the evidence for G3.
type CollateralEvidence struct {
	// SuspensionBlockCount counts the blocks after which a signer was suspended.
	SuspensionBlockCount int `json:"suspension_block_count"`
	EndedSeatCount       int `json:"ended_seat_count"`
}
