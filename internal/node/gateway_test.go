package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func signWithdrawal(sequence uint64) *ledger.SignedTransaction {
	trader := replaytest.TraderKey(0)
	operations := protocol.WrapOperations(protocol.Withdraw{Asset: replaytest.Coin, Amount: withdrawalAmount, To: trader.Address()})
	return ledger.SignTransaction(replaytest.ChainID, ledger.Transaction{Sender: trader.Address(), Sequence: sequence, Operations: operations}, trader)
}

// testSubmission reads the response to a submission.
type testSubmission struct {
	t       *testing.T
	decoder *json.Decoder
	// progress holds the last reported state of each transaction.
	progress map[ledger.Hash]api.TransactionProgress
}

func (n *testNode) submitAndWait(until api.Stage, transactions ...*ledger.SignedTransaction) testSubmission {
	n.t.Helper()
	request := api.SubmissionRequest{Until: until}
	for _, signed := range transactions {
		request.Transactions = append(request.Transactions, signed.Encode())
	}
	body := bytes.NewReader(require.Value(json.Marshal(request)))
	response, err := http.Post("http://"+n.config.API.Listen+api.SubmissionsPath, "application/json", body)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(n.t, http.StatusOK, response.StatusCode)
	return testSubmission{n.t, json.NewDecoder(response.Body), map[ledger.Hash]api.TransactionProgress{}}
}

// readUntilStage reads updates until each of transactions is in stage, and returns the state of the last.
func (s testSubmission) readUntilStage(stage api.Stage, transactions ...*ledger.SignedTransaction) (last api.TransactionProgress) {
	s.t.Helper()
	for _, signed := range transactions {
		for s.progress[signed.ComputeID()].Stage != stage {
			var update api.SubmissionUpdate
			require.NoError(s.t, s.decoder.Decode(&update))
			for _, progress := range update.Transactions {
				s.progress[progress.ID] = progress
			}
		}
		last = s.progress[signed.ComputeID()]
	}
	return last
}

func (n *testNetwork) startGateway() *testNode {
	settings := config.NewGatewayDefault()
	settings.GenesisFile, settings.Ledger = n.nodes[0].config.GenesisFile, n.nodes[0].config.Ledger
	require.NoError(n.t, config.PrepareGatewayDirectory(n.t.TempDir(), settings))
	gateway := &testNode{t: n.t, config: settings, logger: n.nodes[0].logger.With("role", "gateway"), peerListener: listenOnLoopback(n.t)}
	gateway.start()
	n.waitForAgreement(gateway)
	return gateway
}

func TestOneRequestReportsEachStageOfWithdrawal(t *testing.T) {
	t.Parallel()
	network, signed := startNetwork(t, 2), signWithdrawal(0)
	network.withdrawalCount++
	submission := network.startGateway().submitAndWait(api.StageFinal, signed)
	submission.readUntilStage(api.StageMempool, signed)
	network.produceBlocks(1)
	included := submission.readUntilStage(api.StageIncluded, signed).Outcome
	require.Equal(t, 1, included.Operations[0].Payout.QueuePosition)
	network.expectPaymentInNextBlock()
	paid := submission.readUntilStage(api.StagePaid, signed)
	require.Equal(t, false, paid.Done || paid.Outcome.Operations[0].Payout.Payment.Final)
	network.produceBlocks(ledger.FinalityDepth)
	final := submission.readUntilStage(api.StageFinal, signed)
	require.Equal(t, true, final.Done && errors.Is(submission.decoder.Decode(new(any)), io.EOF))

	var lookup api.TransactionLookup
	network.waitForAgreement(network.nodes[0])
	_, body := network.nodes[0].getResponse("/v1/transactions/" + signed.ComputeID().String())
	require.NoError(t, json.Unmarshal(body, &lookup))
	require.Equal(t, lookup.Operations, final.Outcome.Operations)
	require.Equal(t, lookup.Inclusion, final.Outcome.Inclusion)
}

