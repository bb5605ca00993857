package evmnet_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

// runWhileStepping produces blocks until every call has returned. A call runs in a subtest, and must not use n.Chain to produce blocks.
func (n *network) runWhileStepping(calls map[string]func(t *testing.T)) {
	var group sync.WaitGroup
	var runningCount atomic.Int64
	for name, call := range calls {
		runningCount.Add(1)
		group.Go(func() {
			defer runningCount.Add(-1)
			n.t.Run(name, call)
		})
	}
	for runningCount.Load() > 0 {
		n.stepBlock()
	}
	group.Wait()
}

// walletUser runs the CLI with one key file.
type walletUser struct {
	t       *testing.T
	address common.Address
	flags   []string
}

func (n *network) newWalletUser(t *testing.T, role evmnet.Role, index int) walletUser {
	path := filepath.Join(t.TempDir(), "wallet.key")
	require.NoError(t, deriver.SaveWalletKey(path, n.DeriveKey(role, index)))
	return walletUser{t, n.DeriveAddress(role, index), []string{"--key", path, "--node", n.Nodes()[0].URL, "--evm-rpc", n.GetRPCURL()}}
}

func (u walletUser) run(arguments ...string) (string, error) {
	return readKalderaOutput(u.t.Context(), append(arguments, u.flags...)...)
}

func (u walletUser) expectOutput(expected string, arguments ...string) {
	u.t.Helper()
	output, err := u.run(arguments...)
	require.NoError(u.t, err)
	expectText(u.t, output, expected)
}

func (u walletUser) expectError(expected string, arguments ...string) {
	u.t.Helper()
	_, err := u.run(arguments...)
	require.ErrorContains(u.t, err, expected)
}

func expectText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Errorf("output is %q, expected it to contain %q", text, expected)
	}
}

// loadUSD reads geth's latest state, and is safe while blocks are produced.
func (n *network) loadUSD(t *testing.T, holder common.Address) uint64 {
	input := contracts.PlainToken.EncodeCall("balanceOf", holder)
	output, err := require.Value(evmrpc.New(n.GetRPCURL(), nil)).CallContract(t.Context(), ledger.Address(n.Deployment.Coins[1].Token), input, evmrpc.TagLatest)
	require.NoError(t, err)
	return common.BytesToHash(output).Big().Uint64()
}

// setBlocked edits the blocklist of USD, and returns once a block has the change.
func (n *network) setBlocked(t *testing.T, senderIndex int, account common.Address, isBlocked bool) {
	sent, err := n.NewWallet(evmnet.RoleTrader, senderIndex).SendCall(t.Context(), &n.Deployment.Coins[1].Token, 100_000, contracts.BlocklistToken.EncodeCall("setBlocked", account, isBlocked))
	require.NoError(t, err)
	waittest.WaitUntil(t, "a block has the change of the blocklist", func() bool {
		_, err := n.Chain.TransactionReceipt(t.Context(), sent.Hash())
		return err == nil
	})
}

func deriveRecipient(name string) common.Address {
	return common.Address(evmtest.DeriveAddress(name, 0))
}

func TestCLIUsesAWallet(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.stepUntil("the node accepts deposits", func() bool {
		settlement := require.Value(n.Nodes()[0].Client.GetStatus(t.Context())).Settlement
		return settlement.State == api.SettlementPaying && !settlement.PriceStale
	})
	n.runWhileStepping(map[string]func(*testing.T){
		"deposit and withdrawal": n.checkCLIPayments, "trade key": n.checkCLITradeKey, "memo": n.checkCLIMemo, "refusals": n.checkCLIRefusals,
		"claim": n.checkCLIClaim, "settlement": n.checkCLISettlement, "operator": n.checkCLIOperator,
	})
	n.expectSettled()
}

