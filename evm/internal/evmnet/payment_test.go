package evmnet_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// incompleteBatchGas is just above the least gas with which the contract leaves a batch incomplete.
const incompleteBatchGas = 8_500_000

func (n *network) openEndpoint() *evmrpc.Client {
	return require.Value(evmrpc.New(n.BuildManifest().EVM.RPCURL, nil))
}

// openVerifier trusts the network id and geth, and takes the descriptor from the last node.
func (n *network) openVerifier() *proof.Verifier {
	served := require.Value(n.Nodes()[nodeCount-1].Client.GetNetwork(n.t.Context()))
	return require.Value(proof.OpenNetwork(n.BuildManifest().NetworkID, served.Descriptor)).WithEVMEndpoint(n.openEndpoint())
}

func (n *network) fetchBody(nodeIndex int, target string) []byte {
	n.t.Helper()
	response, err := http.Get(n.Nodes()[nodeIndex].URL + target)
	require.NoError(n.t, err)
	body := require.Value(io.ReadAll(response.Body))
	if require.NoError(n.t, response.Body.Close()); response.StatusCode != http.StatusOK {
		n.t.Fatalf("%s has status %d: %s", target, response.StatusCode, body)
	}
	return body
}

func (n *network) fetchReceipt(query proof.Query, until api.ReceiptPart) (receipt *api.Receipt) {
	n.t.Helper()
	target := fmt.Sprintf("/v1/transactions/%s/receipt?until=%s", query.ID, until)
	if slot := query.Slot; slot != nil {
		target += fmt.Sprintf("&sender=%s&lane=%d&sequence=%d", slot.Sender, slot.Lane, slot.Sequence)
	}
	require.NoError(n.t, json.Unmarshal(n.fetchBody(1, target), &receipt))
	return receipt
}

// stepUntilProved returns what the first complete receipt proves.
func (n *network) stepUntilProved(query proof.Query, until api.ReceiptPart) *proof.Result {
	n.t.Helper()
	var receipt *api.Receipt
	n.stepUntil("the receipt is complete", func() bool {
		receipt = n.fetchReceipt(query, until)
		return receipt.Detail == ""
	})
	return require.Value(n.openVerifier().VerifyReceiptContext(n.t.Context(), query, receipt))
}

func (n *network) runAudit() *audit.Report {
	n.t.Helper()
	report := require.Value(audit.AuditNetwork(n.t.Context(), audit.Network{
		LedgerURL: n.Derivers[2].URL, NodeURLs: []string{n.Nodes()[0].URL, n.Nodes()[1].URL}, EVMEndpoint: n.openEndpoint(),
	}))
	require.Equal(n.t, 0, len(report.Violations))
	return report
}

// includeWithdrawals puts one withdrawal of the user to each recipient into the next block, and returns their queries.
func (n *network) includeWithdrawals(recipients []ledger.Address) (queries []proof.Query) {
	var targets []common.Address
	var inputs [][]byte
	forwarder := n.deployForwarder()
	for index, recipient := range recipients {
		operations := []ledger.Operation{{Data: n.EncodeOperation(protocol.Withdraw{Asset: usdAsset, Amount: 2 * usd, To: recipient})}}
		targets, inputs = append(targets, n.Deployment.Custody), append(inputs, contracts.Custody.EncodeCall("sendOperation", operations[0].Data))
		derived := ledger.Transaction{Sender: ledger.Address(forwarder), Sequence: ledger.ComputeEVMSequence(n.getHeadRef().Height+1, uint64(index)), Operations: operations}
		queries = append(queries, proof.Query{ID: derived.ComputeID(n.Genesis.ChainID)})
	}
	n.includeCall(forwarder, incompleteBatchGas, contracts.Forwarder.EncodeCall("forwardCalls", targets, inputs))
	return queries
}

// deployForwarder returns a contract account with 1,000 USD on the exchange.
func (n *network) deployForwarder() common.Address {
	creation := require.Value(n.user.SignCall(n.t.Context(), nil, incompleteBatchGas, contracts.Forwarder.EncodeCreation()))
	require.NoError(n.t, n.Chain.ProduceBlockWith(n.t.Context(), creation))
	forwarder, coin := require.Value(n.Chain.LoadHeadReceipts(n.t.Context()))[0].ContractAddress, n.Deployment.Coins[1]
	n.includeCall(forwarder, incompleteBatchGas, contracts.Forwarder.EncodeCall("forwardCalls", []common.Address{coin.Token, coin.Token},
		[][]byte{coin.EncodeMint(forwarder, 1000*usd), coin.EncodeTransfer(n.Deployment.Custody, 1000*usd)}))
	n.stepUntil("no batch is outstanding", func() bool { return len(require.Value(n.Nodes()[0].Client.GetQueue(n.t.Context())).Batches) == 0 })
	return forwarder
}

