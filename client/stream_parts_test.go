package client

import (
	"context"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// slowStreamTransport is a live node that answers no ping, and sends 100 bytes of frames a second on each stream.
type slowStreamTransport struct{ frames []byte }

func (s slowStreamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == nodepool.StatusPath {
		status := fmt.Sprintf(`{"state":"live","height":%d}`, time.Now().Unix())
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(status))}, nil
	}
	clientEnd, nodeEnd := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, nodeEnd) }()
	go func() {
		for chunk := range slices.Chunk(s.frames, 100) {
			time.Sleep(time.Second)
			_, _ = nodeEnd.Write(chunk)
		}
	}()
	accept := sha1.Sum([]byte(request.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: clientEnd, Header: http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Accept": {base64.StdEncoding.EncodeToString(accept[:])},
	}}, nil
}

func TestSubscribeKeepsItsConnectionWhileAnUpdateDelaysThePong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 30
		var frames []byte
		for id := range uint64(partCount) {
			part := require.Value(json.Marshal(newUpdatePart(id, id < partCount-1)))
			frames = append(binary.BigEndian.AppendUint16(append(frames, 0x81, 126), uint16(len(part))), part...)
		}
		nodes := require.Value(New("http://node"))
		nodes.caller.HTTPClient = &http.Client{Transport: slowStreamTransport{frames}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer time.Sleep(time.Hour) // The node's writers end.
		defer cancel()
		for message, err := range nodes.Subscribe(ctx, Subscription{}) {
			require.NoError(t, err)
			require.Equal(t, partCount, len(message.Account.Orders))
			break
		}
	})
}
