package submit

import "testing"

// The scripts lack this case, because TypeScript ends a call at its first report.
func TestMissingHistoryIsReportedAfterAnUnresolvedNoOp(t *testing.T) {
	runScript(t, `
		config response_ms=100000
		add a sequence=0
		wait 0
		> send node=0 a
		update node=0 height=5 a:refused:insufficient_funds
		> sign_no_op lane=1 sequence=0
		add n sequence=0 kind=no_op
		wait 30000
		> send node=0 n
		> unconfirmed a
		error lost node=0 n code=history_unavailable
		> progress n unknown
		wait 0
		> send node=0 a
		remove n
		error lost node=0 a code=history_unavailable
		> progress a unknown
		wait 29999
		> send node=0 a
		wait 1
		> unconfirmed a`)
}
