package traderload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// pageConnectionCount is the stream and one for the reads.
const pageConnectionCount = 2

// pageOpenTimeout ends the run if a page cannot be opened.
const pageOpenTimeout = 2 * time.Minute

// These are the values of web/page/src/state/node.ts and of the TypeScript client.
const (
	pageRequestTimeout    = 8 * time.Second
	pageConnectTimeout    = 30 * time.Second
	pageStatusTimeout     = 2 * time.Second
	pagePollBackoffFactor = 8
	pagePollBackoffMax    = 15 * time.Second
)

var errPagePolls = errors.New("it stayed silent although the status route answered, so the page would poll all of its data")

// page imitates a trader's open web page with its files in the browser's cache. It has the topics and the reads of the
// Trade view, and also the list of withdrawals of the Funds view. A load balancer moves it to the next gateway after a failure.
type page struct {
	address                  string
	marketSeed               int
	urls                     []string
	httpClient, streamClient *http.Client
	recorder                 *pageRecorder

	urlIndex atomic.Int32
	// isConnecting is set for up to pageConnectTimeout while a new stream has had no message.
	isConnecting atomic.Bool
	// market is valid once networkLoaded is closed.
	market        string
	networkLoaded chan struct{}
	// statusPushed follows each snapshot of the status, and ordersChanged each change of an account with many open orders.
	statusPushed, ordersChanged wait.Signal
}

// open starts the page, which runs until ctx ends, and waits until it shows its views.
func (p *page) open(ctx context.Context) error {
	openTime := time.Now()
	openCtx, cancel := context.WithTimeout(ctx, pageOpenTimeout)
	defer cancel()
	if _, err := p.sendRequest(openCtx, "/"); err != nil {
		return fmt.Errorf("open the page: %w", err)
	}
	p.networkLoaded, p.statusPushed, p.ordersChanged = make(chan struct{}), wait.NewSignal(), wait.NewSignal()
	go p.pollStatus(ctx)
	go p.followStream(ctx, openTime)
	select {
	case <-p.networkLoaded:
		return nil
	case <-openCtx.Done():
		return fmt.Errorf("load the page's network: %w", openCtx.Err())
	}
}

func (p *page) getURL() string { return p.urls[int(p.urlIndex.Load())%len(p.urls)] }

// readRoute returns the response to a request, or records its failure under name and returns nil.
func (p *page) readRoute(ctx context.Context, name, path string) []byte {
	requestCtx, cancel := context.WithTimeout(ctx, pageRequestTimeout)
	defer cancel()
	body, err := p.sendRequest(requestCtx, path)
	if err != nil && ctx.Err() == nil {
		p.recorder.addError(name, err)
		return nil
	}
	return body
}

func (p *page) sendRequest(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.getURL()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, decodeRefusal(response)
	}
	return io.ReadAll(response.Body)
}

func decodeRefusal(response *http.Response) error {
	refusal := &api.Error{Detail: http.StatusText(response.StatusCode)}
	_ = json.NewDecoder(response.Body).Decode(refusal) // A proxy's error page leaves the status text.
	return refusal
}

// pollStatus loads the status and the network, and afterwards reads the status whenever the stream is silent.
func (p *page) pollStatus(ctx context.Context) {
	for hasNetwork := false; ctx.Err() == nil; {
		startTime := time.Now()
		isAheadOfStream := p.readRoute(ctx, "status", "/v1/status") != nil
		if isAheadOfStream && !hasNetwork {
			hasNetwork = p.loadNetwork(ctx)
		}
		delay := pageStatusTimeout + min(pagePollBackoffFactor*time.Since(startTime), pagePollBackoffMax)
		if !hasNetwork {
			wait.Sleep(ctx, delay)
			continue
		}
		for p.waitForPush(ctx, api.StatusIntervalMax+delay) || (p.isConnecting.Load() && ctx.Err() == nil) {
			isAheadOfStream, delay = false, pageStatusTimeout
		}
		if isAheadOfStream && ctx.Err() == nil {
			p.recorder.addError("stream", errPagePolls)
		}
	}
}

func (p *page) loadNetwork(ctx context.Context) (hasLoaded bool) {
	var network api.Network
	if json.Unmarshal(p.readRoute(ctx, "network", "/v1/network"), &network) != nil || network.Catalog.CountPrimaryMarkets() == 0 {
		return false
	}
	p.market = network.Catalog.FormatMarket(protocol.MarketID(p.marketSeed % network.Catalog.CountPrimaryMarkets()))
	close(p.networkLoaded)
	return true
}

func (p *page) waitForPush(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.statusPushed.Receive(ctx)
}

// readOpenOrders reads the orders that the portfolio has no room for, now and after each change.
func (p *page) readOpenOrders(ctx context.Context) {
	for p.ordersChanged.Send(); p.ordersChanged.Receive(ctx); {
		p.readRoute(ctx, "orders", "/v1/accounts/"+p.address+"/orders?limit=500&market="+p.market)
	}
}
