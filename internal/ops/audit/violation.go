package audit

import (
	"fmt"
	"maps"
	"slices"
)

// violationsPerPromiseMax bounds a report, since one fault can violate a promise in every later block.
const violationsPerPromiseMax = 100

// Promise names one of the six promises, or one of the three guarantees about custody.
type Promise string

// The promises.
const (
	// PromiseLimit says that the coins in open bids are within the collateral limit at every block boundary.
	PromiseLimit Promise = "P1"
	// PromiseRefundDeadline says that any excess is refunded on the ledger within 120 s of blocks.
	PromiseRefundDeadline Promise = "P2"
	// PromiseDeposits says that every deposit is credited or refunded exactly once, so every unit is accounted for.
	PromiseDeposits Promise = "P3"
	// PromiseCustody says that nothing leaves custody unless threshold-weight signatures match the replayed state.
	PromiseCustody Promise = "P4"
	// PromiseAgreement says that all live nodes publish the same state hash for each final block.
	PromiseAgreement Promise = "P5"
	// PromisePayouts says that payouts may be delayed, but are never duplicated or lost.
	PromisePayouts Promise = "P6"

	// GuaranteeControl says that a minority of the elected weight cannot come to control custody.
	GuaranteeControl Promise = "G1"
	// GuaranteeStake says that no change of membership or parameters leaves bids and their refunds uncovered by bonds.
	GuaranteeStake Promise = "G2"
	// GuaranteeCollateral says that slow, dead or unreachable nodes never lower the collateral.
	GuaranteeCollateral Promise = "G3"
)

// Violation is a promise broken at one height.
type Violation struct {
	Promise Promise `json:"promise"`
	Height  uint64  `json:"height"`
	Message string  `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at block %d: %s", v.Promise, v.Height, v.Message)
}

// violationLog keeps the first violations of each promise and counts all of them.
type violationLog struct {
	Violations []Violation
	Counts     map[Promise]int
}

func newViolationLog() *violationLog {
	return &violationLog{Violations: []Violation{}, Counts: map[Promise]int{}}
}

func (l *violationLog) addViolation(promise Promise, height uint64, format string, arguments ...any) {
	l.Counts[promise]++
	if l.Counts[promise] <= violationsPerPromiseMax {
		l.Violations = append(l.Violations, Violation{promise, height, fmt.Sprintf(format, arguments...)})
	}
}

func (l *violationLog) clone() *violationLog {
	return &violationLog{Violations: slices.Clone(l.Violations), Counts: maps.Clone(l.Counts)}
}
