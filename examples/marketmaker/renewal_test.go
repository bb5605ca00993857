package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/protocol"
)

// CLIENT-197: the height in one node's controls postponed the switch.
func TestRenewalCountsFromTheComparedHeight(t *testing.T) {
	var q quoter
	q.cancelAfterBlocks = 20
	controls := &api.Controls{AsOf: api.AsOf{Height: 1_000_100}, CancelAllHeight: 105}
	renewal := q.planRenewal(controls, func() uint64 { return 100 })
	require.Equal(t, []protocol.Operation{protocol.ScheduleCancelAll{Height: 120}}, renewal)
}

// CLIENT-250: the comparison blocked every update for a minute while no node was current.
func TestRenewalWithoutACurrentNodeIsBoundedInTimeAndHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := renewalClock{intervalMs: 500, getComparedHeight: func(context.Context) (uint64, error) { return 100, nil }}
		require.Equal(t, 100, clock.getHeight(t.Context(), 1_000_000))
		clock.getComparedHeight = func(ctx context.Context) (uint64, error) {
			select {
			case <-ctx.Done():
			case <-time.After(time.Minute):
			}
			return 0, client.ErrUnavailable
		}
		startTime := time.Now()
		require.Equal(t, 102, clock.getHeight(t.Context(), 102))
		require.Equal(t, comparisonTimeout, time.Since(startTime))
		require.Equal(t, 108, clock.getHeight(t.Context(), 1_000_000))
	})
}

// lowHeadTransport makes the node at host report block 1 in its votes.
type lowHeadTransport struct{ host string }

func (l lowHeadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || request.URL.Host != l.host || (request.URL.Path != "/v1/status" && !request.URL.Query().Has("fresh")) {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	body = regexp.MustCompile(`"height":\s*\d+`).ReplaceAll(body, []byte(`"height":1`))
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, nil
}

// CLIENT-251: the maker exited at its start, although the disputed switch was set.
func TestMakerStartsWithADisputedSwitch(t *testing.T) {
	network := devnettest.Start(t, 4)
	owner, tradeKey := network.NewTrader(0, client.TraderOptions{}), keyfile.Generate()
	var err error
	network.StepDuring(func() { _, err = owner.GrantTradeKey(t.Context(), tradeKey.Address(), 100_000) })
	require.NoError(t, err)
	for range 5 {
		network.Step()
	}
	firstURL, secondURL := network.Nodes()[0].URL, network.Nodes()[1].URL
	nodes := require.Value(client.New(firstURL, secondURL)).
		WithHTTPClient(&http.Client{Transport: lowHeadTransport{strings.TrimPrefix(secondURL, "http://")}})
	trader := require.Value(nodes.NewTrader(t.Context(), tradeKey, client.TraderOptions{Account: owner.Address()}))
	defer trader.Close()
	settings := strategy{market: "KAL/COIN", quantity: "10", levelCount: 1, stepBasisPoints: 100, cancelAfterBlocks: 100_000}
	maker := require.Value(newMaker(trader, settings, slog.New(slog.DiscardHandler)))
	network.StepDuring(func() { err = maker.startSwitch(t.Context()) })
	require.NoError(t, err)
	controls := require.Value(trader.Client().GetControls(t.Context(), owner.Address()))
	require.Equal(t, true, controls.CancelAllHeight > settings.cancelAfterBlocks)
}
