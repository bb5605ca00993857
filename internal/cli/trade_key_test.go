package cli_test

import (
	"strings"
	"testing"
)

func TestTradeOnlyKeyTradesUntilItIsRevoked(t *testing.T) {
	s := startTraderSession(t)
	owner := s.Network.Network.TraderKey(0).Address().String()
	t.Setenv("OWNER", owner)
	tradeKey := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	const delegation = " --key $NEW_KEY --account $OWNER"

	// With every coin on the exchange, the owner has none with which to create the key's ledger account.
	s.requireOutput(0, "deposit 1000 COIN", "was credited")
	s.requireOutput(0, "deposit 1000 USD", "was credited")
	s.requireOutput(1, "trade-key grant "+tradeKey, "expires-in")
	s.requireOutput(0, "trade-key grant --expires-in 1h "+tradeKey, `\d, final\)`)
	s.requireOutput(0, "balance", "COIN +999.999 +0.000 +0.000")
	s.requireOutput(0, "trade-key list", tradeKey+` +180\d\d +\d{4}-.*switch is off`)

	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.2 --id 7"+delegation, "Order 7 .* is open")
	s.requireOutput(0, "order replace 7 --price 4.1"+delegation, "Order 7 .* is open")
	s.requireOutput(1, "cancel --all --json --key $NEW_KEY", "never held funds.*add --account")
	var stdout string
	s.StepDuring(func() { _, stdout, _ = runLine("cancel-after 5m --json --key $NEW_KEY") })
	if !strings.Contains(stdout, `"code": "unused_account"`) {
		t.Fatalf("cancel-after printed %s, expected the code unused_account", stdout)
	}
	s.requireOutput(0, "transfer 1 KAL "+tradeKey, "was transferred")
	// LEADS-7: funds do not hide that the key trades for another account.
	s.requireOutput(1, "cancel --all --key $NEW_KEY", "last traded for account "+owner)
	s.requireOutput(1, "cancel-after 5m --key $NEW_KEY --wait included", "last traded for account "+owner+".*add --account")
	s.requireOutput(0, "cancel --all --key $NEW_KEY --account "+tradeKey, "No order was open in account "+tradeKey)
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

// CLIENT-140: a trade-only key never acts for its own address, whether it has funds and whether its grant has ended.
func TestTradeKeyFileActsOnlyForItsAccount(t *testing.T) {
	s := startTraderSession(t)
	owner := s.Network.Network.TraderKey(0).Address().String()
	created := s.requireOutput(0, "trade-key new --key $NEW_KEY --account "+owner, `Address +(kal1\w+).*Grant id +(\w+)`)
	s.requireOutput(0, "key show --grant-id --key $NEW_KEY", "^"+created[2]+"\n$")
	foreignID := s.requireOutput(0, "trade-key new --key $NEW_KEY.2 --account $OTHER", `Grant id +(\w+)`)[1]
	s.requireOutput(1, "trade-key grant --expires-in 1h "+foreignID, "is for account kal1.*but this is account "+owner)
	s.requireOutput(0, "trade-key grant --expires-in 1h "+created[2], created[1]+" may trade")
	s.requireOutput(0, "transfer 1 KAL "+created[1], "was transferred")

	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.2 --id 7 --key $NEW_KEY --wait included", "Order 7 .* is open")
	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.3 --id 8 --wait included", "Order 8 .* is open")
	s.requireOutput(0, "orders --key $NEW_KEY", "8 +KAL/COIN.*7 +KAL/COIN")
	s.requireOutput(0, "cancel-after 10m --key $NEW_KEY --wait included", "covers 2 orders of account "+owner)
	s.requireOutput(0, "cancel --all --key $NEW_KEY --wait included", "covers 2 orders of account "+owner)
	s.requireOutput(1, "cancel --all --key $NEW_KEY --account $OTHER", "trades for account "+owner+", not for")
	s.requireOutput(1, "transfer 1 KAL $OTHER --key $NEW_KEY", "trade-only key can only")

	s.requireOutput(0, "trade-key revoke "+created[2], "may no longer trade")
	s.requireOutput(1, "cancel --all --key $NEW_KEY", "not_authorized")
}
