package registry

import (
	"slices"
	"unique"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/protocol"
)

// The common encoding has room for protocol.PrimaryAssetsMax fees and protocol.PrimaryMarketsMax prices. This file has the others.

func (r *Registry) selectLaterPrices() []uint64 {
	return r.prices[protocol.PrimaryMarketsMax:max(protocol.PrimaryMarketsMax, len(r.Catalog().Markets))]
}

func appendLaterAmounts(buffer []byte, amounts Amounts) []byte {
	return codec.AppendUints(buffer, amounts[min(len(amounts), protocol.PrimaryAssetsMax):])
}

func readLaterAmounts(reader *codec.Reader, first Amounts) Amounts {
	amounts := make([]uint64, protocol.PrimaryAssetsMax)
	copy(amounts, first)
	return newAmounts(append(amounts, reader.ReadUints("fees", protocol.AssetsMax-protocol.PrimaryAssetsMax)...))
}

// appendListedValues follows the market table.
func (r *Registry) appendListedValues(buffer []byte) []byte {
	for _, price := range r.selectLaterPrices() {
		buffer = codec.AppendUint(buffer, price)
	}
	return appendLaterAmounts(buffer, r.feePool)
}

func (r *Registry) readListedValues(reader *codec.Reader) {
	readFields(reader, appendPointers(nil, r.selectLaterPrices()))
	if market := slices.Index(r.prices[:len(r.Catalog().Markets)], 0); market >= 0 {
		reader.Failf("market %d has price 0", market)
	}
	r.feePool = readLaterAmounts(reader, r.feePool)
}

func (o *Operator) appendListingFields(buffer []byte) []byte {
	buffer = protocol.AppendMarketPrices(appendLaterAmounts(buffer, o.Fees), o.ListedFeed)
	buffer = codec.AppendCount(buffer, len(o.listingVotes))
	for _, open := range o.listingVotes {
		vote := open.Vote.Value()
		buffer = codec.AppendUint(vote.AppendFields(buffer), open.Height)
	}
	buffer = codec.AppendCount(buffer, len(o.delistingVotes))
	for _, open := range o.delistingVotes {
		buffer = codec.AppendUint(appendDelistingVote(buffer, open.Vote), open.Height)
	}
	return buffer
}

func (o *Operator) readListingFields(reader *codec.Reader) {
	o.Fees, o.ListedFeed = readLaterAmounts(reader, o.Fees), protocol.ReadMarketPrices(reader)
	for range reader.ReadCount("listing votes", openListingVotesMax) {
		o.listingVotes = append(o.listingVotes, OpenVote[listingBallot]{unique.Make(protocol.ReadListingVote(reader)), reader.ReadUint()})
	}
	for range reader.ReadCount("delisting votes", protocol.MarketsMax) {
		o.delistingVotes = append(o.delistingVotes, OpenVote[protocol.DelistingVote]{readDelistingVote(reader), reader.ReadUint()})
	}
}
