package protocol_test

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func FuzzReadListings(f *testing.F) {
	primary, listed := protocol.NewDefaultCatalog(), protocol.NewDefaultCatalog()
	listed.Assets = append(listed.Assets, protocol.Asset{Symbol: "GEM", Issuer: ledger.Address{1}, SupplyMax: 9})
	listed.Markets = append(listed.Markets, protocol.Market{Token: 5, TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 1, LimitBasisPoints: 25})
	f.Add(listed.AppendListings(nil))
	f.Add([]byte{1, 3, 'K', 'A', 'L'})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		catalog := primary.ReadListings(reader)
		if !catalog.Extends(&primary) || catalog.Validate() != nil || (reader.Finish() == nil && !bytes.Equal(catalog.AppendListings(nil), encoded)) {
			t.Fatalf("%x decodes to %+v, which is invalid or has another encoding", encoded, catalog)
		}
	})
}