func (n *network) checkCLIPayments(t *testing.T) {
	user, recipient := n.newWalletUser(t, evmnet.RoleUser, 0), deriveRecipient("payments")
	initialUSD := n.loadUSD(t, user.address)
	user.expectOutput("The deposit of 100.000000 USD was credited to "+user.address.Hex(), "deposit", "100", "USD")
	user.expectOutput("to "+recipient.Hex()+" was paid", "withdraw", "20", "USD", "--to", strings.ToLower(recipient.Hex()))
	require.Equal(t, 20*usd, n.loadUSD(t, recipient))
	user.expectOutput("Its EVM transaction is 0x", "withdraw", "30", "USD")
	user.expectOutput("paid 1.000000 USD to "+recipient.Hex(), "transfer", "1", "USD", recipient.Hex())
	require.Equal(t, initialUSD-71*usd, n.loadUSD(t, user.address))
	user.expectOutput("50.000000", "balance", "--verify", "--genesis", n.GetGenesisPath())
	for _, command := range [][]string{{"lookup", "--json"}, {"statement", "--from", "2020-01-01", "--to", "2999-01-01"}} {
		output := require.Value(readKalderaOutput(t.Context(), append(command, user.address.Hex(), "--node", n.Nodes()[0].URL)...))
		if expectText(t, output, recipient.Hex()); strings.Contains(output, "kal1") {
			t.Errorf("the output of %v has a kal address: %s", command, output)
		}
	}
}

func (n *network) checkCLITradeKey(t *testing.T) {
	owner, keyPath := n.newWalletUser(t, evmnet.RoleTrader, 1), filepath.Join(t.TempDir(), "bot.key")
	expectText(t, require.Value(readKalderaOutput(t.Context(), "trade-key", "new", "--key", keyPath, "--account", owner.address.Hex())), owner.address.Hex())
	key, _, err := keyfile.LoadWithAccount(keyPath, ledger.Address{})
	require.NoError(t, err)
	// The bot has no EVM endpoint, and no gas.
	bot := walletUser{t, owner.address, []string{"--key", keyPath, "--node", n.Nodes()[1].URL}}
	grantID := keyfile.GrantID{Key: key.Address(), Account: ledger.Address(owner.address)}.String()
	owner.expectOutput(fmt.Sprintf("Key %s may trade", key.Address()), "trade-key", "grant", grantID, "--expires-in", "30d", "--fee-allowance", "7654321")
	bot.expectOutput(key.Address().String(), "trade-key", "list")
	bot.expectOutput("7654321", "trade-key", "list")
	bot.expectOutput("is open", "order", "sell", "10", "KAL/USD", "--price", "1", "--allow-far-price")
	bot.expectError("--evm-rpc", "order", "sell", "10", "GEM/USD", "--price", "1")
	bot.expectError("a trade-only key can only", "withdraw", "1", "USD")
	owner.expectOutput("was credited", "deposit", "10", "USD", "--wait", "included")
	owner.expectError("trade-only key "+key.Address().String(), "withdraw", "5", "USD", "--to", key.Address().FormatEVM())
	owner.expectOutput("1 order of account "+owner.address.Hex(), "cancel", "--all")
	n.checkKeyNeverHasWalletForm(t, bot, key)
	owner.expectOutput("may no longer trade", "trade-key", "revoke", grantID, "--wait", "included")
	bot.expectError(protocol.ReasonNotAuthorized.String(), "order", "sell", "10", "KAL/USD", "--price", "1", "--allow-far-price")
}

func (n *network) checkCLIMemo(t *testing.T) {
	user, recipient := n.newWalletUser(t, evmnet.RoleTrader, 2), deriveRecipient("memo")
	user.expectOutput("was credited to "+recipient.Hex(), "deposit", "1.000000001", "COIN", "--memo", "deposit "+recipient.Hex())
	user.expectOutput("1.000 KAL was transferred to "+recipient.Hex(), "transfer", "1", "KAL", recipient.Hex())
	initialUSD := n.loadUSD(t, user.address)
	user.expectError("The deposit refund of 5.000000 USD to "+user.address.Hex()+" was paid", "deposit", "5", "USD", "--memo", "withdraw 900 USD")
	require.Equal(t, initialUSD, n.loadUSD(t, user.address))
}

