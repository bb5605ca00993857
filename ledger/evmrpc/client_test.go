package evmrpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// startEndpoint answers each request with the entry for its first parameter.
func startEndpoint(t *testing.T, responses map[string]string) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct{ Params []any }
		require.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		fmt.Fprint(writer, responses[call.Params[0].(string)])
	}))
	t.Cleanup(server.Close)
	client, err := New(server.URL+"/secret", nil)
	require.NoError(t, err)
	return client
}

func TestReceiptIsFinalizedOnlyInACanonicalFinalizedBlock(t *testing.T) {
	formatHeader := func(number string, hash Hash) string {
		return fmt.Sprintf(`{"result":{"number":%q,"hash":%q}}`, number, hash)
	}
	receipt := fmt.Sprintf(`{"result":{"blockNumber":"0x5","blockHash":%q,"status":"0x1"}}`, Hash{5})
	for _, test := range []struct {
		receipt, finalizedNumber string
		canonicalHash            Hash
		expected                 error
	}{
		{receipt, "0x5", Hash{5}, nil}, {receipt, "0x4", Hash{5}, ErrNotFinalized}, {receipt, "0x6", Hash{9}, ErrNotFinalized},
		{`{"result":null}`, "0x5", Hash{5}, ErrNotFound},
	} {
		client := startEndpoint(t, map[string]string{
			Hash{1}.String(): test.receipt, TagFinalized: formatHeader(test.finalizedNumber, Hash{}), "0x5": formatHeader("0x5", test.canonicalHash),
		})
		_, _, err := client.GetFinalizedReceipt(t.Context(), Hash{1})
		require.Equal(t, true, errors.Is(err, test.expected))
	}
}

func TestRefusalIsAnErrorWithoutTheURLPath(t *testing.T) {
	_, err := startEndpoint(t, map[string]string{TagLatest: `{"error":{"code":-32000,"message":"busy"}}`}).GetTaggedHeader(t.Context(), TagLatest)
	refusal, _ := errors.AsType[*Error](err)
	require.Equal(t, &Error{-32000, "busy"}, refusal)
	require.Equal(t, false, strings.Contains(err.Error(), "secret"))
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add(`{"result":{"blockNumber":"0x5","logs":[{"address":"0xde709f2102306220921060314715629080e2fb77","data":"0x00"}]}}`)
	f.Fuzz(func(_ *testing.T, body string) { _ = decodeResponse(strings.NewReader(body), new(Receipt)) })
}
