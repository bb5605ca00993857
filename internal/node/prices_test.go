package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/protocol"
)

var testCatalog = protocol.NewDefaultCatalog()

func TestPriceFileChangesTheReferencePriceWithoutARestart(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	node := network.nodes[0]
	require.NoError(t, config.SavePrices(node.config.Price.File, map[string]string{"kal/coin": "7.125"}))
	waittest.WaitUntil(t, "the limit uses the file's price", func() bool {
		network.produceBlocks(1)
		network.waitForAgreement(node)
		_, body := node.getResponse("/v1/markets")
		return bytes.Contains(body, []byte(`"7.125"`))
	})
}

func TestFileOverridesURLAndAFailingURLExpires(t *testing.T) {
	var isFailing atomic.Bool
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if isFailing.Load() {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(writer, `{"KAL/COIN": "5", "KAL/USD": 1.005}`)
	}))
	defer source.Close()
	settings := config.Price{URL: source.URL + "/?key=secret", File: filepath.Join(t.TempDir(), "prices.toml")}
	require.NoError(t, config.SavePrices(settings.File, map[string]string{"KAL/COIN": "3"}))
	var log strings.Builder
	sources, err := newPriceSources(settings, func() (*protocol.Catalog, bool) { return &testCatalog, true }, slog.New(slog.NewTextHandler(&log, nil)))
	require.NoError(t, err)
	expected := marketPrices{replaytest.KALCoin: 3_000, replaytest.KALUSD: 1_005}
	for failureCount := range pricePollFailuresMax + 2 {
		sources.updateFromURL(t.Context())
		isFailing.Store(true)
		if failureCount > pricePollFailuresMax {
			delete(expected, replaytest.KALUSD)
		}
		if actual, _ := sources.mergePrices(); !maps.Equal(actual, expected) {
			t.Fatalf("prices after %d failures are %v, expected %v", failureCount, actual, expected)
		}
	}
	if !strings.Contains(log.String(), "price.url") || strings.Contains(log.String(), "secret") {
		t.Errorf("the log is %q, expected a warning without the URL", log.String())
	}

	for _, invalid := range []map[string]string{
		{"KAL/COIN": "3,5"}, {"KAL/COIN": "1.0005"}, {"KAL/EUR": "1"}, {"KAL/COIN": "1", "kal/coin": "2"},
	} {
		require.NoError(t, config.SavePrices(settings.File, invalid))
		err := sources.loadFile()
		if actual, _ := sources.mergePrices(); err == nil || !maps.Equal(actual, expected) {
			t.Errorf("file %v gave %v and prices %v, expected an error and %v", invalid, err, actual, expected)
		}
	}
}

// SIGNER-6 and SIGNER-7.
func TestPriceOutlivesFiveAnswersWithoutIt(t *testing.T) {
	for _, faultyBody := range []string{`{"KAL/COIN": null, "KAL/USD": "1"}`, `{"KAL/USD": "1"}`, `{}`, `null`} {
		var body atomic.Pointer[string]
		source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, *body.Load()) }))
		defer source.Close()
		settings := config.Price{URL: source.URL, File: filepath.Join(t.TempDir(), "prices.toml")}
		sources := require.Value(newPriceSources(settings, func() (*protocol.Catalog, bool) { return &testCatalog, true }, slog.New(slog.DiscardHandler)))
		var prices []uint64
		var states []controller.PriceSourceState
		body.Store(new(`{"KAL/COIN": "4"}`))
		for range 8 {
			merged, state := sources.mergePrices()
			prices, states = append(prices, merged[replaytest.KALCoin]), append(states, state)
			sources.updateFromURL(t.Context())
			body.Store(&faultyBody)
		}
		require.Equal(t, []uint64{0, 4_000, 4_000, 4_000, 4_000, 4_000, 4_000, 0}, prices)
		require.Equal(t, []controller.PriceSourceState{controller.PriceSourceUnanswered, controller.PriceSourceStarting, controller.PriceSourceSettled},
			[]controller.PriceSourceState{states[0], states[5], states[6]})
	}
}

func FuzzDecodePriceResponse(f *testing.F) {
	f.Add(`{"KAL/COIN": "4.25", "ORE/USD": 1}`)
	f.Fuzz(func(t *testing.T, body string) {
		prices, _ := decodePriceResponse(&testCatalog, strings.NewReader(body))
		for market, price := range prices {
			if int(market) >= len(testCatalog.Markets) || price > protocol.AmountMax {
				t.Fatalf("market %d has price %d", market, price)
			}
		}
	})
}

func TestPriceResponseKeepsEveryValidPrice(t *testing.T) {
	for _, test := range []struct {
		usdPrice string
		expected marketPrices
		isValid  bool
	}{
		{`1.06E+00`, marketPrices{0: 4_250, 1: 1_060}, true},
		{`1.0625`, marketPrices{0: 4_250, 1: 1_062}, true},
		{`"106e-2"`, marketPrices{0: 4_250, 1: 1_060}, true},
		{`1e-9`, marketPrices{0: 4_250, 1: 1}, true},
		{`0`, marketPrices{0: 4_250, 1: 0}, true},
		{`null`, marketPrices{0: 4_250}, false},
		{`-1`, marketPrices{0: 4_250}, false},
		{`1e999`, marketPrices{0: 4_250}, false},
		{`1,"BTC/USD":9`, marketPrices{0: 4_250, 1: 1_000}, false},
	} {
		body := "\ufeff" + `{"KAL/COIN":4.25,"KAL/USD":` + test.usdPrice + "}"
		prices, err := decodePriceResponse(&testCatalog, strings.NewReader(body))
		if !maps.Equal(prices, test.expected) || (err == nil) != test.isValid {
			t.Errorf("%s gave %v, %v, expected %v", body, prices, err, test.expected)
		}
	}
}