func (n *network) checkCLIRefusals(t *testing.T) {
	user, recipient := n.newWalletUser(t, evmnet.RoleTrader, 3), "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	kalAddress, mistyped := ledger.Address{1}.String(), strings.Replace(recipient, "aA", "aa", 1)
	for _, test := range [][]string{
		{"which an EVM chain requires", "withdraw", "1", "USD", "--to", kalAddress}, {"invalid checksum", "withdraw", "1", "USD", "--to", mistyped},
		{"which an EVM chain requires", "transfer", "1", "KAL", kalAddress}, {"invalid checksum", "transfer", "1", "KAL", mistyped},
		{"memo has a kal address", "deposit", "1", "USD", "--memo", "deposit " + kalAddress}, {"invalid checksum", "deposit", "1", "USD", "--memo", "deposit " + mistyped},
		{"the contract of a coin", "transfer", "1", "USD", n.Deployment.Coins[1].Token.Hex()}, {"decimal", "deposit", "1.0000000001", "COIN"},
		{"no claimable payment", "claim", "USD"},
	} {
		user.expectError(test[0], test[1:]...)
	}
	// A user who took the 0x form from the refusal would pay an address that no EVM key controls.
	if _, err := user.run("transfer", "1", "KAL", kalAddress); strings.Contains(err.Error(), ledger.Address{1}.FormatEVM()) {
		t.Errorf("the refusal of %s shows its 0x form: %v", kalAddress, err)
	}
	walletUser{t, user.address, user.flags[:4]}.expectError("--evm-rpc", "deposit", "1", "USD")
	require.Equal(t, 0, require.Value(n.Chain.PendingNonceAt(t.Context(), user.address)))

	edUser := walletUser{t: t, flags: []string{"--key", filepath.Join(t.TempDir(), "key.json")}}
	edUser.expectOutput("kal1", "key", "new")
	edUser.flags = append(edUser.flags, "--node", n.Nodes()[0].URL)
	for _, arguments := range [][]string{{"faucet"}, {"balance"}, {"withdraw", "1", "USD"}, {"order", "buy", "1", "KAL/USD", "--price", "1"}} {
		edUser.expectError("only an EVM wallet can own an account", arguments...)
	}
	edBot := walletUser{t: t, flags: []string{"--key", filepath.Join(t.TempDir(), "bot.key")}}
	edBot.expectOutput(kalAddress, "trade-key", "new", "--account", kalAddress)
	edBot.flags = append(edBot.flags, "--node", n.Nodes()[0].URL)
	for _, command := range []string{"faucet", "balance"} { // Both would show the account as a recipient.
		edBot.expectError("which an EVM chain requires", command)
	}
	emptyUser := walletUser{t: t, flags: []string{"--key", filepath.Join(t.TempDir(), "wallet.key")}}
	created := require.Value(emptyUser.run("key", "new", "--evm"))
	expectText(t, created, crypto.PubkeyToAddress(require.Value(crypto.LoadECDSA(emptyUser.flags[1])).PublicKey).Hex())
	emptyUser.flags = append(emptyUser.flags, user.flags[2:]...)
	emptyUser.expectError("for gas; nothing was sent", "trade-key", "revoke", kalAddress)
}

func (n *network) checkCLIClaim(t *testing.T) {
	user, recipient := n.newWalletUser(t, evmnet.RoleTrader, 4), deriveRecipient("claim")
	n.setBlocked(t, 5, recipient, true)
	user.expectOutput("was credited", "deposit", "10", "USD", "--wait", "included")
	user.expectError("which is now claimable", "withdraw", "7", "USD", "--to", recipient.Hex())
	user.expectError("the call would fail", "claim", "USD", "--to", recipient.Hex())
	n.setBlocked(t, 5, recipient, false)
	user.expectOutput("paid 7.000000 USD to "+recipient.Hex(), "claim", "USD", "--to", recipient.Hex())
	require.Equal(t, 7*usd, n.loadUSD(t, recipient))
}

