package registry

import (
	"crypto/sha256"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// marketTable holds the catalog and what votes have decided about it. It is immutable and shared by all blocks between two
// changes, so that no block copies or hashes a market.
type marketTable struct {
	// passed is the catalog with the entries of every listing that has passed. markets has an element for each of its markets.
	passed  protocol.Catalog
	markets []MarketStatus
	// listings is in the order in which they passed, and has at most one for each token. delistings has at most one for each market.
	listings   []ScheduledListing
	delistings []protocol.DelistingVote
	// catalog is the prefix of passed whose entries no fork and no vote can change.
	catalog *protocol.Catalog

	// The other fields are derived by seal.
	primaryMarketCount int
	// effectiveRules has an element for each market of catalog.
	effectiveRules []protocol.MarketRules
	// committedBasisPoints has the larger of each market's present and scheduled part of the limit, and committedSum their sum.
	committedBasisPoints []uint64
	committedSum         uint64
	listingsDigest       ledger.Hash
	digest               ledger.Hash
}

// MarketStatus is what votes have decided about one market.
type MarketStatus struct {
	// rules.IsHalted is the result of the votes on the halt, and outlasts a delisting.
	rules protocol.MarketRules
	// IsClosed is set before the activation of the market's listing, and from its delisting on.
	IsClosed bool
	// LimitBasisPoints is the part of the limit that the bids of an open listed market may hold, and otherwise 0.
	LimitBasisPoints uint64
}

// ScheduledListing is a vote that passed in block Height and is not yet active.
type ScheduledListing struct {
	Vote   protocol.ListingVote
	Height uint64
	// assetCount and marketCount are those of the catalog with this listing.
	assetCount, marketCount uint64
	// entryHeight is the block whose catalog has at least those entries.
	entryHeight uint64
}

// entryHeightFlag in the encoding of ScheduledListing.marketCount says that an entryHeight other than the earliest follows.
const entryHeightFlag = 1 << 16

func newMarketTable(catalog protocol.Catalog) *marketTable {
	table := &marketTable{passed: catalog.Truncate(len(catalog.Assets), len(catalog.Markets)), catalog: &catalog}
	for _, market := range catalog.Markets {
		table.markets = append(table.markets, newMarketStatus(market))
	}
	return table.seal()
}

func newMarketStatus(market protocol.Market) MarketStatus {
	return MarketStatus{
		rules:            protocol.MarketRules{TickSize: market.TickSize, LotSize: market.LotSize, OrderValueMin: market.OrderValueMin},
		LimitBasisPoints: market.LimitBasisPoints,
	}
}

// clone returns a copy that the caller may modify, and must then seal.
func (t *marketTable) clone() *marketTable {
	return &marketTable{
		passed: t.passed.Truncate(len(t.passed.Assets), len(t.passed.Markets)), catalog: t.catalog,
		markets: slices.Clone(t.markets), listings: slices.Clone(t.listings), delistings: slices.Clone(t.delistings),
	}
}

func (t *marketTable) seal() *marketTable {
	t.primaryMarketCount = t.passed.CountPrimaryMarkets()
	t.effectiveRules = make([]protocol.MarketRules, len(t.catalog.Markets))
	for index := range t.effectiveRules {
		t.effectiveRules[index] = t.markets[index].rules
		t.effectiveRules[index].IsHalted = t.markets[index].rules.IsHalted || t.markets[index].IsClosed
	}
	t.committedBasisPoints = make([]uint64, len(t.markets))
	for index, market := range t.markets {
		t.committedBasisPoints[index] = market.LimitBasisPoints
	}
	for index := range t.listings {
		t.visitMarkets(&t.listings[index].Vote, func(market protocol.MarketID, terms protocol.MarketTerms) {
			t.committedBasisPoints[market] = max(t.committedBasisPoints[market], terms.LimitBasisPoints)
		})
	}
	t.committedSum = 0
	for _, basisPoints := range t.committedBasisPoints {
		t.committedSum += basisPoints
	}
	t.listingsDigest, t.digest = protocol.ComputeListingsDigest(t.catalog.AppendListings(nil)), sha256.Sum256(t.appendTo(nil))
	return t
}

// findListing returns the index of the scheduled listing of the token with symbol, or -1.
func (t *marketTable) findListing(symbol string) int {
	return slices.IndexFunc(t.listings, func(listing ScheduledListing) bool { return listing.Vote.Symbol == symbol })
}

// visitMarkets calls visit for each market that vote names and t.passed has.
func (t *marketTable) visitMarkets(vote *protocol.ListingVote, visit func(protocol.MarketID, protocol.MarketTerms)) {
	token, _ := vote.LocateToken(&t.passed)
	for coin, terms := range vote.Markets {
		if terms.IsZero() {
			continue
		}
		if market, found := t.passed.FindPair(token, protocol.AssetID(coin)); found {
			visit(market, terms)
		}
	}
}

// appendPrimaryRules appends the part of t that the rules without listings encode.
func (t *marketTable) appendPrimaryRules(buffer []byte) []byte {
	for _, market := range t.markets[:t.primaryMarketCount] {
		buffer = market.rules.AppendTo(buffer)
	}
	return buffer
}

func (t *marketTable) readPrimaryRules(reader *codec.Reader) *marketTable {
	read := t.clone()
	for index := range t.primaryMarketCount {
		read.markets[index].rules = readValidRules(reader)
	}
	return read.seal()
}

func readValidRules(reader *codec.Reader) protocol.MarketRules {
	rules := protocol.ReadMarketRules(reader)
	checkSizes(reader, rules)
	return rules
}

// appendTo appends what appendPrimaryRules lacks.
func (t *marketTable) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendCount(t.passed.AppendListings(buffer), len(t.catalog.Assets)), len(t.catalog.Markets))
	for index, market := range t.markets {
		if buffer = codec.AppendBool(buffer, market.IsClosed); index >= t.primaryMarketCount {
			buffer = market.rules.AppendTo(codec.AppendUint(buffer, market.LimitBasisPoints))
		}
	}
	buffer = codec.AppendCount(buffer, len(t.listings))
	for index := range t.listings {
		buffer = t.listings[index].appendTo(buffer)
	}
	buffer = codec.AppendCount(buffer, len(t.delistings))
	for _, vote := range t.delistings {
		buffer = appendDelistingVote(buffer, vote)
	}
	return buffer
}

