package transport

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestFailureCodesThatTheMachineActsOn(t *testing.T) {
	for err, code := range map[error]string{
		errDropped: submit.CodeDropped,
		convertDecline(traderstream.Decline{Code: api.CodeLedgerUnavailable, Detail: "no answer"}):                  api.CodeLedgerUnavailable,
		convertDecline(traderstream.Decline{Code: api.CodeLedgerUnavailable, Detail: api.HistoryUnavailablePrefix}): api.CodeHistoryUnavailable,
	} {
		require.Equal(t, submit.Failure{Kind: submit.FailureLost, Code: code}, Classify(err))
	}
}
