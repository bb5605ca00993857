package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOfflineKeyDepositsAndWithdraws(t *testing.T) {
	s := startTraderSession(t)
	owner := s.Network.Network.TraderKey(0).Address()
	t.Chdir(t.TempDir())
	t.Setenv("OWNER", owner.String())
	t.Setenv("OWNER_KEY", os.Getenv("KALDERA_KEY"))
	t.Setenv("KALDERA_KEY", "missing.json")
	genesis := require.Value(s.NewClient().GetGenesis(t.Context()))
	require.NoError(t, os.WriteFile("genesis.json", require.Value(json.Marshal(genesis)), 0o600))

	s.requireOutput(0, "deposit 50 COIN --from $OWNER --unsigned deposit.json", "Signed +false.*Deposit 50.000 COIN")
	s.requireOutput(0, "transfer 2 USD $OTHER --from $OWNER --unsigned transfer.json --sequence 1", "Sequence +1 ")
	s.requireOutput(0, "operator claim-fees --from $OWNER --unsigned claim.json --json", "Claim the operator's fees")
	s.requireOutput(1, "deposit 5 COIN --from $OWNER --unsigned $OWNER_KEY", "which exists")
	s.requireOutput(1, "deposit 5 COIN --from $OWNER", "unsigned")
	s.requireOutput(1, "tx submit deposit.json", "has no signature")

	nodeURLs := os.Getenv("KALDERA_NODE")
	t.Setenv("KALDERA_NODE", "offline")
	altered := bytes.Replace(require.Value(os.ReadFile("deposit.json")), []byte(`"decimals": 3`), []byte(`"decimals": 6`), 1)
	require.NoError(t, os.WriteFile("altered.json", altered, 0o600))
	s.requireOutput(1, "tx show altered.json --genesis genesis.json", "do not sign it")
	for _, path := range []string{"deposit.json", "transfer.json", "claim.json"} {
		s.requireOutput(0, "tx sign --key $OWNER_KEY --genesis genesis.json "+path, "Signed +true")
	}
	t.Setenv("KALDERA_NODE", nodeURLs)

	// A transfer whose recipient the file calls custody is also what a deposit from before a relaunch looks like.
	relabelled := strings.Replace(string(require.Value(os.ReadFile("transfer.json"))), os.Getenv("CUSTODY"), os.Getenv("OTHER"), 1)
	require.NoError(t, os.WriteFile("relabelled.json", []byte(relabelled), 0o600))
	s.requireOutput(0, "tx show relabelled.json", `1. Transfer 2000 base units of "USD" \(unverified: 2.000 USD\) on the ledger to`)
	s.requireOutput(0, "tx sign relabelled.json --key $OWNER_KEY", "1. Transfer ")
	s.requireOutput(1, "tx submit relabelled.json", "not for this exchange: its custody address")

	s.requireOutput(1, "tx submit transfer.json", "submit the one with 0 first")
	exitCodes := make(chan int, 1)
	go func() {
		exitCode, _, _ := runLine("tx submit deposit.json")
		exitCodes <- exitCode
	}()
	waittest.WaitUntil(t, "the deposit is pending", func() bool {
		return require.Value(s.Ledger.GetAccount(t.Context(), owner)).PendingSequences[protocol.LaneTransfer] == 1
	})
	s.Step()
	s.DropTransactions(owner, 1)
	s.StepUntil("the command has resubmitted the deposit", func() bool { return len(exitCodes) == 1 })
	require.Equal(t, 0, <-exitCodes)
	s.requireOutput(1, "tx submit deposit.json", "already submitted")
	s.requireOutput(0, "tx submit transfer.json", "transferred on the ledger")

	s.requireOutput(0, "withdraw 20 COIN --from $OWNER --unsigned withdraw.json", "Withdraw 20.000 COIN .* to "+owner.String())
	s.requireOutput(0, "tx sign withdraw.json --key $OWNER_KEY", "Signed +true")
	s.requireOutput(0, "tx submit withdraw.json", "paid by ledger transaction")
	s.requireOutput(1, "tx submit claim.json", "sequence_consumed.*build and sign a new one")
	s.requireOutput(0, "lookup $OWNER", `COIN +30.000 +0.000 +970.000.*Deposits\nTIME[^\n]*\n\d{4}-\d\d-\d\dT`)
}
