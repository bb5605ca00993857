package evmrpc

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// logEndpoint has one log in each block. A block's hash starts with its number.
type logEndpoint struct {
	mutex sync.Mutex
	// head is that of the backend for eth_getLogs, which ends a range there. It grows by headStep with each refusal.
	head, headStep Quantity
	// rangeMax, unless 0, is the longest accepted range.
	rangeMax Quantity
	// Unless failurePeriod is 0, one of that many requests gets the result null.
	failurePeriod, requestCount int
}

func (e *logEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var call struct{ Params []json.RawMessage }
	var number Quantity
	var filter struct {
		FromBlock, ToBlock Quantity
		BlockHash          *Hash
	}
	_ = json.NewDecoder(request.Body).Decode(&call)
	if _ = json.Unmarshal(call.Params[0], &filter); filter.BlockHash != nil {
		filter.FromBlock, filter.ToBlock = Quantity(filter.BlockHash[0]), Quantity(filter.BlockHash[0])
	}
	response := map[string]any{"result": nil}
	switch e.requestCount++; {
	case e.failurePeriod > 0 && e.requestCount%e.failurePeriod == 0:
	case json.Unmarshal(call.Params[0], &number) == nil:
		response["result"] = Header{Number: number, Hash: Hash{byte(number)}}
	case filter.BlockHash != nil && filter.ToBlock > e.head:
		response["error"], e.head = Error{-32000, "unknown block"}, e.head+e.headStep
	case e.rangeMax > 0 && filter.ToBlock-filter.FromBlock >= e.rangeMax:
		response["error"] = Error{-32005, "range is too large"}
	default:
		logs := []Log{}
		for number := filter.FromBlock; number <= min(filter.ToBlock, e.head); number++ {
			logs = append(logs, Log{BlockNumber: number})
		}
		response["result"] = logs
	}
	_ = json.NewEncoder(writer).Encode(response)
}

func (e *logEndpoint) listLogs(t *testing.T) ([]Log, error) {
	server := httptest.NewServer(e)
	defer server.Close()
	client := require.Value(New(server.URL, nil))
	client.retryDelayInitial = 1
	return client.ListLogs(t.Context(), ledger.Address{1}, 1, 200)
}

func TestListLogsIsCompleteDespiteLimitsFailuresAndLag(t *testing.T) {
	for name, endpoint := range map[string]*logEndpoint{
		"plain": {head: 200}, "range of 5": {head: 200, rangeMax: 5}, "range of 1": {head: 200, rangeMax: 1},
		"null results": {head: 200, failurePeriod: 3}, "lag": {head: 185, headStep: 5},
	} {
		t.Run(name, func(t *testing.T) {
			logs := require.Value(endpoint.listLogs(t))
			require.Equal(t, 200, len(logs))
			for index, entry := range logs {
				require.Equal(t, Quantity(index+1), entry.BlockNumber)
			}
		})
	}
}

func TestListLogsFailsForABackendThatStaysBehind(t *testing.T) {
	_, err := (&logEndpoint{head: 185}).listLogs(t)
	require.ErrorContains(t, err, "unknown block")
}
