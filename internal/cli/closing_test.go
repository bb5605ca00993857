package cli_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExchangeClosesByVoteAcrossAForkAndARestart(t *testing.T) {
	s := startTraderSession(t)
	for index := range 2 {
		path := filepath.Join(t.TempDir(), "owner.key")
		require.NoError(t, keyfile.Save(path, s.Network.Network.OwnerKey(index)))
		t.Setenv(fmt.Sprint("KEY", index), path)
	}
	waitForWarning := func(text string) {
		s.StepUntil(text, func() bool {
			_, _, warnings := runLine("reserves")
			return strings.Contains(warnings, text)
		})
	}
	s.requireOutput(0, "deposit 100 COIN", "was credited")
	s.requireOutput(0, "order buy 1 KAL/COIN --price 3 --id 7", "is open")
	// This client reads nothing after the closing.
	runningTrader, recipient := s.NewTrader(1, client.TraderOptions{}), s.Network.Network.TraderKey(0).Address()
	kalAsset := protocol.AssetID(slices.IndexFunc(runningTrader.Catalog().Assets, func(asset protocol.Asset) bool { return asset.Symbol == "KAL" }))
	transferTokens := func() (err error) {
		s.StepDuring(func() {
			_, err = runningTrader.Execute(t.Context(), protocol.TransferToken{To: recipient, Asset: kalAsset, Amount: 1000})
		})
		return err
	}
	require.NoError(t, transferTokens())
	s.requireOutput(0, "operator vote-closing --activation-in 30 --key $KEY0", "Open: .*venue_closed")
	s.requireOutput(0, "operator vote-closing --key $KEY1", "Passed: .*venue_closed")
	waitForWarning("the exchange closes in block")
	waitForWarning("the exchange closed in block")
	s.Fork(2, ledgerapi.ForkReorder)
	s.Nodes()[0].Kill()
	require.NoError(t, s.Nodes()[0].Restart())
	waitForWarning("has paid every coin")

	s.requireOutput(0, "reserves", `COIN +0.000 +0.000 +0.000.*forfeit at least 0.000`)
	s.requireOutput(0, "operator status "+s.Network.Network.OwnerKey(1).Address().String(), "released, bond 0.000.*may stop")
	s.requireOutput(0, "lookup 7", "closed the exchange")
	s.requireOutput(0, "statement --from 2020-01-01 --to 2999-12-31", `closing_payout,COIN,-100.000,.*closing_balance,COIN,,0.000,`)
	s.requireOutput(1, "deposit 1 COIN --allow-stalled", "not sent, because the exchange closed")
	s.requireOutput(1, "transfer 1 KAL $OTHER", "not sent, because the exchange closed")
	s.requireOutput(1, "cancel --all", "not sent, because the exchange closed")
	// VENUE-1: a successor would execute any operation that reaches the ledger.
	var cancelErr error
	s.StepDuring(func() { _, cancelErr = runningTrader.Execute(t.Context(), protocol.CancelOrder{ID: 1}) })
	for _, err := range []error{cancelErr, transferTokens()} {
		if refusal, isRefused := errors.AsType[*client.RefusedError](err); !errors.Is(err, client.ErrVenueClosed) && (!isRefused || refusal.Code != api.SubmitVenueClosed) {
			t.Errorf("the running client's error is %v, expected the refusal %s", err, api.SubmitVenueClosed)
		}
	}
	s.requireOutput(0, "transfer 1 COIN $OTHER", "transferred on the ledger")
	s.requireOutput(0, "key rotate", "has a new key")
	s.requireOutput(1, "operator vote-closing --cancel --activation-in 30 --key $KEY0", "no vote can undo")
}
