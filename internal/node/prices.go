package node

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	pricePollInterval     = 10 * time.Second
	priceResponseBytesMax = 64 << 10
	// pricePollFailuresMax is the number of failed polls in a row that a market's last price outlives.
	pricePollFailuresMax = 5
)

// marketPrices holds prices in base units of each market's coin. A price of 0 abstains.
type marketPrices = map[protocol.MarketID]uint64

// priceSources reads the prices that override the default feed.
type priceSources struct {
	config config.Price
	// getCatalog returns the node's present catalog, and whether the node has caught up with the listings.
	getCatalog func() (catalog *protocol.Catalog, isCurrent bool)
	logger     *slog.Logger
	httpClient *http.Client
	// reloadSignal makes watchFile read the file again.
	reloadSignal wait.Signal
	failureCount atomic.Uint64
	warning      rate.Sometimes

	mutex     sync.Mutex
	fromFile  marketPrices
	fromURL   map[protocol.MarketID]polledPrice
	pollCount int
}

// polledPrice is a market's last valid price, and the number of the poll that gave it.
type polledPrice struct {
	price     uint64
	pollCount int
}

// newPriceSources fails if the price file is invalid. Later, an invalid file keeps the previous prices.
func newPriceSources(settings config.Price, getCatalog func() (*protocol.Catalog, bool), logger *slog.Logger) (*priceSources, error) {
	s := &priceSources{
		config: settings, getCatalog: getCatalog, logger: logger, httpClient: httpclient.New(),
		reloadSignal: wait.NewSignal(), warning: rate.Sometimes{Interval: time.Minute}, fromURL: map[protocol.MarketID]polledPrice{},
	}
	return s, s.loadFile()
}

// mergePrices returns the file's price for each market, or else the URL's, and the state of the URL.
func (s *priceSources) mergePrices() (marketPrices, controller.PriceSourceState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := marketPrices{}
	for market, polled := range s.fromURL {
		merged[market] = polled.price
	}
	maps.Copy(merged, s.fromFile)
	switch {
	case s.config.URL == "" || s.pollCount > pricePollFailuresMax:
		return merged, controller.PriceSourceSettled
	case len(s.fromURL) > 0:
		return merged, controller.PriceSourceStarting
	default:
		return merged, controller.PriceSourceUnanswered
	}
}

// watchFile calls setPrices after each reloadSignal, until ctx ends.
func (s *priceSources) watchFile(ctx context.Context, setPrices func(marketPrices, controller.PriceSourceState)) {
	for s.reloadSignal.Receive(ctx) {
		if err := s.loadFile(); err != nil {
			s.reportFailure(err)
		}
		setPrices(s.mergePrices())
	}
}

func (s *priceSources) loadFile() error {
	texts, err := config.LoadPrices(s.config.File)
	if err != nil {
		return err
	}
	catalog, isCurrent := s.getCatalog()
	texts, unlistedMarkets := config.SplitUnlistedPrices(catalog, texts)
	if len(unlistedMarkets) > 0 && isCurrent {
		s.reportFailure(fmt.Errorf("%s: the markets %.40q are not listed, so their prices are ignored", s.config.File, unlistedMarkets))
	}
	prices, err := config.ParsePrices(catalog, texts)
	if err != nil {
		return fmt.Errorf("%s: %w", s.config.File, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fromFile = prices
	return nil
}

// pollURL queries the configured URL, if there is one, until ctx ends.
func (s *priceSources) pollURL(ctx context.Context) {
	for s.config.URL != "" {
		s.updateFromURL(ctx)
		if !wait.Sleep(ctx, pricePollInterval) {
			return
		}
	}
}

// updateFromURL polls once. A market's price outlives the same number of polls whether they fail, omit it or have an invalid value for it.
func (s *priceSources) updateFromURL(ctx context.Context) {
	prices, err := s.queryURL(ctx)
	if err != nil && ctx.Err() == nil {
		s.reportFailure(fmt.Errorf("price.url: %w", err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pollCount++
	for market, price := range prices {
		s.fromURL[market] = polledPrice{price: price, pollCount: s.pollCount}
	}
	maps.DeleteFunc(s.fromURL, func(_ protocol.MarketID, polled polledPrice) bool {
		return s.pollCount-polled.pollCount > pricePollFailuresMax
	})
	s.reloadSignal.Send()
}

func (s *priceSources) queryURL(ctx context.Context) (marketPrices, error) {
	ctx, cancel := context.WithTimeout(ctx, pricePollInterval)
	defer cancel()
	body, err := httpclient.OpenURL(ctx, s.httpClient, s.config.URL)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	catalog, _ := s.getCatalog()
	return decodePriceResponse(catalog, body)
}

func (s *priceSources) reportFailure(err error) {
	s.failureCount.Add(1)
	s.warning.Do(func() { s.logger.Warn("reading a price source failed", "error", err) })
}
