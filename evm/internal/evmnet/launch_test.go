package evmnet_test

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const processFunctions = `
stop() { for name in "$@"; do kill -9 $(cat $name/pid); wait $(cat $name/pid) || true; done; }
start_deriver() { kaldera-evm run --dir deriver$1 --rpc ${ENDPOINTS[${2:-$1}]} --listen 127.0.0.1:860$1 --owner ${OWNERS[$1]} 2>> deriver$1/log & echo $! > deriver$1/pid; }
start_node() { kaldera node run --dir node$1 2>> node$1/log & echo $! > node$1/pid; }`

// loadUSD reads the token in the state of the first geth.
func (l *launch) loadUSD(owner common.Address) uint64 {
	view := contracts.View{Caller: l.geths[0], Artifact: contracts.PlainToken, Address: l.coins[1].Token, BlockHash: l.geths[0].Head().Hash()}
	return require.Value(contracts.ReadValue[*big.Int](l.t.Context(), view, "balanceOf", owner)).Uint64()
}

func (l *launch) getBalance(nodeIndex int, owner common.Address, asset protocol.AssetID) string {
	return require.Value(l.getNode(nodeIndex).GetBalances(l.t.Context(), ledger.Address(owner))).Balances[asset].Total
}

// requestWithdrawal returns a new recipient of 10 USD, once a block has the trader's request.
func (l *launch) requestWithdrawal(deployed *deployment.Deployment) common.Address {
	recipient, first := evmtest.DeriveAddress("recipient", l.stepCount), l.geths[0]
	request := protocol.Conditions{NamesWallet: true}.EncodeOperation(protocol.Withdraw{Asset: usdAsset, Amount: 10 * usd, To: recipient})
	first.MineCall(first.NewWallet(2), deployed.Custody, contracts.Custody.EncodeCall("sendOperation", request))
	first.MineEmptyBlocks(launchBlocksPerHeight) // No reorg reaches the request.
	l.spreadChain(first)
	return common.Address(recipient)
}

func (l *launch) waitUntilPaid(recipient common.Address) {
	l.t.Helper()
	l.stepUntil("the withdrawal is paid", func() bool { return l.loadUSD(recipient) > 0 })
}

func (l *launch) waitUntilAllAgree() {
	l.t.Helper()
	l.isStopped = [nodeCount]bool{}
	l.stepUntil("every node is live", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(index int) bool {
			return l.waitForHeight(index, l.geths[0].Head().Number.Uint64()/launchBlocksPerHeight) == nil
		})
	})
	l.stepHeights(1)
}

// misleadLastOperator makes the last geth show a branch of its own, on which a stranger deposits and withdraws 300 USD.
func (l *launch) misleadLastOperator(deployed *deployment.Deployment) (stranger common.Address) {
	l.honestCount--
	liar, coin := l.geths[l.honestCount], &l.coins[1]
	sender := liar.NewWallet(3)
	request := protocol.EncodeOperation(protocol.Withdraw{Asset: usdAsset, Amount: 300 * usd, To: ledger.Address(sender.Address)})
	liar.MineCall(sender, coin.Token, coin.EncodeMint(sender.Address, 301*usd))
	liar.MineCall(sender, coin.Token, coin.EncodeTransfer(deployed.Custody, 301*usd))
	liar.MineCall(sender, deployed.Custody, contracts.Custody.EncodeCall("sendOperation", request))
	liar.MineEmptyBlocks(4 * launchBlocksPerHeight)
	l.waitForHeight(l.honestCount, liar.Head().Number.Uint64()/launchBlocksPerHeight)
	require.Equal(l.t, "1.000000", l.getBalance(l.honestCount, sender.Address, usdAsset))
	return sender.Address
}

