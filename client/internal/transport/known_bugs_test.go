package transport

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// recordingHandler keeps the last stage that a Link has reported, and passes its failure on.
type recordingHandler struct {
	Handler
	stage    api.Stage
	failures chan error
}

func (h *recordingHandler) HandleUpdate(update *api.SubmissionUpdate) {
	h.stage = update.Transactions[0].Stage
}
func (h *recordingHandler) HandleFailure(_ []ledger.Hash, err error) { h.failures <- err }
func (h *recordingHandler) HandleCredit()                            {}

// A stream reports stage unknown as submit.CodeDropped, from which the machine infers that a no-op's number is in a pruned block.
func TestExpectedFailureHTTPLinkReportsADroppedTransaction(t *testing.T) {
	sent := &Transaction{ID: ledger.Hash{1}, Sign: func() *ledger.SignedTransaction { return new(ledger.SignedTransaction) }}
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.SubmissionUpdate{Transactions: []api.TransactionProgress{{ID: sent.ID, Stage: api.StageUnknown}}})
	}))
	defer node.Close()
	caller := nodepool.Caller{Pool: require.Value(nodepool.New([]string{node.URL})), HTTPClient: node.Client()}
	handler := &recordingHandler{failures: make(chan error, 1)}
	link := newHTTPLink(caller, 0, ledger.Hash{}, time.Second, handler)
	defer link.Close()
	link.Send([]*Transaction{sent})
	failure := Classify(<-handler.failures)
	require.Equal(t, api.StageUnknown, handler.stage)
	require.ExpectedFailure(t, "PACE-700", failure.Code != submit.CodeDropped)
}