// startProxy returns the URL of a server that forwards to target, and replaces each body by the result of alter. If alter has a result
// for a nil response, the request is not forwarded.
func startProxy(t *testing.T, target string, alter func(request string, response []byte) []byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // It fails only if the client is gone.
		description := request.URL.Path + string(body)
		if answer := alter(description, nil); answer != nil {
			_, _ = writer.Write(answer)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(target)))
		proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
		proxy.ModifyResponse = func(response *http.Response) error {
			original, err := io.ReadAll(response.Body)
			response.Header.Del("Content-Length")
			response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(alter(description, append([]byte{}, original...)))), -1
			return err
		}
		request.Header.Del("Accept-Encoding")
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// runUntilSent returns the arguments of tx settle for a command that is interrupted once its wallet has broadcast through an endpoint
// that drops the transaction if isDropped.
func (n *network) runUntilSent(user walletUser, isDropped bool, arguments ...string) []string {
	var process atomic.Pointer[os.Process]
	rpcURL := startProxy(user.t, n.GetRPCURL(), func(request string, response []byte) []byte {
		if strings.Contains(request, "eth_getTransactionReceipt") {
			_ = process.Load().Signal(os.Interrupt) // It fails once the command has ended.
		}
		if isDropped && strings.Contains(request, "eth_sendRawTransaction") {
			return []byte(`{"result":null}`)
		}
		return response
	})
	var output bytes.Buffer
	command := newKalderaCommand(user.t.Context(), append(append(arguments, user.flags[:4]...), "--evm-rpc", rpcURL)...)
	command.Stderr = &output
	require.NoError(user.t, command.Start())
	process.Store(command.Process)
	require.ErrorContains(user.t, command.Wait(), "exit status 1")
	match := regexp.MustCompile("`kaldera (tx settle .*)`").FindStringSubmatch(output.String())
	if match == nil {
		user.t.Fatalf("output is %q, expected the hint of an unconfirmed transaction", output.String())
	}
	return strings.Fields(match[1])
}

func (n *network) checkCLISettlement(t *testing.T) {
	user := n.newWalletUser(t, evmnet.RoleTrader, 6)
	initialUSD := n.loadUSD(t, user.address)
	user.expectError("the transaction can never execute", n.runUntilSent(user, true, "deposit", "3", "USD")...)
	settleArguments := n.runUntilSent(user, false, "deposit", "4", "USD")
	waittest.WaitUntil(t, "a block has the deposit", func() bool { return n.loadUSD(t, user.address) < initialUSD })
	user.expectOutput("The deposit of 4.000000 USD was credited", settleArguments...)
	require.Equal(t, initialUSD-4*usd, n.loadUSD(t, user.address))
}

