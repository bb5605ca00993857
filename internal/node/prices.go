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

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	pricePollInterval     = 10 * time.Second
	priceResponseBytesMax = 64 << 10
	// pricePollFailuresMax is the number of failed polls in a row that the last answer outlives.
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

	mutex             sync.Mutex
	fromFile, fromURL marketPrices
}

// newPriceSources fails if the price file is invalid. Later, an invalid file keeps the previous prices.
func newPriceSources(settings config.Price, getCatalog func() (*protocol.Catalog, bool), logger *slog.Logger) (*priceSources, error) {
	s := &priceSources{
		config: settings, getCatalog: getCatalog, logger: logger, httpClient: httpclient.New(),
		reloadSignal: wait.NewSignal(), warning: rate.Sometimes{Interval: time.Minute},
	}
	return s, s.loadFile()
}

// mergePrices returns the file's price for each market, or else the URL's.
func (s *priceSources) mergePrices() marketPrices {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := marketPrices{}
	maps.Copy(merged, s.fromURL)
	maps.Copy(merged, s.fromFile)
	return merged
}

// watchFile calls setPrices after each reloadSignal, until ctx ends.
func (s *priceSources) watchFile(ctx context.Context, setPrices func(marketPrices)) {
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
	for failureCount := 0; s.config.URL != ""; {
		failureCount = s.updateFromURL(ctx, failureCount)
		if !wait.Sleep(ctx, pricePollInterval) {
			return
		}
	}
}

// updateFromURL polls once and returns the new number of failed polls in a row.
func (s *priceSources) updateFromURL(ctx context.Context, failureCount int) int {
	prices, err := s.queryURL(ctx)
	failureCount++
	if err == nil || len(prices) > 0 {
		failureCount = 0
	}
	if err != nil && ctx.Err() == nil {
		s.reportFailure(fmt.Errorf("price.url: %w", err))
	}
	if failureCount == 0 || failureCount > pricePollFailuresMax {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fromURL = prices
		s.reloadSignal.Send()
	}
	return failureCount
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
