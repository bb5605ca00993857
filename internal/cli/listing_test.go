package cli_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/proof"
)

func TestTokenIsListedIssuedTradedAndDelisted(t *testing.T) {
	s := startSessionWithMaker(t)
	for index := range 2 {
		path := filepath.Join(t.TempDir(), "owner.key")
		require.NoError(t, keyfile.Save(path, s.Network.Network.OwnerKey(index)))
		t.Setenv(fmt.Sprint("KEY", index), path)
	}
	// This client exists before the listing, and accepts only a proved one.
	running := require.Value(s.NewClient().WithNetworkID(s.NetworkID).NewTrader(t.Context(), s.Network.Network.TraderKey(0), client.TraderOptions{}))
	defer running.Close()
	waitForMarkets := func(pattern string) {
		s.StepUntil(pattern, func() bool {
			_, output, _ := runLine("markets")
			return regexp.MustCompile(pattern).MatchString(output)
		})
	}

	const vote = "operator vote-listing gem --issuer $OTHER --supply-max 1000 --initial-supply 600 --price usd=0.5"
	s.requireOutput(1, "operator vote-listing GEM --price USD=0.5 --activation-in 40 --key $KEY0", "issuer")
	s.requireOutput(1, "operator vote-delisting KAL/USD --activation-in 40 --key $KEY0", "KAL")
	s.requireOutput(0, vote+" --activation-in 30 --key $KEY0", "Open: listing of GEM")
	s.requireOutput(0, vote+" --key $KEY1", "Passed: listing of GEM")
	waitForMarkets("GEM/USD.*opens in block")
	s.requireOutput(1, "order buy 1 GEM/USD --price 0.5 --trust-node --key $NEW_KEY", "opens.*hint: `kaldera markets`")
	waitForMarkets(`GEM/USD.*open\n`)
	s.Fork(2, ledgerapi.ForkReorder)

	s.requireOutput(1, "issue 1 GEM", "the issuer of GEM is")
	s.requireOutput(1, "issue 401 GEM --key $NEW_KEY", "supply_limit")
	s.requireOutput(0, "issue 100 GEM --key $NEW_KEY", "100.000 GEM")
	s.requireOutput(0, "tokens", "GEM +700.000 +1000.000 +"+os.Getenv("OTHER"))
	s.requireOutput(0, "order sell 30 GEM/USD --price 0.5 --id 7 --key $NEW_KEY", "is open")
	s.requireOutput(0, "deposit 20 USD", "was credited")
	var err error
	s.StepDuring(func() {
		_, err = running.PlaceOrder(t.Context(), client.Order{Market: "GEM/USD", Price: "0.5", Quantity: "10"})
	})
	require.NoError(t, err)
	s.checkListingReceipt()

	s.Nodes()[0].Kill()
	require.NoError(t, s.Nodes()[0].Restart())
	s.requireOutput(0, "operator vote-delisting GEM --activation-in 30 --key $KEY0", "Open: delisting of GEM/USD")
	s.requireOutput(0, "operator vote-delisting GEM --key $KEY1", "Passed: delisting of GEM/USD")
	waitForMarkets("GEM/USD.*delisted\\n")
	s.requireOutput(0, "lookup 7 --key $NEW_KEY", "delisted")
	s.requireOutput(0, "balance --key $NEW_KEY", "GEM +690.000 +0.000")
	s.requireOutput(0, "trades GEM/USD --node "+s.Nodes()[0].URL, "buy +0.500 +10.000")
	s.requireOutput(0, "operator status "+s.Network.Network.OwnerKey(1).Address().String(), `Earned[^\n]* GEM`)
	s.requireOutput(0, "transfer 5 GEM $OTHER", "5.000 GEM was transferred")
	t.Setenv("GENESIS", filepath.Join(t.TempDir(), "genesis.json"))
	require.NoError(t, os.WriteFile(os.Getenv("GENESIS"), require.Value(json.Marshal(s.Network.Network.Exchange)), 0o600))
	s.requireOutput(0, "balance --verify --genesis $GENESIS", `GEM +[49].98`)
}

// checkListingReceipt checks that a receipt proves the listing of GEM, and no other.
func (s *traderSession) checkListingReceipt() {
	response, err := http.Get(s.Nodes()[0].URL + "/v1/listings/receipt")
	require.NoError(s.t, err)
	defer response.Body.Close()
	var receipt api.ListingReceipt
	require.NoError(s.t, json.NewDecoder(response.Body).Decode(&receipt))
	verifier := proof.NewVerifier(s.Network.Network.Exchange)
	require.Equal(s.t, "GEM/USD", require.Value(verifier.VerifyListings(s.t.Context(), &receipt)).FormatMarket(6))
	for name, tamper := range map[string]func(*api.ListingReceipt){
		"symbol":     func(r *api.ListingReceipt) { r.Listings = bytes.Replace(r.Listings, []byte("GEM"), []byte("GUM"), 1) },
		"listings":   func(r *api.ListingReceipt) { r.Listings = nil },
		"fields":     func(r *api.ListingReceipt) { r.Fields = r.Fields[1:] },
		"checkpoint": func(r *api.ListingReceipt) { r.Checkpoint.Height++ },
		"batch":      func(r *api.ListingReceipt) { r.Batch = nil },
	} {
		tampered := receipt
		tamper(&tampered)
		if _, err := verifier.VerifyListings(s.t.Context(), &tampered); !errors.Is(err, proof.ErrInvalid) {
			s.t.Errorf("a receipt with another %s has the error %v", name, err)
		}
	}
}