// includeCall produces a block with only this call of the user, and waits until node 0 has it.
func (n *network) includeCall(recipient common.Address, gasLimit uint64, input []byte) {
	n.t.Helper()
	require.NoError(n.t, n.Chain.ProduceBlockWith(n.t.Context(), require.Value(n.user.SignCall(n.t.Context(), &recipient, gasLimit, input))))
	require.Equal(n.t, types.ReceiptStatusSuccessful, require.Value(n.Chain.LoadHeadReceipts(n.t.Context()))[0].Status)
	n.waitForHead(n.Nodes()[0].Client)
}

// takePendingBatch returns the input of the executeBatch with the most bytes in geth's mempool, once a relay has sent one of inputBytesMin.
func (n *network) takePendingBatch(inputBytesMin int) (input []byte) {
	waittest.WaitUntil(n.t, "a relay has sent the batch", func() bool {
		var content map[string]map[common.Address]map[string]*types.Transaction
		require.NoError(n.t, n.Chain.Client.Client().CallContext(n.t.Context(), &content, "txpool_content"))
		for _, pending := range content["pending"] {
			for _, transaction := range pending {
				if len(transaction.Data()) >= inputBytesMin {
					input = transaction.Data()
				}
			}
		}
		return input != nil
	})
	return input
}

// followStatuses records the statuses that owner's account stream reports for each payout.
func (n *network) followStatuses(owner ledger.Address) (getStatuses func(protocol.PayoutID) string) {
	var mutex sync.Mutex
	statuses, isSubscribed := map[protocol.PayoutID][]string{}, make(chan struct{})
	go func() {
		for message, err := range n.Nodes()[0].Client.Subscribe(n.t.Context(), client.Subscription{Topic: api.TopicAccountPrefix + owner.String()}) {
			if err == nil && message.Type == api.MessageSubscribed {
				close(isSubscribed)
			} else if err == nil && message.Account != nil {
				mutex.Lock()
				for _, payout := range message.Account.Payouts {
					statuses[payout.ID] = append(statuses[payout.ID], payout.Status)
				}
				mutex.Unlock()
			}
		}
	}()
	<-isSubscribed
	return func(id protocol.PayoutID) string {
		mutex.Lock()
		defer mutex.Unlock()
		return strings.Join(statuses[id], " ")
	}
}

// expectTrueStatuses compares each payout of owner, in its list and in its batch, with geth's token balances.
func (n *network) expectTrueStatuses(owner ledger.Address, expectedCounts map[string]int) {
	n.t.Helper()
	node, counts := n.Nodes()[0].Client.WithMinHeight(n.getHeadRef().Height), map[string]int{}
	listed := require.Value(node.ListPayouts(n.t.Context(), owner, client.PageRequest{Limit: 500})).Items
	batch := require.Value(node.LookupTransaction(n.t.Context(), listed[0].BatchID))
	require.Equal(n.t, len(listed), len(batch.Operations))
	for _, payout := range listed {
		isPaid := n.loadPaidUSD(payout.To) > 0
		inBatch := batch.Operations[slices.IndexFunc(batch.Operations, func(operation api.OperationOutcome) bool { return operation.Payout.ID == payout.ID })]
		if (payout.Status == api.PayoutPaid) != isPaid || (payout.Payment != nil) != isPaid || inBatch.Payout.Status != payout.Status {
			n.t.Fatalf("payout is %+v, and %s in its batch, but the token's balance is %d", payout, inBatch.Payout.Status, n.loadPaidUSD(payout.To))
		}
		counts[payout.Status]++
	}
	queue := require.Value(node.GetQueue(n.t.Context()))
	require.Equal(n.t, []int{counts[api.PayoutAccepted], counts[api.PayoutRefused]}, []int{queue.AcceptedCount, queue.RefusedCount})
	for status, expected := range expectedCounts {
		require.Equal(n.t, expected, counts[status])
	}
}

