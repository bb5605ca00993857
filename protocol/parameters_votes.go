package protocol

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// BallotLifetimeMs is how long a vote, an approval or the support for an expulsion counts, in blocks of the profile.
	BallotLifetimeMs = ledger.DayMs
	// feeRiseBasisPointsMax is how far a fee may exceed its genesis value without notice.
	feeRiseBasisPointsMax = 100
)

// voteRule restricts the votes on a parameter. Each range refers to the genesis value, so that
// repeated votes cannot widen it. journal/ballots.md gives the reason for each parameter's rule.
type voteRule uint8

const (
	withNotice voteRule = iota
	// notBelowGenesis and notAboveGenesis also need notice.
	notBelowGenesis
	notAboveGenesis
	// noticeForLargeRise needs notice for a rise to more than feeRiseBasisPointsMax above the genesis value.
	noticeForLargeRise
	// noticeForLargeChange needs notice for a fall below half of the genesis value, or a rise above twice it.
	noticeForLargeChange
	withoutNotice
	// withClosingNotice needs ClosingNoticeBlocks for a value of 1. A vote for 0 only replaces a scheduled closing.
	withClosingNotice
)

// ComputeNoticeBlocks returns by how many blocks a vote that changes the existing parameter p from its current value
// to value must pass before it takes effect.
func (p Parameter) ComputeNoticeBlocks(value uint64, current, genesis *Parameters) uint64 {
	switch {
	case !p.needsNotice(value, current, genesis):
		return 1
	case parameterSpecs[p].voteRule == withClosingNotice:
		return current[ClosingNoticeBlocks]
	default:
		return current[NoticeBlocks]
	}
}

func (p Parameter) needsNotice(value uint64, current, genesis *Parameters) bool {
	switch parameterSpecs[p].voteRule {
	case withoutNotice:
		return false
	case withClosingNotice:
		return value != 0
	case noticeForLargeRise:
		return value > max(current[p], genesis[p]+feeRiseBasisPointsMax)
	case noticeForLargeChange:
		return value < min(current[p], genesis[p]/2) || value > max(current[p], 2*genesis[p])
	default:
		return true
	}
}

// ValidateVotedValue is ValidateValue, and also refuses a value that protects traders less than
// the one in genesis.
func (p Parameter) ValidateVotedValue(value uint64, genesis *Parameters, profile ledger.Profile) error {
	if p >= ParameterCount {
		return p.ValidateValue(value, profile)
	}
	if err := p.validateRange(value, profile, genesis[p]); err != nil {
		return err
	}
	switch rule := parameterSpecs[p].voteRule; {
	case rule == notBelowGenesis && value < genesis[p]:
		return fmt.Errorf("parameter %s is %d, expected at least its genesis value %d", p, value, genesis[p])
	case rule == notAboveGenesis && value > genesis[p]:
		return fmt.Errorf("parameter %s is %d, expected at most its genesis value %d", p, value, genesis[p])
	default:
		return nil
	}
}
