package stream

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBroadcastArrivesIntactWithAndWithoutCompression(t *testing.T) {
	noise := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	// Compressed, these need each of the three length encodings.
	texts := [][]byte{bytes.Repeat([]byte("a"), compressedBytesMin), hex.AppendEncode(nil, noise[:1000]), hex.AppendEncode(nil, noise), []byte("{}")}
	for _, mode := range []websocket.CompressionMode{websocket.CompressionDisabled, websocket.CompressionContextTakeover} {
		hub := NewHub(replaytest.NewGenesis(1, 0), nil, nil)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = hub.ServeConnection(t.Context(), require.Value(Accept(writer, request, "client", func(bool) error { return nil }, nil)), nil)
		}))
		t.Cleanup(server.Close)
		connection, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{CompressionMode: mode}) //nolint:bodyclose // Dial closes it.
		require.NoError(t, err)
		connection.SetReadLimit(-1)
		require.NoError(t, wsjson.Write(t.Context(), connection, api.StreamRequest{Type: api.RequestSubscribe, Topic: api.TopicBlocks}))
		require.NoError(t, wsjson.Read(t.Context(), connection, new(api.StreamMessage)))
		hub.mutex.Lock()
		for _, text := range texts {
			hub.broadcastMessage(hub.channels[api.TopicBlocks], text)
		}
		hub.mutex.Unlock()
		for _, expected := range texts {
			_, actual, err := connection.Read(t.Context())
			require.NoError(t, err)
			require.Equal(t, true, bytes.Equal(expected, actual))
		}
		require.NoError(t, connection.CloseNow())
	}
}

func decodeBinaryMessage(t *testing.T, encoded, base []byte) (form byte, text []byte) {
	if encoded[0] == api.StreamFormWhole {
		base = nil
	}
	text = require.Value(io.ReadAll(flate.NewReaderDict(bytes.NewReader(encoded[6+encoded[5]:]), base)))
	require.Equal(t, len(text), int(binary.BigEndian.Uint32(encoded[1:])))
	return encoded[0], text
}

func TestDifferenceIsSentOnlyToAClientThatHasItsBase(t *testing.T) {
	noise := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	source, connection := &channel{topic: topic{name: api.TopicStatus}}, &Connection{lastIDsByTopic: map[string]uint64{}}
	connection.acceptsDifferences.Store(true)
	var forms, base []byte
	for index := range 6 {
		message := source.prepareBroadcast(fmt.Appendf(nil, "%d %x", index, noise))
		if index == 0 || index == 3 { // The client subscribes late, and later misses a conflated message.
			continue
		}
		_, payload := connection.selectForm(message)
		form, text := decodeBinaryMessage(t, payload, base)
		require.Equal(t, string(message.text), string(text))
		if forms, base = append(forms, form), text; form == api.StreamFormDifference && len(payload) > 100 {
			t.Errorf("the difference of one character has %d bytes", len(payload))
		}
	}
	require.Equal(t, []byte{api.StreamFormWhole, api.StreamFormDifference, api.StreamFormWhole, api.StreamFormDifference}, forms)
}
