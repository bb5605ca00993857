package cli_test

import (
	"context"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli"
)

func TestStalledPayoutsAreExplainedAndDepositsNeedAnOverride(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 10 COIN", "was credited")
	s.Nodes()[1].Kill()

	interruptAtWarning := func(expected string, arguments ...string) {
		t.Helper()
		ctx, interrupt := context.WithCancel(t.Context())
		stderr := &interruptingWriter{}
		stderr.interrupt = func() {
			if _, afterSending, _ := strings.Cut(stderr.text, "sent transaction"); strings.Contains(afterSending, "warning:") {
				interrupt()
			}
		}
		s.StepDuring(func() { cli.RunContext(ctx, arguments, io.Discard, stderr) })
		if !regexp.MustCompile(`error: .*` + expected + `, but payouts are stalled: .*% of the weight`).MatchString(stderr.text) {
			t.Fatalf("the interrupted command printed %q, expected the node's explanation", stderr.text)
		}
	}
	interruptAtWarning("the payout remains owed", "withdraw", "5", "COIN")
	s.requireOutput(1, "deposit 1 COIN", "not sent, because payouts are stalled.*--allow-stalled")
	interruptAtWarning("its receipt needs custody's next batch", "deposit", "1", "COIN", "--allow-stalled")
	s.requireOutput(0, "deposit 1 COIN --allow-stalled --wait included", "was credited")
	s.requireOutput(0, "balance", "COIN +7.000")
}

func TestHolderOfOnlyTokensLearnsHowToSellThem(t *testing.T) {
	s := startTraderSession(t)
	address := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	s.requireOutput(0, "transfer 5 KAL "+address, "was transferred")
	s.requireOutput(1, "order sell 5 KAL/COIN --price 4 --key $NEW_KEY", address+" has no ledger account.*kaldera transfer")
	s.requireOutput(0, "transfer 0.001 COIN "+address, "transferred on the ledger")
	s.requireOutput(0, "order sell 5 KAL/COIN --price 4 --key $NEW_KEY", "is open")
}
