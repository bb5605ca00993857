package evmrpc

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var (
	listedContract, otherContract = ledger.Address{1}, ledger.Address{2}
	listedTopics                  = []Hash{{1}, {2}, {3}}
)

// logEndpoint serves 200 blocks. A block's hash starts with its number.
type logEndpoint struct {
	mutex sync.Mutex
	// listLogs returns the addresses and topics of a block's logs. If it is nil, each block has one log of listedContract.
	listLogs func(number Quantity) []Log
	// head is that of the backend for logs and receipts, which ends a range there. It grows by headStep with each refusal.
	head, headStep Quantity
	// rangeHead, unless 0, is the head of another backend, which gets every request for a range.
	rangeHead Quantity
	// rangeMax, unless 0, is the longest accepted range.
	rangeMax Quantity
	// The receipts of block oversizedNumber exceed responseBytesMax.
	oversizedNumber Quantity
	refusesReceipts bool
	// needsAddress refuses a request for the logs of all contracts.
	needsAddress bool
	// The receipts, or the logs, of the blocks up to these numbers are empty lists.
	emptyReceiptsNumber, emptyLogsNumber Quantity
	// Unless failurePeriod is 0, one of that many requests gets the result null.
	failurePeriod, requestCount int
}

func (e *logEndpoint) getBlockLogs(number Quantity) []Log {
	logs := []Log{{Address: listedContract, Topics: listedTopics}}
	if e.listLogs != nil {
		logs = e.listLogs(number)
	}
	for index := range logs {
		logs[index].BlockNumber, logs[index].BlockHash, logs[index].Index = number, Hash{byte(number)}, Quantity(index)
	}
	return logs
}

func (e *logEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var call struct{ Params []json.RawMessage }
	var number Quantity
	var hash Hash
	var filter struct {
		FromBlock, ToBlock Quantity
		BlockHash          *Hash
		Address            []ledger.Address
		Topics             [][]Hash
	}
	_ = json.NewDecoder(request.Body).Decode(&call)
	if _ = json.Unmarshal(call.Params[0], &filter); filter.BlockHash != nil {
		hash, filter.FromBlock, filter.ToBlock = *filter.BlockHash, Quantity(filter.BlockHash[0]), Quantity(filter.BlockHash[0])
	}
	response, isReceiptRequest := map[string]any{"result": nil}, json.Unmarshal(call.Params[0], &hash) == nil
	switch e.requestCount++; {
	case e.failurePeriod > 0 && e.requestCount%e.failurePeriod == 0:
	case Quantity(hash[0]) > e.head:
		response["error"], e.head = Error{-32000, "unknown block"}, e.head+e.headStep
	case isReceiptRequest && Quantity(hash[0]) == e.oversizedNumber:
		response["result"] = []Receipt{{Logs: append(e.getBlockLogs(e.oversizedNumber), Log{Data: make(Data, responseBytesMax/2)})}}
	case isReceiptRequest && e.refusesReceipts:
		response["error"] = Error{-32601, "the method does not exist"}
	case isReceiptRequest && Quantity(hash[0]) <= e.emptyReceiptsNumber:
		response["result"] = []Receipt{}
	case isReceiptRequest:
		response["result"] = []Receipt{{Logs: e.getBlockLogs(Quantity(hash[0]))}}
	case json.Unmarshal(call.Params[0], &number) == nil:
		response["result"] = bloomHeader{Hash{byte(number)}, Data{byte(len(e.getBlockLogs(number)))}}
	case e.rangeMax > 0 && filter.ToBlock-filter.FromBlock >= e.rangeMax:
		response["error"] = Error{-32005, "range is too large"}
	case filter.Address == nil && (e.needsAddress || filter.ToBlock == e.oversizedNumber):
		response["error"] = Error{-32005, "too many logs"}
	case filter.ToBlock <= e.emptyLogsNumber:
		response["result"] = []Log{}
	case filter.Address == nil:
		response["result"] = e.getBlockLogs(filter.ToBlock)
	default:
		logs := []Log{}
		for number := filter.FromBlock; number <= min(filter.ToBlock, e.head) && (e.rangeHead == 0 || filter.BlockHash != nil || number <= e.rangeHead); number++ {
			for _, contract := range filter.Address {
				logs = append(logs, LogFilter{contract, filter.Topics}.selectLogs(e.getBlockLogs(number))...)
			}
		}
		response["result"] = logs
	}
	_ = json.NewEncoder(writer).Encode(response)
}