func (l *ScheduledListing) listIntegerFields() []*uint64 {
	return []*uint64{&l.Height, &l.assetCount, &l.marketCount}
}

func (l *ScheduledListing) appendTo(buffer []byte) []byte {
	buffer = l.Vote.AppendFields(buffer)
	if l.entryHeight == l.Height+protocol.ListingDelayBlocks {
		return appendFields(buffer, l.listIntegerFields())
	}
	flagged := *l
	flagged.marketCount |= entryHeightFlag
	return codec.AppendUint(appendFields(buffer, flagged.listIntegerFields()), l.entryHeight)
}

func readScheduledListing(reader *codec.Reader) ScheduledListing {
	listing := ScheduledListing{Vote: protocol.ReadListingVote(reader)}
	readFields(reader, listing.listIntegerFields())
	earliestHeight := listing.Height + protocol.ListingDelayBlocks
	if listing.entryHeight = earliestHeight; listing.marketCount&entryHeightFlag != 0 {
		listing.marketCount &^= entryHeightFlag
		if listing.entryHeight = reader.ReadUint(); listing.entryHeight <= earliestHeight {
			reader.Failf("a listing's entry height is %d, expected more than %d", listing.entryHeight, earliestHeight)
		}
	}
	return listing
}

// readFrom returns the table that appendTo encoded. t supplies the primary entries and their rules.
func (t *marketTable) readFrom(reader *codec.Reader) *marketTable {
	read := &marketTable{passed: t.passed.ReadListings(reader)}
	assetCount, marketCount := reader.ReadUint(), reader.ReadUint()
	read.catalog = new(read.passed.Truncate(int(min(assetCount, uint64(len(read.passed.Assets)))), int(min(marketCount, uint64(len(read.passed.Markets))))))
	if uint64(read.catalog.CountEntries()) != assetCount+marketCount || read.catalog.Validate() != nil || len(read.catalog.Assets) < t.passed.CountPrimaryAssets() ||
		len(read.catalog.Markets) < t.primaryMarketCount {
		reader.Failf("the first %d assets and %d markets are no valid catalog", assetCount, marketCount)
		return t
	}
	read.markets = make([]MarketStatus, len(read.passed.Markets))
	copy(read.markets, t.markets[:t.primaryMarketCount])
	for index := range read.markets {
		market := &read.markets[index]
		if market.IsClosed = reader.ReadBool(); index >= t.primaryMarketCount {
			market.LimitBasisPoints, market.rules = reader.ReadUint(), readValidRules(reader)
		}
	}
	read.listings = make([]ScheduledListing, reader.ReadCount("scheduled listings", protocol.AssetsMax))
	for index := range read.listings {
		read.listings[index] = readScheduledListing(reader)
	}
	for range reader.ReadCount("scheduled delistings", protocol.MarketsMax) {
		read.delistings = append(read.delistings, readDelistingVote(reader))
	}
	return read.seal()
}

func appendDelistingVote(buffer []byte, vote protocol.DelistingVote) []byte {
	return codec.AppendUint(append(buffer, byte(vote.Market)), vote.ActivationHeight)
}

func readDelistingVote(reader *codec.Reader) protocol.DelistingVote {
	return protocol.DelistingVote{Market: protocol.MarketID(reader.ReadUint8()), ActivationHeight: reader.ReadUint()}
}
