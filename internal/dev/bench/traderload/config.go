package traderload

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// TradersMax is the number of addresses in 198.18.0.0/15, the range that RFC 2544 reserves for benchmarks.
	TradersMax = 1 << 17
	// traderRateMax is the most calls that one trader starts in a second.
	traderRateMax     = 50
	makerRateMax      = 10_000_000
	gatewaysPerTrader = 3
	durationMax       = 24 * time.Hour
)

// Gateway is the API of a node, and the region that it is in.
type Gateway struct{ Region, URL string }

// ParseGateway parses "URL" or "REGION=URL".
func ParseGateway(text string) Gateway {
	if region, address, found := strings.Cut(text, "="); found && !strings.Contains(region, ":") {
		return Gateway{Region: region, URL: address}
	}
	return Gateway{URL: text}
}

// Load is the traffic of all shards together. Rates are calls a second.
type Load struct {
	Seed        uint64        `json:"seed"`
	TraderCount int           `json:"trader_count"`
	Duration    time.Duration `json:"duration_ns"`
	// OrderRate counts orders and cancels. BurstRate replaces it from BurstStart on, for BurstDuration.
	OrderRate      int           `json:"order_rate"`
	BurstRate      int           `json:"burst_rate"`
	BurstStart     time.Duration `json:"burst_start_ns"`
	BurstDuration  time.Duration `json:"burst_duration_ns"`
	DepositRate    int           `json:"deposit_rate"`
	WithdrawalRate int           `json:"withdrawal_rate"`
	// MakerCount makers replace MakerRate quotes a second together, in calls of LadderQuoteCount quotes.
	MakerCount       int `json:"maker_count"`
	MakerRate        int `json:"maker_rate"`
	LadderQuoteCount int `json:"ladder_quote_count"`
	// TradersPerConnection traders share one client, with its connections and its forwarded address. 0 stands for 1.
	TradersPerConnection int `json:"traders_per_connection"`
	// ColdPercent of the clients do not call Trader.Connect before the load, so their first calls read the account and open the stream.
	ColdPercent int `json:"cold_percent"`
	// WithdrawAll makes every trader withdraw once more, at a random time within Duration.
	WithdrawAll bool `json:"withdraw_all"`
	// OpenStreams gives every trader the stream and the reads of an open web page.
	OpenStreams bool `json:"open_streams"`
	// AsksOnly places no bid and takes none, which leaves the bids of BidsForPriceDrop alone.
	AsksOnly bool `json:"asks_only"`
}

// Config describes one shard of a run.
type Config struct {
	Load
	Gateways []Gateway
	// Region, unless empty, holds each trader's first gateway.
	Region string
	// NetworkID is set by Run, from the genesis that the ledger serves.
	NetworkID ledger.Hash
	// LedgerURLs name replicas or mirrors. They are read only before and after the load.
	LedgerURLs []string
	// The shard has the traders whose index modulo ShardCount is ShardIndex.
	ShardIndex, ShardCount int
	// ProcessCount is the number of worker processes; 0 selects as few as the file descriptor limit allows.
	ProcessCount int
	// Executable is the kaldera binary, which runs the workers.
	Executable string
	// StartTime is when the load begins. The zero value leaves the traders just enough time to connect.
	StartTime   time.Time
	CallTimeout time.Duration
}

