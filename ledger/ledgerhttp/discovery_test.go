package ledgerhttp_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestDiscoveryBelievesOnlyTheProducersNewerList(t *testing.T) {
	producer, stranger := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
	var adopted []string
	discovery := ledgerhttp.Discovery{
		ChainID: "test", Producer: producer.PublicKey(), Path: filepath.Join(t.TempDir(), ledgerhttp.DiscoveryFileName),
		Logger: slog.New(slog.DiscardHandler), HandleURLs: func(urls []string) { adopted = append(adopted, urls...) },
	}
	offerList := func(key *ledger.PrivateKey, index uint64, signedURL, url string) {
		listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Index: index}, Replicas: []ledgerapi.Replica{{URL: signedURL}, {URL: "learner", IsLearner: true}}}
		listed.Sign("test", key)
		listed.Replicas[0].URL = url
		require.NoError(t, os.WriteFile(discovery.Path, require.Value(json.Marshal(listed)), 0o600))
		discovery.Load()
	}
	offerList(producer, 5, "first", "first")
	offerList(stranger, 6, "forged", "forged")
	offerList(producer, 6, "signed", "altered")
	offerList(producer, 4, "older", "older")
	offerList(producer, 6, "second", "second")
	require.Equal(t, []string{"first", "second"}, adopted)
}

func TestDiscoveredURLsFollowTheBaseURLsAndAreLeftWhenRemoved(t *testing.T) {
	statuses := []int{http.StatusServiceUnavailable, http.StatusOK, http.StatusOK}
	var urls []string
	for index := range statuses {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statuses[index]) }))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	client := require.Value(ledgerhttp.NewClient(urls[0]))
	expectActive := func(index int) {
		t.Helper()
		require.NoError(t, client.Ping(t.Context()))
		require.Equal(t, urls[index], client.GetActiveURL())
	}
	client.SetDiscoveredURLs([]string{"not a URL", urls[1], urls[2]})
	expectActive(1)
	client.SetDiscoveredURLs([]string{urls[2], urls[1]})
	expectActive(1)
	statuses[0], statuses[1] = http.StatusOK, http.StatusServiceUnavailable
	expectActive(2)
	statuses[2] = http.StatusServiceUnavailable
	expectActive(0)
	client.ReplaceURL(0, 1)
	client.SetDiscoveredURLs(nil)
	expectActive(0)
}

func TestSavedListOutlastsAHandoverAndYieldsToThePresentKey(t *testing.T) {
	retired, present := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
	block, producer := ledger.Block{Header: ledger.Header{Height: 1, IntervalMs: 1}}, ledger.NewProducerKeys(retired.PublicKey())
	block.HandOver("test", retired, present.PublicKey())
	block.Height += ledger.FinalityDepth
	require.Value(ledger.VerifyHeader(block.Sign("test", present), "test", producer))
	encodeList := func(key *ledger.PrivateKey, handovers ledger.Handovers, index uint64, url string) []byte {
		listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Index: index}, Replicas: []ledgerapi.Replica{{URL: url}}, Handovers: handovers}
		listed.Sign("test", key)
		return require.Value(json.Marshal(listed))
	}
	serveList := func(encoded []byte) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(encoded) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var adopted []string
	discovery := ledgerhttp.Discovery{
		ChainID: "test", Producer: producer, Path: filepath.Join(t.TempDir(), ledgerhttp.DiscoveryFileName), Logger: slog.New(slog.DiscardHandler),
		URLs: []string{serveList(encodeList(retired, "", 2000, "forged")), serveList(encodeList(present, block.Handovers, 5, "present"))},
		HandleURLs: func(urls []string) {
			if adopted = append(adopted, urls...); urls[0] != "saved" {
				cancel()
			}
		},
	}
	require.NoError(t, os.WriteFile(discovery.Path, encodeList(retired, "", 1000, "saved"), 0o600))
	discovery.Load()
	discovery.Run(ctx)
	require.Equal(t, []string{"saved", "present"}, adopted)
}

func TestDiscoveryKeepsEarlierURLsWhileAVoterHasNone(t *testing.T) {
	retired, present := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
	block, producer := ledger.Block{Header: ledger.Header{Height: 1, IntervalMs: 1}}, ledger.NewProducerKeys(retired.PublicKey())
	block.HandOver("test", retired, present.PublicKey())
	block.Height += ledger.FinalityDepth
	require.Value(ledger.VerifyHeader(block.Sign("test", present), "test", producer))
	encodeList := func(key *ledger.PrivateKey, handovers ledger.Handovers, index uint64, urls ...string) []byte {
		listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Index: index}, Handovers: handovers}
		for _, url := range urls {
			listed.Replicas = append(listed.Replicas, ledgerapi.Replica{URL: url})
		}
		listed.Sign("test", key)
		return require.Value(json.Marshal(listed))
	}
	for name, test := range map[string]struct {
		served   []byte
		expected []string
	}{
		"a handover after a restore": {encodeList(present, block.Handovers, 0, "", "", ""), []string{"a", "b", "c"}},
		"a move after a restore":     {encodeList(present, block.Handovers, 9, "", "", "d"), []string{"d", "a", "b", "c"}},
		"a complete list":            {encodeList(present, block.Handovers, 9, "b", "c", "d"), []string{"b", "c", "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			path, saved := filepath.Join(t.TempDir(), ledgerhttp.DiscoveryFileName), encodeList(retired, "", 5, "a", "b", "c")
			require.NoError(t, os.WriteFile(path, saved, 0o600))
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if content, _ := os.ReadFile(path); !bytes.Equal(content, saved) {
					cancel()
				}
				_, _ = writer.Write(test.served)
			}))
			defer server.Close()
			var urls []string
			loadDiscovery := func() *ledgerhttp.Discovery {
				discovery := &ledgerhttp.Discovery{
					ChainID: "test", Producer: producer, Path: path, URLs: []string{server.URL}, Logger: slog.New(slog.DiscardHandler),
					HandleURLs: func(announced []string) { urls = announced },
				}
				urls = nil
				discovery.Load()
				return discovery
			}
			loadDiscovery().Run(ctx)
			require.Equal(t, true, errors.Is(ctx.Err(), context.Canceled))
			require.Equal(t, test.expected, urls)
			loadDiscovery()
			require.Equal(t, test.expected, urls)
		})
	}
}
