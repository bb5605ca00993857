package cli_test

import (
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
)

// startSessionWithMaker stores the key of trader 1, who has deposited both coins, in $NEW_KEY.
func startSessionWithMaker(t *testing.T) *traderSession {
	s := startTraderSession(t)
	require.NoError(t, keyfile.Save(os.Getenv("NEW_KEY"), s.Network.Network.TraderKey(1)))
	s.requireOutput(0, "deposit 100 COIN --key $NEW_KEY", "was credited")
	s.requireOutput(0, "deposit 100 USD --key $NEW_KEY", "was credited")
	return s
}

func TestStopTriggersAndItsOwnerLaterFindsWhatItDid(t *testing.T) {
	s := startSessionWithMaker(t)
	s.requireOutput(0, "order ladder KAL/COIN --bid 4@3.75 --ask 1@4.1 --key $NEW_KEY", "accepted: 2")
	s.requireOutput(1, "order sell 5 KAL/COIN --trigger-price 3.8 --market", "needs --price")
	s.requireOutput(1, "order sell 5 KAL/COIN --trigger-price 4.2 --price 4", "would trigger at once")
	s.requireOutput(1, "order sell 5 KAL/COIN --trigger-price 3.8 --price 0.37", "would sell at 0.370 COIN after a trigger at 3.800")
	s.requireOutput(1, "order sell 5 KAL/COIN --price 3.7 --trigger-price 3.8 --stop-limit-price 3.7", "sells above its trigger price")
	s.requireOutput(0, "order sell 5 KAL/COIN --price 5 --trigger-price 3.7 --stop-limit-price 3.6 --id 7", "at 5.000, or at 3.600 once the price falls to 3.700. is open")
	s.requireOutput(0, "order sell 2 KAL/COIN --trigger-price 3 --price 2.9 --id 8", "at 2.900 once the price falls to 3.000. is open")
	s.requireOutput(0, "order replace 7 --trigger-price 3.8", "at 5.000, or at 3.600 once the price falls to 3.800. is open")
	s.requireOutput(0, "order replace 8 --price 2.8", "at 2.800 once the price falls to 3.000. is open")
	s.requireOutput(0, "order reduce 8 1", "sell 1.000 KAL/COIN at 2.800 once the price falls to 3.000. is open")
	s.requireOutput(0, "balance", `KAL +994.000 +6.000`)

	s.requireOutput(0, "order sell 1 KAL/COIN --price 3.8 --key $NEW_KEY", "is open")
	s.requireOutput(0, "lookup 7", `at 3.600, triggered at 3.800\) is open, with 4.000 filled`)
	s.requireOutput(0, "orders --closed", `7 +KAL/COIN +sell +5.000 \(or 3.600, trigger 3.800\) .* cancelled \(triggered\)`)
	s.requireOutput(1, "order replace 7 --trigger-price 3", "waits for no trigger")
	s.requireOutput(0, "cancel 8", "once the price falls to 3.000. was cancelled")
}

func TestSwapFillsBothLegsOrNone(t *testing.T) {
	s := startSessionWithMaker(t)
	s.requireOutput(0, "order sell 50 ASH/COIN --price 1 --key $NEW_KEY", "is open")
	s.requireOutput(1, "quote 10 ORE ASH", "no_liquidity")
	s.requireOutput(0, "order ladder ORE/COIN --bid 10@2 --bid 50@1 --key $NEW_KEY", "accepted: 2")
	s.requireOutput(0, "quote 10 ore ash", `10.000 ORE would receive 19.921 ASH, which is 0.40% less.*ORE/COIN +sell.*ASH/COIN +buy +19.960 COIN`)
	s.requireOutput(1, "quote 10 ORE ASH --via KAL", "no route")
	s.requireOutput(1, "swap 10 ORE ASH --minimum 19.922", "would receive 19.921 ASH, but its minimum is 19.922 ASH")
	s.requireOutput(1, "swap 30 ORE ASH", "less than at the reference prices.*--allow-far-price")
	s.requireOutput(1, "swap 50 ORE ASH", "not_filled")
	s.requireOutput(1, "swap 5000 ORE ASH", "needs at least 5000.000 ORE")
	id := s.requireOutput(0, "swap 10 ORE ASH --slippage 0", `10.000 ORE was swapped for 19.921 ASH.*Transaction (\w+).*ORE/COIN +sell.*ASH/COIN +buy`)[1]
	s.requireOutput(0, "lookup "+id, "10.000 ORE was swapped for 19.921 ASH")
}
