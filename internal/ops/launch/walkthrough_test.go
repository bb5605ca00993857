package launch_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func (term *terminal) requireHoldings(keyPath, expectedPattern string) {
	term.t.Helper()
	holdings := require.Value(term.newNodeClient(0).GetHoldings(term.t.Context(), term.loadKey(keyPath).Address()))
	coins, tokens := holdings.Balances.Balances[0], holdings.Balances.Balances[2]
	actual := fmt.Sprintf("%s COIN, %s KAL, %s COIN on the ledger",
		coins.Total, tokens.Total, holdings.LedgerBalances["COIN"])
	if !require.Value(regexp.MatchString("^"+expectedPattern+"$", actual)) {
		term.t.Fatalf("%s has %s, expected %s", keyPath, actual, expectedPattern)
	}
}

func (term *terminal) auditNetwork(expectedRotationCount int) {
	term.t.Helper()
	for range ledger.FinalityDepth {
		term.check(term.stepLedger(term.t.Context()))
	}
	network := audit.Network{LedgerURL: term.getLedgerURL(), NodeURLs: []string{term.getNodeURL(0), term.getNodeURL(1)}}
	report := require.Value(audit.AuditNetwork(term.t.Context(), network))
	if len(report.Violations) > 0 || report.PayoutCount != 1 || report.RotationCount != expectedRotationCount {
		term.t.Fatalf("the audit found violations %v, %d payouts and %d rotations", report.Violations, report.PayoutCount,
			report.RotationCount)
	}
}

func TestDocsLaunchAndOperateANetwork(t *testing.T) {
	t.Parallel()
	term := openTerminal(t)
	term.followPage("launch.md")
	term.requireHoldings("trader/trader.key", "40.000 COIN, 99.800 KAL, 60.000 COIN on the ledger")
	term.followPage("operators.md")

	governance := require.Value(admin.GetGovernance(t.Context(), term.newNodeClient(0)))
	for len(governance.ScheduledChanges) > 0 {
		term.check(term.stepLedger(t.Context()))
		governance = require.Value(admin.GetGovernance(t.Context(), term.newNodeClient(0)))
	}
	if fee := governance.Parameters["taker_fee_basis_points"]; fee != "25" {
		t.Errorf("the taker fee is %s after the vote, expected 25", fee)
	}
	operator := require.Value(term.newNodeClient(0).LookupOperator(t.Context(), term.loadKey("owner0/owner.key").Address())).Operator
	if price := operator.FeedPrices["KAL/COIN"]; price != "4.250" {
		t.Errorf("operator 0 reports the price %s, expected 4.250", price)
	}
	authority := require.Value(term.newLedgerClient().GetAccount(t.Context(), term.loadKey("coordinator/custody.key").Address())).Authority
	for _, path := range []string{"node0/signing.key", "node1/signing.key", "node2/signing.key", "node4/signing.key"} {
		if _, found := authority.FindKey(term.loadKey(path).PublicKey()); !found || len(authority.Keys) != 4 {
			t.Errorf("the custody authority has %d keys, expected 4 that include %s", len(authority.Keys), path)
		}
	}
	term.auditNetwork(3)
}

func TestExportedGenesisLaunches(t *testing.T) {
	t.Parallel()
	term := openTerminal(t)
	term.followPage("launch.md")

	// Custody owes the trader 40 COIN, the treasury 399.6 and each operator 0.1. Three operators take it.
	base := term.newLedgerClient()
	custody := require.Value(base.GetAccount(t.Context(), term.loadKey("coordinator/custody.key").Address()))
	theft := ledger.Transaction{
		Sender: custody.Address, Sequence: custody.Sequences[0], AuthorityVersion: custody.AuthorityVersion,
		Operations: []ledger.Operation{
			{Transfer: &ledger.Transfer{To: keyfile.Generate().Address(), Coin: "COIN", Amount: 440_000}},
		},
	}
	chainID := require.Value(base.GetInfo(t.Context())).ChainID
	keys := []*ledger.PrivateKey{term.loadKey("node1/signing.key"), term.loadKey("node2/signing.key"), term.loadKey("node3/signing.key")}
	submitTheft := func() ledger.SubmitCode {
		return require.Value(base.SubmitTransactions(t.Context(), ledger.SignTransaction(chainID, theft, keys...)))[0].Code
	}
	code := submitTheft()
	for code == ledger.SubmitSequenceConflict { // The nodes' checkpoint batch holds that sequence number.
		theft.Sequence++
		code = submitTheft()
	}
	require.Equal(t, ledger.SubmitAccepted, code)
	for range 1 + ledger.FinalityDepth {
		term.check(term.stepLedger(t.Context()))
	}

	// The honest operator and the treasury continue. The treasury pays in half of the 439.7 COIN of claims.
	term.runScript(`
		for n in 0 1 2 3; do kill $(cat node$n/pid) && wait $(cat node$n/pid); done
		kaldera key new --key next/custody.key
		CUSTODY=$(kaldera key show --key next/custody.key --address)
		n=0
		for key in owner0/owner.key treasury/treasury.key; do
			kaldera node init --dir next/node$n --genesis next/genesis.json --api-listen 127.0.0.1:870$n --peer-listen 127.0.0.1:890$n
			kaldera operator key-proof --dir next/node$n --owner $(kaldera key show --key $key --address) --output next/proof$n.json
			kaldera genesis entry --key $key --proof next/proof$n.json --custody $CUSTODY --bond 5000 --output next/entry$n.json
			n=$((n + 1))
		done`)
	sender := require.Value(client.NewSender(t.Context(), base, client.SenderOptions{}))
	defer sender.Close()
	require.Value(sender.Send(t.Context(), client.NewTransferRequest(term.loadKey("treasury/treasury.key"),
		ledger.Transfer{To: term.loadKey("next/custody.key").Address(), Coin: "COIN", Amount: 219_850})))
	term.check(term.stepLedger(t.Context()))
	term.runScript(`
		kaldera genesis export coordinator/genesis.json next/entry*.json --parameter signers_min=2 \
			--custody-key next/custody.key --funding-key treasury/treasury.key --output next/genesis.json
		for n in 0 1; do kaldera node run --dir next/node$n 2> next/node$n/node.log & done
		kaldera operator status --until signer
		kaldera withdraw 15 COIN --key trader/trader.key`)

	// The trader gets half of its 40 COIN back, and 40/439.7 of the forfeited 15,000 KAL: 1364.5667.
	term.requireHoldings("trader/trader.key", `5.000 COIN, 1464.36[67] KAL, 75.000 COIN on the ledger`)
	term.auditNetwork(0)
}
