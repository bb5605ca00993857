package evmnet_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestEd25519AddressNeverBecomesARecipient(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.runWhileStepping(map[string]func(*testing.T){
		"query": n.checkQueryKeepsKalForm, "granted key": n.checkPaymentToGrantedKey, "own key": n.checkPaymentToOwnKey,
	})
}

func (n *network) checkQueryKeepsKalForm(t *testing.T) {
	address := keyfile.Generate().Address()
	for _, target := range []string{"/v1/ledger/accounts/ADDRESS", "/v1/accounts/ADDRESS/balances"} {
		fetchText := func(text string) string { return string(n.fetchBody(0, strings.Replace(target, "ADDRESS", text, 1))) }
		expectText(t, fetchText(address.FormatEVM()), address.FormatEVM())
		for _, text := range []string{address.String(), strings.ToUpper(address.String())} {
			if body := fetchText(text); strings.Contains(body, address.FormatEVM()) {
				t.Errorf("%s for %s has the 0x form: %s", target, text, body)
			}
		}
	}
}

// checkPaymentToGrantedKey uses a node that omits the grant, as every node does after its revocation.
func (n *network) checkPaymentToGrantedKey(t *testing.T) {
	trader, key := n.connectThroughLyingNode(t, 0, replaceInResponses(`"trade_keys"`, `"omitted"`)), keyfile.Generate()
	_, err := trader.GrantTradeKeyFor(t.Context(), key.Address(), client.Period{Duration: 24 * time.Hour})
	require.NoError(t, err)
	expectPaymentRefusal(t, trader, key.Address())
}

func (n *network) checkPaymentToOwnKey(t *testing.T) {
	trader, key := n.connectWallet(t, 1, n.Nodes()[0].URL, client.TraderOptions{}), keyfile.Generate()
	bot, err := trader.Client().NewTrader(t.Context(), key, client.TraderOptions{Account: trader.Address()})
	require.NoError(t, err)
	bot.Close()
	expectPaymentRefusal(t, trader, key.Address())
}

func expectPaymentRefusal(t *testing.T, trader *client.Trader, recipient ledger.Address) {
	t.Helper()
	_, err := trader.Transfer(t.Context(), client.Funds{Amount: "1", Asset: "USD"}, recipient)
	require.ErrorContains(t, err, "trade-only key")
}