func (n *network) checkCLIOperator(t *testing.T) {
	owner, candidate, directory := n.newWalletUser(t, evmnet.RoleOwner, 0), n.newWalletUser(t, evmnet.RoleTrader, 7), t.TempDir()
	proveKey := func(owner walletUser) (path string, key ledger.PublicKey) {
		path, signingKey := filepath.Join(directory, owner.address.Hex()), keyfile.Generate()
		require.NoError(t, keyfile.Save(path+".key", signingKey))
		require.NoError(t, runKaldera(t.Context(), "operator", "key-proof", "--dir", n.JoinNodePath(0), "--signing-key", path+".key", "--owner", owner.address.Hex(), "--output", path))
		return path, signingKey.DeriveSigningKey(n.Genesis.ChainID).PublicKey()
	}
	proofPath, _ := proveKey(candidate)
	candidate.expectOutput("kaldera operator approve "+candidate.address.Hex(), "operator", "bond", "10", "--proof", proofPath)
	owner.expectOutput("The approval of operator "+candidate.address.Hex(), "operator", "approve", candidate.address.Hex())
	owner.expectOutput("The vote to set taker_fee", "operator", "vote", "taker_fee_basis_points", "15", "--activation-in", "30d")
	listingVote := []string{"operator", "vote-listing", "GEM", "--supply-max", "1000", "--initial-supply", "600", "--price", "COIN=2", "--activation-in", "30d", "--issuer"}
	owner.expectError("which an EVM chain requires", append(listingVote, keyfile.Generate().Address().String())...)
	owner.expectOutput("issuer "+candidate.address.Hex(), append(listingVote, candidate.address.Hex())...)
	candidate.expectOutput("is open", "order", "sell", "100", "KAL/COIN", "--price", "4", "--allow-far-price")
	n.newWalletUser(t, evmnet.RoleTrader, 8).expectOutput("was filled", "deposit", "400", "COIN", "--memo", "buy 100 KAL @ 4")
	output, err := owner.run("operator", "claim-fees")
	for attempt := 0; err != nil && attempt < hangBlocksMax/ledger.FinalityDepth; attempt++ { // Fees are divided once a minute.
		require.ErrorContains(t, err, protocol.ReasonNoFees.String())
		output, err = owner.run("operator", "claim-fees")
	}
	expectText(t, output, "fees were moved")
	replacer := n.newWalletUser(t, evmnet.RoleOwner, 3)
	proofPath, key := proveKey(replacer)
	replacer.expectOutput("signing key was set to "+key.String(), "operator", "replace-key", "--proof", proofPath)
	custody := require.Value(n.Derivers[0].GetAccount(t.Context(), n.Genesis.Custody.Address))
	require.Equal(t, true, custody.Substitutes[ledger.Address(replacer.address)] == key || slices.Contains(custody.ListKeys(), key))
}

// connectThroughLyingNode returns the Trader of a wallet whose only node has its answers altered.
func (n *network) connectThroughLyingNode(t *testing.T, index int, alter func(request string, response []byte) []byte) *client.Trader {
	return n.connectWallet(t, index, startProxy(t, n.Nodes()[0].URL, alter), client.TraderOptions{})
}

func (n *network) connectWallet(t *testing.T, index int, nodeURL string, options client.TraderOptions) *client.Trader {
	options.AllowStalledDeposits = true
	key := require.Value(ledger.NewWalletKey(ledger.Seed(crypto.FromECDSA(n.DeriveKey(evmnet.RoleTrader, index)))))
	nodes := require.Value(client.New(nodeURL)).WithEVMEndpoint(require.Value(evmrpc.New(n.GetRPCURL(), nil)))
	trader, err := nodes.NewTrader(t.Context(), key, options)
	require.NoError(t, err)
	t.Cleanup(trader.Close)
	return trader
}

func replaceInResponses(pairs ...string) func(string, []byte) []byte {
	return func(_ string, response []byte) []byte {
		if response == nil {
			return nil
		}
		return []byte(strings.NewReplacer(pairs...).Replace(string(response)))
	}
}

func TestLyingNodeCausesNoWrongOutcome(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	n.runWhileStepping(map[string]func(*testing.T){
		"refund called credited": n.checkLieAboutRefund, "refusal called paid": n.checkLieAboutRefusal,
		"receipt of another withdrawal": n.checkForeignReceipt, "key without an account": n.checkLieAboutKeyAccount,
	})
}

func TestWalletFollowsItsDepositAcrossAReorgAndProvesAnOrder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, t.TempDir())
	trader := n.connectWallet(t, 0, n.Nodes()[0].URL, client.TraderOptions{SenderOptions: client.SenderOptions{RequireReceipts: true}})
	var deposit *api.TransactionLookup
	depositErr := make(chan error, 1)
	go func() {
		var err error
		deposit, err = trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "")
		depositErr <- err
	}()
	n.stepUntil("a block has the deposit", func() bool { return n.loadPaidUSD(n.Genesis.Custody.Address) > 0 })
	orphanedHeight := n.getHeadRef().Height
	require.NoError(t, n.Chain.RemoveBlocks(t.Context(), 1))
	require.NoError(t, n.Chain.ProduceBlockWith(t.Context()))
	n.runWhileStepping(map[string]func(*testing.T){"outcomes": func(t *testing.T) {
		require.NoError(t, <-depositErr)
		require.Equal(t, true, deposit.Inclusion.Height > orphanedHeight)
		require.Equal(t, api.DepositCredited, require.Value(trader.Client().LookupTransaction(t.Context(), deposit.ID)).Operations[0].Deposit.Status)
		_, err := trader.Execute(t.Context(), protocol.PlaceOrder{ID: 1, Market: kalUSDMarket, Side: protocol.Buy, Price: usd, Quantity: 10_000})
		require.ErrorContains(t, err, protocol.ReasonInsufficientBalance.String())
	}})
	require.Equal(t, 5*usd, n.loadPaidUSD(n.Genesis.Custody.Address))
}

