package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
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
	s.requireOutput(0, "transfer 1 COIN $OTHER", "transferred on the ledger")
	s.requireOutput(0, "key rotate", "has a new key")
	s.requireOutput(1, "operator vote-closing --cancel --activation-in 30 --key $KEY0", "no vote can undo")
}