func TestOperatorsWithSeparateGethsLaunchAndAgree(t *testing.T) {
	t.Parallel()
	l := startLaunch(t, nodeCount)
	l.followPage(0, 4)
	l.followsClock, l.placesOrders = true, true
	l.followPage(4, 5)
	trader := l.loadAddress("trader/wallet.key")
	require.Equal(t, 60*usd, l.loadUSD(trader))
	require.Equal(t, "339.996000", l.getBalance(3, trader, usdAsset))
	deployed := require.Value(deployment.Load(filepath.Join(l.directory, "deriver0", "deployment.json")))

	t.Log("a trade key's order goes through a relay, and the trader funds the account of the later withdrawals")
	l.runScript(processFunctions + fmt.Sprintf(`
		kaldera trade-key new --key bot/key.json --account %s
		kaldera trade-key grant $(kaldera key show --key bot/key.json --grant-id) --expires-in 1d --key trader/wallet.key --wait included
		kaldera order buy 10 KAL/USD --price 1 --key bot/key.json --node http://127.0.0.1:8702 --wait included`, trader))
	l.placesOrders = false
	first := l.geths[0]
	payer := first.NewWallet(2)
	first.MineCall(payer, l.coins[1].Token, l.coins[1].EncodeMint(payer.Address, 100*usd))
	first.MineCall(payer, l.coins[1].Token, l.coins[1].EncodeTransfer(deployed.Custody, 100*usd))
	var recipients []common.Address
	requestWithdrawal := func() common.Address {
		recipients = append(recipients, l.requestWithdrawal(deployed))
		return recipients[len(recipients)-1]
	}

	t.Log("each kind of process crashes during a payout")
	for index := range nodeCount {
		recipient := requestWithdrawal()
		l.stepHeights(1 + index%2)
		l.crashGeth(index)
		l.runScript(fmt.Sprintf("stop deriver%d node%d; start_deriver %[1]d; start_node %[2]d", (index+1)%nodeCount, (index+2)%nodeCount))
		l.waitUntilPaid(recipient)
		l.waitUntilAllAgree()
	}

	t.Log("half of the weight has no deriver for 15 heights")
	l.isStopped[2], l.isStopped[3] = true, true
	l.runScript("stop deriver2 deriver3")
	recipient := requestWithdrawal()
	l.stepHeights(15)
	require.Equal(t, 0, l.loadUSD(recipient))
	l.runScript("start_deriver 2; start_deriver 3")
	l.waitUntilAllAgree()
	l.waitUntilPaid(recipient)
	// A misled node's heartbeat is a violation of P5, so the audit precedes the next fault.
	l.runScript("kaldera audit --ledger http://127.0.0.1:8603 --genesis node3/genesis.json --node http://127.0.0.1:8700 --node http://127.0.0.1:8703")

	t.Log("one endpoint invents a branch, and the other operators keep paying")
	stranger := l.misleadLastOperator(deployed)
	l.waitUntilPaid(requestWithdrawal())
	l.stepUntil("the true chain is the longer one", func() bool {
		return first.Head().Number.Uint64() > l.geths[3].Head().Number.Uint64()+launchBlocksPerHeight
	})
	require.Equal(t, "0.000000", l.getBalance(0, stranger, usdAsset))
	l.runScript("stop deriver3; start_deriver 3 0")
	waittest.WaitUntil(t, "the misled deriver reports the conflict", func() bool {
		return strings.Contains(string(require.Value(os.ReadFile(filepath.Join(l.directory, "deriver3", "log")))), "conflicts with a final block")
	})
	l.runScript("stop deriver3 node3; rm -r deriver3/store node3/data; start_deriver 3 0; start_node 3")
	l.geths[3], l.honestCount = first, nodeCount
	l.waitUntilAllAgree()

	t.Log("the repaired operator's signature is needed")
	l.isStopped[1] = true
	l.runScript("stop node1")
	l.waitUntilPaid(requestWithdrawal())
	l.stepHeights(2 * ledger.FinalityDepth)
	for _, recipient := range recipients {
		require.Equal(t, 10*usd, l.loadUSD(recipient))
	}
	require.Equal(t, 0, l.loadUSD(stranger))
	require.Equal(t, "329.995000", l.getBalance(3, trader, usdAsset))
	require.Equal(t, uint64(440+100-10*len(recipients))*usd, l.loadUSD(deployed.Custody))
}
