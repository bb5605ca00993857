package evmnet_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEd25519AddressNeverBecomesARecipient(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.runWhileStepping(map[string]func(*testing.T){
		"query": n.checkQueryKeepsKalForm, "unknown key": n.checkPaymentToUnknownKey, "wallet": n.checkPaymentToWallet,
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

// WALLET-1: no client or node has seen the key.
func (n *network) checkPaymentToUnknownKey(t *testing.T) {
	ctx, address := t.Context(), keyfile.Generate().Address()
	trader, funds := n.connectWallet(t, 0, n.Nodes()[0].URL, client.TraderOptions{Confirmation: client.ConfirmIncluded}), client.Funds{Amount: "1", Asset: "USD"}
	_, err := trader.Deposit(ctx, client.Funds{Amount: "10", Asset: "USD"}, "")
	require.NoError(t, err)
	sender := require.Value(client.NewSender(ctx, n.Derivers[0].Client, client.SenderOptions{}))
	defer sender.Close()

	withdrawal := protocol.Withdraw{Asset: usdAsset, Amount: usd, To: address}
	_, transferErr := trader.Transfer(ctx, funds, address)
	_, withdrawalErr := trader.Withdraw(ctx, funds, address, "")
	_, executionErr := trader.Execute(ctx, withdrawal)
	_, tokenErr := trader.Execute(ctx, protocol.TransferToken{Asset: n.Genesis.BondAsset, Amount: 1, To: address})
	_, requestErr := trader.ExecuteRequest(ctx, protocol.LaneTransfer, ledger.Operation{Transfer: &ledger.Transfer{To: address, Coin: "USD", Amount: 1}})
	_, sendErr := sender.Send(ctx, client.NewDataRequest(ledger.NewEVMPrivateKey(ledger.Seed{1}), withdrawal))
	vote := protocol.ListingVote{Symbol: "GEM", Token: protocol.TokenTerms{Issuer: address, SupplyMax: 1}}
	_, voteErr := trader.Execute(ctx, vote)
	_, issuerErr := trader.VoteListing(ctx, vote, address)
	_, sentVoteErr := sender.Send(ctx, client.NewDataRequest(ledger.NewEVMPrivateKey(ledger.Seed{1}), vote))
	for index, err := range []error{transferErr, withdrawalErr, executionErr, tokenErr, requestErr, sendErr, voteErr, issuerErr, sentVoteErr} {
		if !errors.Is(err, client.ErrWalletAddressRequired) {
			t.Errorf("payment %d returned %v, expected ErrWalletAddressRequired", index, err)
		}
	}
	require.Equal(t, 0, n.loadUSD(t, common.Address(address)))
}

func (n *network) checkPaymentToWallet(t *testing.T) {
	trader, key := n.connectWallet(t, 1, n.Nodes()[0].URL, client.TraderOptions{}), ledger.NewEVMPrivateKey(ledger.Seed{2})
	_, err := trader.Transfer(t.Context(), client.Funds{Amount: "1", Asset: "USD"}, key.GetRecipient())
	require.NoError(t, err)
	require.Equal(t, usd, n.loadUSD(t, common.Address(key.Address())))
	_, err = trader.Transfer(t.Context(), client.Funds{Amount: "1", Asset: "USD"}, keyfile.Generate().GetRecipient())
	require.ErrorContains(t, err, "ledger.WalletAddress")
}

func TestWithdrawalToAnotherWalletIsPaid(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.runWhileStepping(map[string]func(*testing.T){"withdrawal": func(t *testing.T) {
		trader, key := n.connectWallet(t, 1, n.Nodes()[0].URL, client.TraderOptions{}), ledger.NewEVMPrivateKey(ledger.Seed{2})
		require.Value(trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, ""))
		require.Value(trader.Withdraw(t.Context(), client.Funds{Amount: "2", Asset: "USD"}, key.GetRecipient(), ""))
		require.Equal(t, 2*usd, n.loadUSD(t, common.Address(key.Address())))
	}})
}