func TestPayoutIsPaidOnlyOnceItsTokenHasMoved(t *testing.T) {
	t.Parallel()
	const withdrawalCount, paidIndex, refusedIndex, resumedIndex = 300, 0, 1, 299
	n, recipients := startNetwork(t, t.TempDir()), make([]ledger.Address, withdrawalCount)
	for index := range recipients {
		recipients[index] = evmtest.DeriveAddress("recipient", index)
	}
	token, blocked := n.Deployment.Coins[1].Token, common.Address(recipients[refusedIndex])
	n.includeCall(token, incompleteBatchGas, contracts.BlocklistToken.EncodeCall("setBlocked", blocked, true))
	queries := n.includeWithdrawals(recipients)
	getID := func(index int) protocol.PayoutID {
		return protocol.ComputePayoutID(n.Genesis.ChainID, queries[index].ID, 0)
	}
	owner := require.Value(n.Nodes()[0].Client.LookupPayout(t.Context(), getID(0))).Payout.Owner
	getStatuses := n.followStatuses(owner)

	n.includeCall(n.Deployment.Custody, incompleteBatchGas, n.takePendingBatch(withdrawalCount*ledger.AddressSize))
	n.expectTrueStatuses(owner, map[string]int{api.PayoutRefused: 1})
	for range ledger.FinalityDepth { // No relay's resumeBatch gets a block.
		require.NoError(t, n.Chain.ProduceBlockWith(t.Context()))
	}
	n.waitForHead(n.Nodes()[2].Client)
	require.Equal(t, require.Value(n.Nodes()[2].Client.GetQueue(t.Context())).AcceptedCount+1, n.runAudit().UnpaidPayoutCount)
	require.Equal(t, nil, n.fetchReceipt(queries[resumedIndex], api.PartPayment).EVMPayment)

	resumed := n.stepUntilProved(queries[resumedIndex], api.PartPayment).Payment
	paid, refused := n.stepUntilProved(queries[paidIndex], api.PartPayment).Payment, n.stepUntilProved(queries[refusedIndex], api.PartPayment)
	n.expectTrueStatuses(owner, map[string]int{api.PayoutPaid: withdrawalCount - 1, api.PayoutRefused: 1})
	if refused.Payment != nil || refused.Refusal.Header.Height != paid.Header.Height || resumed.Header.Height <= paid.Header.Height+ledger.FinalityDepth {
		t.Fatalf("receipts prove %+v for the refusal, height %d for the first payment and %d for the last", refused, paid.Header.Height, resumed.Header.Height)
	}
	report := n.runAudit()
	require.Equal(t, []int{withdrawalCount - 1, 1}, []int{report.PayoutCount, report.UnpaidPayoutCount})
	require.Equal(t, getID(refusedIndex), report.RefusedPayouts[0].ID)

	// A restarted node has the refusal, and a claim that a reorg removes leaves the payout refused.
	require.NoError(t, n.Nodes()[1].Restart())
	n.includeCall(token, incompleteBatchGas, contracts.BlocklistToken.EncodeCall("setBlocked", blocked, false))
	n.includeCall(n.Deployment.Custody, incompleteBatchGas, contracts.Custody.EncodeCall("claimPayment", token, blocked))
	n.expectTrueStatuses(owner, map[string]int{api.PayoutPaid: withdrawalCount})
	require.NoError(t, n.Chain.RemoveBlocks(t.Context(), 1))
	for range 2 {
		require.NoError(t, n.Chain.ProduceBlockWith(t.Context()))
	}
	n.waitForHead(n.Nodes()[0].Client)
	n.expectTrueStatuses(owner, map[string]int{api.PayoutRefused: 1})

	var claimed *proof.Payment
	n.stepUntil("the claim is proved", func() bool {
		require.NoError(t, n.user.RepeatMissing(t.Context()))
		claimed = n.stepUntilProved(queries[refusedIndex], api.PartPayment).Payment
		return claimed != nil
	})
	claim := require.Value(n.openEndpoint().GetReceipt(t.Context(), claimed.EVMTransactionHash))
	require.Equal(t, big.NewInt(2*usd).FillBytes(make([]byte, common.HashLength)), []byte(claim.Logs[0].Data))
	n.expectTrueStatuses(owner, map[string]int{api.PayoutPaid: withdrawalCount})
	report = n.runAudit()
	require.Equal(t, []int{withdrawalCount, 0, withdrawalCount + 1}, []int{report.PayoutCount, report.UnpaidPayoutCount, report.Evidence.P4.TokenLogCount})
	waittest.WaitUntil(t, "the stream has the claim", func() bool { return getStatuses(getID(refusedIndex)) == "refused paid paid" })
	require.Equal(t, []string{"paid", "accepted paid"}, []string{getStatuses(getID(paidIndex)), getStatuses(getID(resumedIndex))})
	// A statement lists the debit once, whatever the token does later.
	require.Equal(t, 1, strings.Count(string(n.fetchBody(0, "/v1/accounts/"+owner.String()+"/statement")), getID(refusedIndex).String()))
}