// listBlockNumbers returns the block of each log that ListLogs finds.
func (e *logEndpoint) listBlockNumbers(t *testing.T) (numbers []Quantity, err error) {
	server := httptest.NewServer(e)
	defer server.Close()
	client := require.Value(New(server.URL, nil))
	client.retryDelayInitial = 1
	logs, err := client.ListLogs(t.Context(), listedContract, 1, 200, listedTopics[:1], nil, listedTopics[2:])
	for _, entry := range logs {
		numbers = append(numbers, entry.BlockNumber)
	}
	return numbers, err
}

func TestListLogsIsCompleteDespiteLimitsFailuresAndLag(t *testing.T) {
	for name, endpoint := range map[string]*logEndpoint{
		"plain": {head: 200}, "range of 5": {head: 200, rangeMax: 5}, "range of 1": {head: 200, rangeMax: 1},
		"null results": {head: 200, failurePeriod: 3}, "lag": {head: 185, headStep: 5}, "load balancer": {head: 200, rangeHead: 120},
		// LAG-700
		"oversized receipts": {head: 200, rangeHead: 120, oversizedNumber: 200}, "no receipts": {head: 200, rangeHead: 120, refusesReceipts: true},
		"only filtered logs": {head: 200, rangeHead: 120, refusesReceipts: true, needsAddress: true},
		"empty receipts":     {head: 200, rangeHead: 120, emptyReceiptsNumber: 200},
	} {
		t.Run(name, func(t *testing.T) {
			numbers := require.Value(endpoint.listBlockNumbers(t))
			require.Equal(t, 200, len(numbers))
			for index, number := range numbers {
				require.Equal(t, Quantity(index+1), number)
			}
		})
	}
}

// EXTERN-5: the listed contract is quiet, so no log of its own shows where a reply has ended.
func TestListLogsOfAQuietContractIsCompleteBehindALoadBalancer(t *testing.T) {
	expected, otherTopics := []Quantity{7, 150}, []Hash{{4}, {5}, {6}}
	for name, scenario := range map[string]struct {
		otherLogs    []Log
		requestCount int
	}{
		"busy chain":                  {[]Log{{Address: otherContract, Topics: otherTopics}, {Address: otherContract, Topics: listedTopics}}, 3},
		"other logs of that contract": {[]Log{{Address: listedContract, Topics: otherTopics}}, 3},
		"logs with too few topics":    {[]Log{{Address: listedContract, Topics: listedTopics[:2]}}, 103},
		"empty chain":                 {nil, 53},
	} {
		t.Run(name, func(t *testing.T) {
			listLogs := func(number Quantity) []Log {
				logs := slices.Clone(scenario.otherLogs)
				if slices.Contains(expected, number) {
					logs = append(logs, Log{Address: listedContract, Topics: listedTopics})
				}
				return logs
			}
			current, balanced := &logEndpoint{listLogs: listLogs, head: 200}, &logEndpoint{listLogs: listLogs, head: 200, rangeHead: 120}
			require.Equal(t, expected, require.Value(balanced.listBlockNumbers(t)))
			require.Equal(t, expected, require.Value(current.listBlockNumbers(t)))
			require.Equal(t, scenario.requestCount, current.requestCount)
		})
	}
}

func TestListLogsFailsForABackendThatStaysBehind(t *testing.T) {
	_, err := (&logEndpoint{head: 185}).listBlockNumbers(t)
	require.ErrorContains(t, err, "unknown block")
}

// LAST-723
func TestListLogsFailsIfEmptyRepliesContradictTheBloomFilter(t *testing.T) {
	for name, endpoint := range map[string]*logEndpoint{
		"empty receipts":     {head: 200, emptyReceiptsNumber: 200, emptyLogsNumber: 200},
		"no receipts":        {head: 200, refusesReceipts: true, emptyLogsNumber: 200},
		"only filtered logs": {head: 200, needsAddress: true, emptyReceiptsNumber: 200, emptyLogsNumber: 200},
		"old blocks":         {head: 200, rangeMax: 1, emptyReceiptsNumber: 50, emptyLogsNumber: 50},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := endpoint.listBlockNumbers(t)
			require.ErrorContains(t, err, "the logs in its bloom filter")
		})
	}
}
