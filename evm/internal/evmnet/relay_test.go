package evmnet_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLaggingFinalityIsNoStall(t *testing.T) {
	t.Parallel()
	const finalityLag = 8
	n, recipient := startNetwork(t, t.TempDir()), evmtest.DeriveAddress("recipient", 0)
	node := n.Nodes()[0].Client
	n.depositUSD(10 * usd)
	n.stepUntil("the deposit is credited", func() bool { return n.getBalance(node, n.user.Address, usdAsset) == "10.000000" })
	n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: 3 * usd, To: recipient})
	n.Chain.FinalityLag = finalityLag
	// From an age of 2 blocks on, a batch that the contract lacks is a stall. The loop allows for a machine on which one is late.
	for range hangBlocksMax / 4 {
		require.NoError(t, n.Chain.ProduceBlock(t.Context()))
		waittest.WaitUntil(t, "the node has every block that finality allows", func() bool {
			return require.Value(node.GetStatus(t.Context())).Height == n.getHeadRef().Height-n.Chain.CountUnfinalized()+ledger.FinalityDepth
		})
		time.Sleep(blockInterval)
		if settlement := require.Value(node.GetStatus(t.Context())).Settlement; settlement.OldestBatchAgeBlocks >= 4 && settlement.State == api.SettlementPaying {
			return
		}
	}
	t.Fatal("the node has reported a stall whenever a batch waited for finality")
}

// Nodes would learn of an accepted batch at different times, and so disagree about a stall.
func TestDeriverReportsNoAcceptedBatchWhileFinalityIsPrompt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.depositUSD(10 * usd)
	deriver := require.Value(ledgerhttp.NewClient(n.Derivers[0].URL))
	for index := range uint64(2) {
		n.sendOperation(n.user, protocol.Withdraw{Asset: usdAsset, Amount: usd, To: ledger.Address(n.user.Address)})
		var custody ledger.Account
		n.stepUntil("another batch is derived", func() bool {
			custody, _ = deriver.GetAccount(t.Context(), n.Genesis.Custody.Address) // A deriver refuses it while it catches up.
			return custody.Sequences[protocol.LaneTransfer] > index
		})
		require.Equal(t, 0, custody.AcceptedSequence)
	}
}

func TestDeriverExportsTheMetricsOfItsAlerts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	fetchMetrics := func() string {
		response, err := http.Get(n.Derivers[1].URL + "/metrics")
		require.NoError(n.t, err)
		defer response.Body.Close()
		return string(require.Value(io.ReadAll(response.Body)))
	}
	metrics := fetchMetrics()
	for _, name := range regexp.MustCompile(`kaldera_evm_\w+`).FindAllString(string(require.Value(os.ReadFile("../../../deploy/evm-alerts.yml"))), -1) {
		require.Equal(t, true, strings.Contains(metrics, "\n"+name))
	}
	require.Equal(t, true, strings.Contains(metrics, `balance_wei{address="`+n.DeriveAddress(evmnet.RoleBatchRelay, 1).Hex()+`",key="batch"} 1.2676506`))
	n.Geth.Kill()
	require.Equal(t, true, strings.Contains(fetchMetrics(), "\nkaldera_evm_endpoint_up 0\n"))
}

func TestNodeCertifiesItsRelayAgainAfterARestartOfTheDeriver(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	signingKey := n.Genesis.Operators[slices.IndexFunc(n.Genesis.Operators, func(operator protocol.GenesisOperator) bool {
		return operator.Owner == ledger.Address(n.DeriveAddress(evmnet.RoleOwner, 1))
	})].SigningKey
	for range 2 {
		waittest.WaitUntil(t, "the relay has its node's certificate", func() bool {
			response, err := http.Get(n.Derivers[1].URL + ledgerapi.RelayPath)
			require.NoError(t, err)
			defer response.Body.Close()
			var status ledgerapi.RelayStatus
			require.NoError(t, json.NewDecoder(response.Body).Decode(&status))
			return slices.Contains(status.CertifiedKeys, signingKey)
		})
		require.NoError(t, n.RestartDeriver(t.Context(), 1))
	}
}