// Validate returns an error that names the first invalid field.
func (l *Load) Validate() error {
	switch rateMax := l.TraderCount * traderRateMax / 2; {
	case l.TraderCount < 1 || l.TraderCount > TradersMax:
		return fmt.Errorf("the trader count is %d, expected 1 to %d", l.TraderCount, TradersMax)
	case l.Duration <= 0 || l.Duration > durationMax:
		return fmt.Errorf("the duration is %s, expected more than 0s and at most %s", l.Duration, durationMax)
	case min(l.OrderRate, l.BurstRate, l.DepositRate, l.WithdrawalRate) < 0 ||
		max(l.OrderRate, l.BurstRate, l.DepositRate, l.WithdrawalRate) > rateMax:
		return fmt.Errorf("a rate is outside 0 to %d, which is half of what %d traders may send", rateMax, l.TraderCount)
	case l.MakerRate < 0 || l.MakerRate > makerRateMax || l.TradersPerConnection < 0:
		return fmt.Errorf("the maker rate is %d with %d traders on a connection, expected 0 to %d and no negative count",
			l.MakerRate, l.TradersPerConnection, makerRateMax)
	case l.ColdPercent < 0 || l.ColdPercent > 100:
		return fmt.Errorf("the cold percent is %d, expected 0 to 100", l.ColdPercent)
	case l.MakerRate > 0 && (l.MakerCount < 1 || l.MakerCount > MakersMax || l.LadderQuoteCount < 2 || l.LadderQuoteCount > protocol.LadderQuotesMax):
		return fmt.Errorf("found %d makers with %d quotes in a ladder, expected 1 to %d and 2 to %d",
			l.MakerCount, l.LadderQuoteCount, MakersMax, protocol.LadderQuotesMax)
	case l.BurstRate > 0 && (l.BurstStart < 0 || l.BurstDuration <= 0 || l.BurstStart+l.BurstDuration > l.Duration):
		return fmt.Errorf("the burst of %s from %s on is not within the duration %s", l.BurstDuration, l.BurstStart, l.Duration)
	}
	return nil
}

func (c *Config) validate() error {
	if err := c.Validate(); err != nil {
		return err
	}
	switch {
	case c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount || c.ShardCount > c.TraderCount:
		return fmt.Errorf("shard %d of %d is invalid, expected an index from 0 and at most one shard for each trader", c.ShardIndex, c.ShardCount)
	case c.ProcessCount < 0 || c.ProcessCount > c.TraderCount/c.ShardCount:
		return fmt.Errorf("the process count is %d, expected 0 to %d", c.ProcessCount, c.TraderCount/c.ShardCount)
	case c.CallTimeout <= 0:
		return fmt.Errorf("the call timeout is %s, expected more than 0s", c.CallTimeout)
	case c.Region != "" && !slices.ContainsFunc(c.Gateways, func(gateway Gateway) bool { return gateway.Region == c.Region }):
		return fmt.Errorf("no gateway is in region %q; list one as REGION=URL", c.Region)
	case !c.StartTime.IsZero() && time.Now().After(c.StartTime):
		return fmt.Errorf("the start time %s has passed", c.StartTime.UTC().Format(time.RFC3339))
	}
	_, err := client.New(listURLs(c.Gateways)...)
	return err
}

func listURLs(gateways []Gateway) (urls []string) {
	for _, gateway := range gateways {
		urls = append(urls, gateway.URL)
	}
	return urls
}

func (c *Config) listTraderIndexes() (indexes []int) {
	for index := c.ShardIndex; index < c.TraderCount; index += c.ShardCount {
		indexes = append(indexes, index)
	}
	return indexes
}

// listMakerIndexes returns the trader indexes of the shard's makers.
func (c *Config) listMakerIndexes() (indexes []int) {
	for makerIndex := c.ShardIndex; makerIndex < c.MakerCount && c.MakerRate > 0; makerIndex += c.ShardCount {
		indexes = append(indexes, c.getMakerTraderIndex(makerIndex))
	}
	return indexes
}

// selectGateways returns a trader's gateways. The second is in another region than the first, if there is one.
func (c *Config) selectGateways(traderIndex int) []Gateway {
	selected := slices.Clone(c.Gateways)
	rand.New(rand.NewPCG(c.Seed, uint64(traderIndex))).Shuffle(len(selected), reflect.Swapper(selected))
	moveMatch := func(position int, matches func(Gateway) bool) {
		if offset := slices.IndexFunc(selected[position:], matches); offset > 0 {
			selected[position], selected[position+offset] = selected[position+offset], selected[position]
		}
	}
	moveMatch(0, func(gateway Gateway) bool { return c.Region == "" || gateway.Region == c.Region })
	moveMatch(1, func(gateway Gateway) bool { return gateway.Region != selected[0].Region })
	return selected[:min(gatewaysPerTrader, len(selected))]
}
