package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// openOrdersMax is the number of single orders that a trader keeps replacing.
const openOrdersMax = 6

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 15}}

type call struct {
	signTime time.Time
	isCancel bool
}

// trader signs with its own key on its own connection. It never resubmits.
type trader struct {
	genesis    *protocol.Genesis
	key        *ledger.PrivateKey
	url        string
	header     http.Header
	connection *websocket.Conn

	mutex                            sync.Mutex
	sequence, orderCount             uint64
	offeredCount                     int
	submittedBytes, creditLimitBytes uint64
	calls                            map[uint64]call
}

func connectTrader(url string, genesis *protocol.Genesis, index int) *trader {
	t := &trader{
		genesis: genesis, key: workload.DeriveKey(1, workload.RoleTrader, index), url: url, calls: make(map[uint64]call),
		header: http.Header{"X-Forwarded-For": {fmt.Sprintf("198.18.%d.%d", index>>8, index&255)}}, creditLimitBytes: traderstream.InitialCreditBytes,
	}
	if !*usesHTTP {
		var err error
		t.connection, _, err = websocket.Dial(context.Background(), url+traderstream.Path, &websocket.DialOptions{HTTPHeader: t.header}) //nolint:bodyclose // The library closes it.
		require.Value(0, err)
		t.connection.SetReadLimit(traderstream.NodeMessageBytesMax)
		go t.readUpdates()
	}
	return t
}

func (t *trader) offerOrder() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.offeredCount++
	t.sendOffered()
}

func (t *trader) sendOffered() {
	for ; t.offeredCount > 0 && (*usesHTTP || t.submittedBytes < t.creditLimitBytes); t.offeredCount-- {
		t.submittedBytes += uint64(t.sendOperation(t.buildOrder(), false))
	}
}

func (t *trader) sendCancel() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sendOperation(protocol.CancelOrder{ID: 1 << 40}, true)
}

// buildOrder returns a resting order, or a ladder whose quotes all differ from the previous one's.
func (t *trader) buildOrder() protocol.Operation {
	t.orderCount++
	market := protocol.MarketID(rand.IntN(len(t.genesis.Markets)))
	price := t.genesis.Markets[market].InitialPrice
	if *quoteCount > 0 {
		ladder := protocol.ReplaceLadder{Market: market, FirstID: t.orderCount * protocol.LadderQuotesMax}
		for index := range uint64(*quoteCount) {
			ladder.Asks = append(ladder.Asks, protocol.Quote{Price: price + 1 + index, Quantity: 200 + t.orderCount})
		}
		return ladder
	}
	order := protocol.PlaceOrder{ID: 1 + t.orderCount%openOrdersMax, Market: market, Side: protocol.Sell, Price: price + 1 + rand.Uint64N(price/25), Quantity: 200}
	if t.orderCount <= openOrdersMax {
		return order
	}
	return protocol.ReplaceOrder{ID: order.ID, Order: order}
}

func (t *trader) sendOperation(operation protocol.Operation, isCancel bool) (sizeBytes int) {
	tag := t.sequence
	t.sequence, t.calls[tag] = tag+1, call{time.Now(), isCancel}
	transaction := ledger.Transaction{Sender: t.key.Address(), Lane: protocol.LaneData, Sequence: tag, Operations: protocol.WrapOperations(operation)}
	encoded := ledger.SignTransaction(t.genesis.ChainID, transaction, t.key).Encode()
	if *usesHTTP {
		go t.postTransaction(tag, encoded)
		return len(encoded)
	}
	message := traderstream.AppendRequests(nil, []traderstream.Request{{Kind: traderstream.RequestSubmit, Tag: tag, Transaction: encoded}})
	if t.connection.Write(context.Background(), websocket.MessageBinary, message) != nil {
		t.recordResult(tag, false)
	}
	return len(encoded)
}

func (t *trader) recordResult(tag uint64, isIncluded bool) {
	ended, isOpen := t.calls[tag]
	delete(t.calls, tag)
	results.Lock()
	defer results.Unlock()
	switch {
	case !isOpen:
	case !isIncluded:
		results.failedCount++
	case ended.isCancel:
		results.operationCount, results.cancelLatencies = results.operationCount+1, append(results.cancelLatencies, time.Since(ended.signTime))
	default:
		results.operationCount, results.orderLatencies = results.operationCount+max(1, *quoteCount), append(results.orderLatencies, time.Since(ended.signTime))
	}
}

func (t *trader) readUpdates() {
	_, _, err := t.connection.Read(context.Background()) // The greeting.
	for err == nil {
		var message []byte
		if _, message, err = t.connection.Read(context.Background()); err != nil {
			return
		}
		update := require.Value(traderstream.DecodeUpdate(message))
		t.mutex.Lock()
		for _, statement := range update.Statements {
			if statement.Kind >= traderstream.StatementIncluded {
				t.recordResult(statement.Tag, statement.Kind == traderstream.StatementIncluded)
			}
		}
		t.creditLimitBytes = update.CreditLimitBytes
		t.sendOffered()
		t.mutex.Unlock()
	}
}

// postTransaction reads the response until the transaction is final, as the clients do.
func (t *trader) postTransaction(tag uint64, encoded []byte) {
	finish := func(isIncluded bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.recordResult(tag, isIncluded)
	}
	defer finish(false)
	body := require.Value(json.Marshal(api.SubmissionRequest{Transactions: [][]byte{encoded}, Until: api.StageFinal}))
	request := require.Value(http.NewRequest(http.MethodPost, t.url+api.SubmissionsPath, bytes.NewReader(body)))
	request.Header = t.header
	response, err := httpClient.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), []byte(`"outcome"`)) {
			finish(true)
		}
	}
}
