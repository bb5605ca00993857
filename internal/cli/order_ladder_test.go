package cli_test

import "testing"

func TestLadderReplacesAllOrdersOfItsMarketAndAReductionOnlyLowers(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.1 --id 7", "is open")
	s.requireOutput(0, "order sell 5 KAL/COIN --price 4.2 --id 8", "is open")
	s.requireOutput(0, "order ladder KAL/COIN --ask 2@4.3 --ask 4@4.1 --bid 1@3.9 --post-only", `(?s)Quotes accepted: 2, rejected: 1.*buy +3.900 +1.000 +- +rejected \(insufficient_balance\).*\n7 +sell +4.100 +4.000 +- +reduced`)
	s.requireOutput(1, "order reduce 8 1", "expected an open order")
	s.requireOutput(1, "order reduce 7 4", "must be below the 4.000")
	s.requireOutput(0, "order reduce 7 3", `sell 3.000 KAL/COIN at 4.100\) is open`)
	s.requireOutput(1, "order ladder KAL/COIN --ask 10@0.4", "far through the market")
}