func (n *network) checkLieAboutRefund(t *testing.T) {
	trader := n.connectThroughLyingNode(t, 0, replaceInResponses(`"rejected"`, `"applied"`, `"refunded"`, `"credited"`))
	outcome, err := trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "withdraw 900 USD")
	require.ErrorContains(t, err, "deposit was rejected")
	require.Equal(t, api.DepositRefunded, outcome.Operations[0].Deposit.Status)
}

func (n *network) checkLieAboutRefusal(t *testing.T) {
	trader, recipient := n.connectThroughLyingNode(t, 1, replaceInResponses(`"refused"`, `"paid"`)), deriveRecipient("blocked")
	n.setBlocked(t, 5, recipient, true)
	outcome, err := trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "withdraw 5 USD to "+recipient.Hex())
	require.Equal(t, true, errors.Is(err, client.ErrPaymentRefused))
	require.Equal(t, api.PayoutRefused, outcome.Operations[0].Payout.Status)
	require.Equal(t, 5*usd, require.Value(trader.GetClaimable(t.Context(), "USD", ledger.Address(recipient))))
}

// checkForeignReceipt answers for a rejected withdrawal with the payment of an earlier one, and then denies having a receipt.
func (n *network) checkForeignReceipt(t *testing.T) {
	var payment, forgery atomic.Pointer[[]byte]
	trader := n.connectThroughLyingNode(t, 2, func(request string, response []byte) []byte {
		var receipt api.Receipt
		switch {
		case !strings.HasSuffix(request, "/receipt") || response == nil:
		case forgery.Load() != nil:
			return *forgery.Load()
		case json.Unmarshal(response, &receipt) == nil && receipt.EVMPayment != nil:
			payment.Store(new(require.Value(json.Marshal(api.Receipt{EVMPayment: receipt.EVMPayment}))))
		}
		return response
	})
	_, err := trader.Deposit(t.Context(), client.Funds{Amount: "5", Asset: "USD"}, "withdraw 5 USD")
	require.NoError(t, err)
	forgery.Store(payment.Load())
	_, err = trader.Execute(t.Context(), protocol.Withdraw{Asset: usdAsset, Amount: 5 * usd, To: trader.Address()})
	unconfirmed, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
	require.Equal(t, true, isUnconfirmed)
	require.ErrorContains(t, err, "has no transfer of payout")
	forgery.Store(nil)
	_, err = trader.SettleTransaction(t.Context(), unconfirmed)
	require.ErrorContains(t, err, protocol.ReasonInsufficientBalance.String())
}

// checkLieAboutKeyAccount would make a client of the simulated ledger pay coins to the key's address.
func (n *network) checkLieAboutKeyAccount(t *testing.T) {
	trader, key := n.connectThroughLyingNode(t, 3, replaceInResponses(`"exists":true`, `"exists":false`)), keyfile.Generate()
	outcome, err := trader.GrantTradeKeyFor(t.Context(), key.Address(), client.Period{Duration: 24 * time.Hour})
	require.NoError(t, err)
	require.Equal(t, 1, len(outcome.Operations)+len(outcome.WalletTransfers))
}

func newKalderaCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(binaryDirectory, "kaldera"), arguments...)
}
