package main

import (
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

func TestQuickstartLeavesTheRestOfItsDepositInCustody(t *testing.T) {
	network := devnettest.Start(t, 2)
	seller := network.NewTrader(0, client.TraderOptions{})
	var err error
	network.StepDuring(func() {
		_, err = seller.PlaceOrder(t.Context(), client.Order{Market: "KAL/COIN", Side: protocol.Sell, Price: "4",
			Quantity: "5"})
		if err == nil {
			err = run(t.Context(), network.Nodes()[0].URL)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if custody, err := network.Ledger.GetAccount(t.Context(), network.Network.Custody); err != nil ||
		custody.Balances["COIN"] != 80_000 {
		t.Fatalf("custody holds %v, %v; expected 80 COIN", custody.Balances, err)
	}
}
