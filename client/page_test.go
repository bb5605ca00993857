package client

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// orderListState is one account's open orders after a block. The name of the block has one letter for each block of its chain.
type orderListState struct {
	blockName string
	// idsBySequence has 0 for a sequence number without an open order.
	idsBySequence []uint64
}

func newNamedCheckpoint(blockName string) protocol.Checkpoint {
	checkpoint := protocol.Checkpoint{Height: uint64(len(blockName))}
	copy(checkpoint.BlockHash[:], blockName)
	return checkpoint
}

func newBlockListResponse(headName string) (*http.Response, error) {
	var blocks api.Page[api.Block]
	for name := headName; name != ""; name = name[:len(name)-1] {
		blocks.Items = append(blocks.Items, api.Block{Checkpoint: newNamedCheckpoint(name)})
	}
	return newJSONResponse(http.StatusOK, blocks)
}

// collectOrdersFrom answers each request for orders from the next of states, with at most three items.
func collectOrdersFrom(t *testing.T, states []orderListState) (*api.Page[api.Order], error) {
	var state orderListState
	nodes := require.Value(New("http://0")).WithHTTPClient(&http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Path == "/v1/blocks" {
			return newBlockListResponse(state.blockName)
		}
		if len(states) > 0 {
			state, states = states[0], states[1:]
		}
		head := newNamedCheckpoint(state.blockName)
		page := api.Page[api.Order]{AsOf: api.AsOf{Height: head.Height, BlockHash: head.BlockHash}, TotalCount: new(0)}
		limit := min(3, require.Value(strconv.Atoi(request.FormValue("limit"))))
		cursor, err := strconv.Atoi(request.FormValue("cursor"))
		if err != nil {
			cursor = len(state.idsBySequence)
		}
		for sequence := len(state.idsBySequence) - 1; sequence >= 0; sequence-- {
			if id := state.idsBySequence[sequence]; id != 0 {
				if *page.TotalCount++; len(page.Items) == limit {
					page.NextCursor = strconv.Itoa(cursor)
				} else if sequence < cursor {
					page.Items, cursor = append(page.Items, api.Order{ID: id}), sequence
				}
			}
		}
		return newJSONResponse(http.StatusOK, page)
	})})
	return CollectPages(10, func(page PageRequest) (*api.Page[api.Order], error) {
		return nodes.ListOrders(t.Context(), ledger.Address{1}, OrderFilter{}, page)
	})
}

func TestCollectPagesMergesOnlyPagesOfOneChain(t *testing.T) {
	// A block interrupts each of three passes, and the last one replaces order 1. Then order 2 closes.
	initial := []uint64{1, 2, 3, 4, 5}
	collectUntil := func(last orderListState) (*api.Page[api.Order], error) {
		return collectOrdersFrom(t, []orderListState{
			{"a", initial}, {"aa", initial}, {"aa", initial}, {"aaa", initial}, {"aaa", initial}, {"aaa", initial},
			{"aaaaa", []uint64{0, 2, 3, 4, 5, 1}}, last,
		})
	}
	collected := require.Value(collectUntil(orderListState{"aaaaaa", []uint64{0, 0, 3, 4, 5, 1}}))
	require.Equal(t, []api.Order{{ID: 1}, {ID: 5}, {ID: 4}, {ID: 3}, {ID: 2}}, collected.Items)

	for cause, blockName := range map[string]string{"fork": "aaaabb", "lagging node": "aaaa"} {
		if collected, err := collectUntil(orderListState{blockName, []uint64{1, 0, 3, 4, 5}}); !errors.Is(err, ErrUnavailable) {
			t.Errorf("after a %s, CollectPages returned %v, %v, expected ErrUnavailable", cause, collected, err)
		}
	}
}

// CLIENT-212: the first page reflects block "aaaa" and ends with a trade of lastHeight.
func TestCollectPagesContinuesARecordThatIsNotFinalOnlyOnItsChain(t *testing.T) {
	for _, test := range []struct {
		lastHeight    uint64
		nextBlockName string
		isAvailable   bool
	}{{3, "aaaa", true}, {3, "aaaaa", true}, {3, "aabbb", false}, {3, "aa", false}, {2, "aabbb", true}} {
		nodes := require.Value(New("http://0")).WithHTTPClient(&http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/blocks" {
				return newBlockListResponse(test.nextBlockName)
			}
			head, nextCursor := newNamedCheckpoint("aaaa"), "1"
			if request.FormValue("cursor") != "" {
				head, nextCursor = newNamedCheckpoint(test.nextBlockName), ""
			}
			return newJSONResponse(http.StatusOK, api.Page[api.Trade]{
				AsOf:  api.AsOf{Height: head.Height, BlockHash: head.BlockHash, FinalHeight: ledger.ComputeFinalHeight(head.Height)},
				Items: []api.Trade{{Inclusion: api.Inclusion{Height: test.lastHeight}}}, NextCursor: nextCursor,
			})
		})})
		_, err := CollectPages(10, func(page PageRequest) (*api.Page[api.Trade], error) {
			return nodes.ListTrades(t.Context(), "KAL/COIN", page)
		})
		if (err == nil) != test.isAvailable || errors.Is(err, ErrUnavailable) == test.isAvailable {
			t.Errorf("with %+v, CollectPages returned the error %v", test, err)
		}
	}
}

func TestCursorOfAReplacedBlockIsErrUnavailable(t *testing.T) {
	nodes := startNodes(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusGone)
		fmt.Fprint(writer, `{"code":"cursor_expired"}`)
	})
	_, err := nodes.ListFills(t.Context(), ledger.Address{1}, PageRequest{Cursor: "9.1.0000000000000000"})
	require.Equal(t, true, errors.Is(err, ErrUnavailable) && nodepool.HasCode(err, api.CodeCursorExpired))
}
