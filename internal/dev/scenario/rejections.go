package scenario

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// listAdmissionRejections returns the reasons for the rejected approvals, key registrations and listing votes of a block.
// The runner sends those without knowing who signs by then, or how a fork will order them.
// It includes what nodes send by themselves, such as a post that arrives after its signer was suspended.
func listAdmissionRejections(events *event.Block) (reasons []protocol.Reason) {
	for _, rejection := range events.Rejections {
		transaction := &events.Source.Transactions[rejection.Cause.TransactionIndex]
		if transaction.Lane == protocol.LaneNode || transaction.Lane == protocol.LaneSignatures {
			reasons = append(reasons, rejection.Reason)
			continue
		}
		switch decoded, _ := protocol.DecodeOperation(transaction.Operations[rejection.Cause.OperationIndex].Data); decoded.(type) {
		case protocol.Approve, protocol.ApproveBond, protocol.SetSigningKey, protocol.ListingVote:
			reasons = append(reasons, rejection.Reason)
		}
	}
	return reasons
}

// separateAdmissionRejections leaves in the report's Rejections only what the trace's own lines caused.
func (r *runner) separateAdmissionRejections() {
	r.report.AdmissionRejections = map[string]int{}
	for _, reasons := range r.observer.admissionRejections[:r.report.FinalHeight] {
		for _, reason := range reasons {
			code := reason.String()
			r.report.AdmissionRejections[code]++
			r.report.Rejections[code]--
			if r.report.Rejections[code] == 0 {
				delete(r.report.Rejections, code)
			}
		}
	}
}
