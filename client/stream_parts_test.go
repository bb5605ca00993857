package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func newUpdatePart(orderID uint64, continues bool) api.StreamMessage {
	return api.StreamMessage{Type: api.MessageUpdate, Continues: continues, Account: &api.AccountEvents{Orders: []api.Order{{ID: orderID}}}}
}

func newCurrentStreamNode(messages ...api.StreamMessage) http.HandlerFunc {
	return newStreamNode(func() bool { return false }, messages...)
}

func TestSubscribeJoinsPartsAndDiscardsThoseOfALostConnection(t *testing.T) {
	nodes := startNodes(t, newCurrentStreamNode(newUpdatePart(1, true)),
		newCurrentStreamNode(newUpdatePart(1, true), newUpdatePart(2, true), newUpdatePart(3, false)))
	for message, err := range nodes.Subscribe(t.Context(), Subscription{}) {
		require.NoError(t, err)
		require.Equal(t, []api.Order{{ID: 1}, {ID: 2}, {ID: 3}}, message.Account.Orders)
		break
	}
}

func TestSubscribeEndsIfEveryNodeSendsAMessageAboveTheReadLimit(t *testing.T) {
	large := api.StreamMessage{Type: api.MessageUpdate, Cursor: strings.Repeat("0", nodepool.ResponseBytesMax)}
	node := newCurrentStreamNode(api.StreamMessage{Type: api.MessageSubscribed}, large)
	var subscriptionCount int
	for _, err := range startNodes(t, node, node).Subscribe(t.Context(), Subscription{}) {
		if errors.Is(err, ErrUpdateTooLarge) {
			break
		}
		require.NoError(t, err)
		if subscriptionCount++; subscriptionCount > 2 {
			t.Fatal("Subscribe tried a node again")
		}
	}
	require.Equal(t, 2, subscriptionCount)
}
