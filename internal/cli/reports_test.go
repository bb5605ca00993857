package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestDepositPrintsTheCoveredShare(t *testing.T) {
	s := startTraderSession(t)
	var notices string
	s.StepDuring(func() { _, _, notices = runLine("deposit 100 COIN") })
	if expected := "cover 100.00% of all deposited coins"; !strings.Contains(notices, expected) {
		t.Fatalf("standard error is %q, expected %q in it", notices, expected)
	}
}

func TestStatementAndReservesDescribeDeposit(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "deposit 100 COIN", "was credited")
	s.requireOutput(0, "withdraw 20 COIN --memo =1+1", "was paid")
	s.requireOutput(0, "statement --from 2020-01-01 --to 2999-12-31",
		`opening_balance,COIN,,0.000,.*deposit,COIN,100.000,.*withdrawal,COIN,-20.000,.*,"'kaldera:withdrawal:[0-9a-f]{32} =1\+1"\n.*closing_balance,COIN,,80.000,`)
	s.requireOutput(0, "statement --from 2020-01-01 --to 2020-01-01", "2020-01-01T23:59:59.999Z,[0-9]+,closing_balance,COIN,,0.000,")
	s.requireOutput(1, "statement --from 2020-01-02 --to 2020-01-01", "a later end")
	s.requireOutput(1, "statement --from 01/02/2020 --to 2020-03-01", "expected a date such as")
	s.requireOutput(0, "reserves", `COIN +80.000 +80.000 +0.000.*worth 20.000 KAL.*covers 100.00%`)
}

// CLIENT-191: no honest node reaches a min_height that one node has overstated.
func TestStatementDependsOnNoHeightOfOneNode(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			fmt.Fprint(writer, `{"state":"live","height":1000070}`)
			return
		}
		writer.Header().Set("Content-Type", "text/csv")
		fmt.Fprintf(writer, "time,height,%s\n", request.URL.Query().Get("min_height"))
	}))
	defer node.Close()
	_, stdout, _ := runLine(fmt.Sprintf("statement %s --from 2020-01-01 --to 2999-12-31 --node %s", ledger.Address{1}, node.URL))
	require.Equal(t, "time,height,\n", stdout)
}

func TestListsOfAPrunedNodeAreMarked(t *testing.T) {
	address := ledger.Address{1}.String()
	for _, isPruned := range []bool{false, true} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			// Deposits have a longer retention than fills.
			fmt.Fprintf(writer, `{"state":"live","history":{"complete":true,"pruned":%t,"retained_from":40}}`,
				isPruned && !strings.HasSuffix(request.URL.Path, "/deposits"))
		}))
		defer node.Close()
		for _, command := range []string{"trades KAL/COIN", "orders --closed " + address, "lookup " + address} {
			_, stdout, stderr := runLine(command + " --node " + node.URL)
			if strings.Contains(stdout, "before block 40") != isPruned {
				t.Errorf("%s printed %q and %q with pruned=%t", command, stdout, stderr, isPruned)
			}
		}
	}
}
