package cli_test

import "testing"

func TestOutputNamesTheLedgerMemoAndTheCreditedAccount(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "credited")
	s.requireOutput(0, "deposit 700 COIN --memo deposit~$OTHER", "credited")
	s.requireOutput(0, "lookup", "700.000 COIN +credited to "+s.Network.Network.TraderKey(1).Address().String())
	s.requireOutput(0, "withdraw 5 COIN --to $OTHER --memo 104729", `memo "kaldera:withdrawal:[0-9a-f]{32} 104729"`)
}
