package cli_test

import "testing"

func TestOutputNamesTheLedgerMemoAndTheCreditedAccount(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "credited")
	s.requireOutput(0, "deposit 700 COIN --memo deposit~$OTHER", "credited")
	s.requireOutput(0, "lookup $CUSTODY", `is the custody account.*IN CUSTODY.*COIN +800.000 +800.000`)
	s.requireOutput(0, "lookup", "700.000 COIN +credited to "+s.Network.Network.TraderKey(1).Address().String())
	s.requireOutput(0, "withdraw 5 COIN --to $OTHER --memo 104729", `memo "kaldera:withdrawal:[0-9a-f]{32} 104729"`)
}

func TestLimitShowsAnAccountsUsage(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "credited")
	s.requireOutput(0, "order buy 3 KAL/COIN --price 4", "is open")
	s.requireOutput(0, "limit "+s.Network.Network.TraderKey(0).Address().String(), "Account's bids 3.000 KAL")
	s.requireOutput(0, "limit $OTHER", "In open bids +3.000 KAL.*Account's bids 0.000 KAL")
}

func TestSimulatedLedgerRefusesWalletsAndTheirAddresses(t *testing.T) {
	s := startTraderSession(t)
	address := s.requireOutput(0, "key new --evm --key $NEW_KEY", `0x\w{40}`)[0]
	s.requireOutput(1, "withdraw 5 COIN --to "+address, "--to: address")
	s.requireOutput(1, "transfer 5 KAL "+address, "recipient: address")
	s.requireOutput(1, "faucet --key $NEW_KEY", "is no EVM chain")
}
