package workload

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

const listingGenesisLine = `{"op":"genesis","traders":3,"balances":{},"bonds":[1,1,1],"prices":{},"markets":9,"listed_balance":5}` + "\n"

func TestListTokenLineAddsSymbolsForLaterLines(t *testing.T) {
	const orderLine = `{"block":1,"op":"order","trader":0,"id":1,"market":"GEM/USD","side":"sell","price":1,"quantity":1,"time_in_force":"GTC"}` + "\n"
	text := listingGenesisLine + orderLine + `{"block":1,"op":"list_token","token":"GEM","trader":2,"amount":7,"prices":{"GEM/USD":2.5}}` + "\n" + orderLine
	for range 2 {
		trace := require.Value(DecodeTrace("trace", []byte(text)))
		lines := require.Value(collectBlocks(trace))[0].Lines
		require.Equal(t, []protocol.MarketID{unknownID, 9}, []protocol.MarketID{lines[0].Market, lines[2].Market})
		require.Equal(t, Listing{Symbol: "GEM", Prices: [coinCount]uint64{0, 2_500}}, *lines[1].Listing)

		network := require.Value(NewNetwork(trace.Genesis, 1))
		require.Equal(t, []uint64{10_000, 5_000}, network.Exchange.ComputeSupplies()[5:])
		requests := NewTranslator(network).AppendRequests(nil, &lines[1])
		vote := require.Value(protocol.DecodeOperation(requests[2].Operations[0].Data)).(protocol.ListingVote)
		require.Equal(t, protocol.TokenTerms{Decimals: Decimals, Issuer: network.Traders[2], SupplyMax: 7_000, InitialSupply: 7_000}, vote.Token)

		var encoded strings.Builder
		require.Equal(t, nil, trace.Encode(&encoded))
		text = encoded.String()
	}
}

func TestListTokenLineThatCannotPassIsAnError(t *testing.T) {
	for fields, expected := range map[string]string{
		`"token":"KAL","amount":1,"prices":{}`:            "token KAL exists",
		`"token":"GEM","amount":0,"prices":{}`:            "amount must be",
		`"token":"GEM","amount":1,"prices":{"ORE/USD":1}`: "expected the token against COIN or USD",
		`"token":"GEM","amount":1,"prices":{"GEM/USD":0}`: "price of GEM/USD",
		`"token":"GEM","amount":1`:                        `requires the field "prices"`,
	} {
		trace := require.Value(DecodeTrace("trace", []byte(listingGenesisLine+`{"block":1,"op":"list_token","trader":0,`+fields+"}")))
		if _, err := collectBlocks(trace); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %s is %v, expected %q", fields, err, expected)
		}
	}
}