func TestWaitResumesOnAnotherNodeAndAfterRestart(t *testing.T) {
	t.Parallel()
	network, signed := startNetwork(t, 4), signWithdrawal(0)
	network.withdrawalCount++
	network.nodes[0].submitAndWait(api.StagePaid, signed).readUntilStage(api.StageMempool, signed)
	network.nodes[0].stop()
	beforeBlock := network.nodes[1].submitAndWait(api.StagePaid, signed)
	network.produceBlocks(1)
	network.waitForAgreement(network.nodes[1:]...)
	afterBlock := network.nodes[2].submitAndWait(api.StagePaid, signed)
	afterBlock.readUntilStage(api.StageIncluded, signed)
	network.expectPaymentInNextBlock()
	payment := beforeBlock.readUntilStage(api.StagePaid, signed).Outcome.Operations[0].Payout.Payment
	require.Equal(t, payment, afterBlock.readUntilStage(api.StagePaid, signed).Outcome.Operations[0].Payout.Payment)

	network.produceBlocks(ledger.FinalityDepth + 1)
	network.nodes[0].start()
	network.waitForAgreement(network.nodes...)
	payment.Final = true
	resumed := network.nodes[0].submitAndWait(api.StagePaid, signed).readUntilStage(api.StageFinal, signed)
	require.Equal(t, payment, resumed.Outcome.Operations[0].Payout.Payment)
	require.Equal(t, withdrawalAmount, network.getAccount(replaytest.TraderAddress(0)).Balances["COIN"])
}

func TestNodeResubmitsWhatForkDroppedAfterClientHasLeft(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	node := network.nodes[0]
	var transactions []*ledger.SignedTransaction
	for sequence := range uint64(20) {
		transactions = append(transactions, signWithdrawal(sequence))
	}
	node.submitAndWait(api.StageMempool, transactions...).readUntilStage(api.StageMempool, transactions...)
	network.produceBlocks(1)
	network.waitForAgreement(node)
	fork := require.Value(network.ledger.Client.Fork(t.Context(), 1, ledgerapi.ForkDrop))
	require.Equal(t, true, fork.DroppedCount > 0)
	waittest.WaitUntil(t, "the mempool has the dropped transactions again", func() bool {
		return network.getAccount(replaytest.TraderAddress(0)).PendingSequences[0] == uint64(len(transactions))
	})
}

func TestPollingClientCausesNoReadOfLedger(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 2)
	node, accountPath := network.nodes[0], "/v1/ledger/accounts/"+replaytest.TraderAddress(0).String()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
	network.waitForAgreement(node)
	var readCount float64
	waittest.WaitUntil(t, "the node has loaded the accounts", func() bool {
		readCount = node.getMetric("kaldera_gateway_ledger_reads_total")
		node.getResponse(accountPath)
		return node.getMetric("kaldera_gateway_ledger_reads_total") == readCount
	})
	signed := signWithdrawal(1)
	node.submitAndWait(api.StageMempool, signed).readUntilStage(api.StageMempool, signed)
	for blockCount := range ledger.FinalityDepth + 3 {
		var account api.LedgerAccount
		var transaction api.LedgerTransaction
		var lookup api.TransactionLookup
		for index, path := range []string{accountPath, "/v1/transactions/" + signed.ComputeID().String(), "/v1/ledger/transactions/" + signed.ComputeID().String()} {
			_, body := node.getResponse(path)
			require.NoError(t, json.Unmarshal(body, []any{&account, &lookup, &transaction}[index]))
		}
		expected := network.getAccount(replaytest.TraderAddress(0))
		require.Equal(t, expected.Sequences, account.Sequences)
		require.Equal(t, expected.PendingSequences, account.PendingSequences)
		require.Equal(t, protocol.FormatAmount(expected.Balances["COIN"], 3), account.Balances["COIN"])
		require.Equal(t, blockCount > 0, transaction.Status == api.TransactionIncluded)
		require.Equal(t, transaction.Status, lookup.Status)
		require.Equal(t, blockCount > ledger.FinalityDepth, transaction.Final)
		network.produceBlocks(1)
		network.waitForAgreement(node)
	}
	require.Equal(t, readCount, node.getMetric("kaldera_gateway_ledger_reads_total"))
}

func TestPanicOfReadDuringBlockReachesOnlyTheReader(t *testing.T) {
	guard := chainGuard{chain: require.Value(replay.New(replaytest.NewGenesis(4, 1)))}
	readerErrors := make(chan error, 1)
	_, err := guard.applyExclusively(func() (*event.Block, error) {
		go func() {
			readerErrors <- panics.Catch(func() error {
				guard.ReadAccounts(func(exchange.AccountReader) { panic("faulty read") })
				return nil
			})
		}()
		waittest.WaitUntil(t, "the read has ended", func() bool {
			guard.interleavedReads.Load().serveReads(guard.chain.State())
			return len(readerErrors) > 0
		})
		return nil, nil
	})
	require.NoError(t, err)
	require.ErrorContains(t, <-readerErrors, "faulty read")
}
