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

// recordingHandler passes the failure of a Link on.
type recordingHandler struct {
	Handler
	failures chan error
}

func (h *recordingHandler) HandleUpdate(*api.SubmissionUpdate)       {}
func (h *recordingHandler) HandleFailure(_ []ledger.Hash, err error) { h.failures <- err }
func (h *recordingHandler) HandleCredit()                            {}

// PACE-700: from submit.CodeDropped, the machine infers that a no-op's number is in a pruned block.
func TestHTTPLinkReportsADroppedTransactionUnlessItsResponseEndsEarly(t *testing.T) {
	signTransaction := func() *ledger.SignedTransaction { return new(ledger.SignedTransaction) }
	dropped, other := &Transaction{ID: ledger.Hash{1}, Sign: signTransaction}, &Transaction{ID: ledger.Hash{2}, Sign: signTransaction}
	for otherStage, expectedCode := range map[api.Stage]string{api.StageUnknown: submit.CodeDropped, api.StageMempool: ""} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(writer).Encode(api.SubmissionUpdate{
				Transactions: []api.TransactionProgress{{ID: dropped.ID, Stage: api.StageUnknown}, {ID: other.ID, Stage: otherStage}},
			})
		}))
		t.Cleanup(node.Close)
		caller := nodepool.Caller{Pool: require.Value(nodepool.New([]string{node.URL})), HTTPClient: node.Client()}
		handler := &recordingHandler{failures: make(chan error, 1)}
		link := newHTTPLink(caller, 0, ledger.Hash{}, time.Second, handler)
		t.Cleanup(link.Close)
		link.Send([]*Transaction{dropped, other})
		require.Equal(t, expectedCode, Classify(<-handler.failures).Code)
	}
}
