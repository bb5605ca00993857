package cli_test

import "testing"

func TestStatementAndReservesDescribeDeposit(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "was credited")
	s.requireOutput(0, "withdraw 20 COIN --memo =1+1", "was paid")
	s.requireOutput(0, "statement --from 2020-01-01 --to 2999-12-31",
		`opening_balance,COIN,,0.000,.*deposit,COIN,100.000,.*withdrawal,COIN,-20.000,.*,"'=1\+1"\n.*closing_balance,COIN,,80.000,`)
	s.requireOutput(0, "statement --from 2020-01-01 --to 2020-01-01", "2020-01-01T23:59:59.999Z,[0-9]+,closing_balance,COIN,,0.000,")
	s.requireOutput(1, "statement --from 2020-01-02 --to 2020-01-01", "a later end")
	s.requireOutput(1, "statement --from 01/02/2020 --to 2020-03-01", "expected a date such as")
	s.requireOutput(0, "reserves", `COIN +80.000 +80.000 +0.000.*worth 20.000 KAL.*covers 100.00%`)
}
