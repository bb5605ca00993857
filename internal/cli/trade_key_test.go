package cli_test

import (
	"strings"
	"testing"
)

func TestTradeOnlyKeyTradesUntilItIsRevoked(t *testing.T) {
	s := startTraderSession(t)
	t.Setenv("OWNER", s.Network.Network.TraderKey(0).Address().String())
	tradeKey := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	const delegation = " --key $NEW_KEY --account $OWNER"

	// With every coin on the exchange, the owner has none with which to create the key's ledger account.
	s.requireOutput(0, "deposit 1000 COIN", "was credited")
	s.requireOutput(0, "deposit 1000 USD", "was credited")
	s.requireOutput(1, "trade-key grant "+tradeKey, "expires-in")
	s.requireOutput(0, "trade-key grant --expires-in 1h "+tradeKey, `\d, final\)`)
	s.requireOutput(0, "balance", "COIN +999.999 +0.000 +0.000")
	s.requireOutput(0, "trade-key list", tradeKey+` +180\d\d\n.*switch is off`)

	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.2 --id 7"+delegation, "Order 7 .* is open")
	s.requireOutput(0, "order replace 7 --price 4.1"+delegation, "Order 7 .* is open")
	requireAccountHints := func() {
		for _, line := range []string{"cancel --all", "cancel 7", "cancel-after 5m", "order sell 5 KAL/COIN --price 4.2"} {
			s.requireOutput(1, line+" --key $NEW_KEY", "never had an order.*add --account")
		}
		var stdout string
		s.StepDuring(func() { _, stdout, _ = runLine("cancel-after 5m --json --key $NEW_KEY") })
		if !strings.Contains(stdout, `"code": "unused_account"`) {
			t.Fatalf("cancel-after printed %s, expected the code unused_account", stdout)
		}
	}
	requireAccountHints()
	s.requireOutput(0, "transfer 1 KAL "+tradeKey, "was transferred")
	requireAccountHints()
	s.requireOutput(0, "cancel --all --key $NEW_KEY --account "+tradeKey, "No order was open")
	s.requireOutput(0, "order sell 1 KAL/COIN --price 4.2 --id 8 --key $NEW_KEY", "Order 8 .* is open")
	s.requireOutput(0, "cancel --all ORE/USD --key $NEW_KEY", "No order was open")
	s.requireOutput(0, "cancel 8 --key $NEW_KEY", "cancelled")
	s.requireOutput(0, "cancel --all --key $NEW_KEY", "No order was open")
	s.requireOutput(0, "orders"+delegation, "7 +KAL/COIN +sell +4.100")
	s.requireOutput(0, "orders", "7 +KAL/COIN +sell +4.100")
	s.requireOutput(1, "withdraw 5 COIN"+delegation, "unknown flag: --account")

	s.requireOutput(0, "cancel-after 10m"+delegation, `\d, final\)`)
	s.requireOutput(0, "trade-key list", `cancels all orders at block 3\d\d\d`)
	s.requireOutput(0, "cancel-after off", `\d, final\)`)
	s.requireOutput(0, "trade-key list", "switch is off")
	s.requireOutput(0, "cancel-after 20"+delegation, `\d, final\)`)
	s.StepUntil("the switch has cancelled the order", func() bool {
		_, stdout, _ := runLine("lookup 7 --json" + delegation)
		return strings.Contains(stdout, "scheduled_cancel")
	})

	s.requireOutput(0, "trade-key revoke "+tradeKey, `\d, final\)`)
	s.requireOutput(1, "order sell 5 KAL/COIN --price 4.2"+delegation, "not_authorized.*trade-key list")
}
