package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLookupsAndOperatorsReportATheft(t *testing.T) {
	n := startTestNode(t, func(options *Options) { options.Balances = new(prover.Balances) })
	theft := n.NewTransaction(n.Genesis.Custody.Address, ledger.Operation{Transfer: &ledger.Transfer{To: buyer, Coin: "COIN", Amount: 1}})
	for index := range 3 {
		theft.Signers.Add(index)
	}
	earlier, ignored := n.NewOperations(buyer, protocol.NoOp{}), n.NewDeposit(buyer, replaytest.Coin, 5, "")
	n.publishBlock(earlier)
	block := n.publishBlock(theft, ignored)
	for id, height := range map[ledger.Hash]uint64{computeID(theft): block.Height, computeID(ignored): block.Height, {1}: block.Height + 50} {
		n.ledger.statuses.Store(id, ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: height})
	}
	requireLookup := func(id ledger.Hash, expectedStatus, expectedText string) api.TransactionLookup {
		t.Helper()
		lookup := getJSON[api.TransactionLookup](n, "/v1/transactions/%s", id)
		if lookup.Status != expectedStatus || !strings.Contains(lookup.Summary, expectedText) || strings.Contains(lookup.Summary, "no effect") {
			t.Fatalf("the status is %q and the summary %q, expected %q and %q", lookup.Status, lookup.Summary, expectedStatus, expectedText)
		}
		require.Equal(t, block.Theft.Signers, lookup.Theft.Signers)
		return lookup
	}
	requireLookup(computeID(theft), api.TransactionIncluded, "(not yet final) is a theft from custody")
	n.publishBlock()
	n.publishBlock()
	require.Equal(t, n.Genesis.Custody.Address, requireLookup(computeID(theft), api.TransactionIncluded, "(final) is a theft from custody").Sender)
	requireLookup(computeID(ignored), api.TransactionIncluded, "has executed nothing since a theft")
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: &api.Halt{Cause: "theft", TransactionID: computeID(theft)}})
	requireLookup(ledger.Hash{1}, api.TransactionPending, "has executed nothing since a theft")
	require.Equal(t, nil, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", computeID(earlier)).Theft)

	signers := getJSON[api.Signers](n, "/v1/signers")
	require.Equal(t, computeID(theft), signers.Theft.TransactionID)
	var accused []ledger.Address
	for _, operator := range signers.Operators {
		if operator.SignedTheft {
			accused = append(accused, operator.Owner)
		}
	}
	require.Equal(t, 3, len(accused))
	for _, owner := range block.Theft.Signers {
		if !getJSON[api.OperatorLookup](n, "/v1/operators/%s", owner).Operator.SignedTheft {
			t.Errorf("signed_theft of %s is false", owner)
		}
	}
	n.expectError("/v1/accounts/"+buyer.String()+"/proof", http.StatusNotFound, api.CodeNotFound, "a theft from custody")
}

func TestHashAgreementKeepsAFalseHashAndDropsAnOldAgreement(t *testing.T) {
	n := startTestNode(t)
	peers := map[ledger.PublicKey]PeerStatus{}
	for index := range 4 {
		peers[replaytest.SigningKey(index).PublicKey()] = PeerStatus{AttestedHeight: 1, Agrees: true}
	}
	n.status.Store(&NodeStatus{State: api.StateLive, Peers: peers})
	getOperator := func(index int) api.Operator {
		return getJSON[api.OperatorLookup](n, "/v1/operators/%s", replaytest.OwnerKey(index).Address()).Operator
	}
	falseHeartbeat := protocol.Heartbeat{FinalHeight: n.publishBlock().Height, StateHash: ledger.Hash{1}}
	height := n.publishBlock(n.NewOperations(replaytest.SigningKey(0).Address(), falseHeartbeat)).Height
	require.Equal(t, api.HashDiffers, getOperator(0).HashAgreement)
	require.Equal(t, api.HashAgrees, getOperator(1).HashAgreement)

	for range 3 * n.Genesis.Parameters[protocol.HeartbeatIntervalBlocks] {
		n.publishBlock()
	}
	silent := getOperator(0)
	require.Equal(t, []any{"silent", api.HashDiffers, height}, []any{silent.Health, silent.HashAgreement, silent.AttestedHeight})
	require.Equal(t, api.HashUnknown, getOperator(1).HashAgreement)
	require.Equal(t, []uint64{height, 0}, []uint64{silent.FalseHeartbeatHeight, getOperator(1).FalseHeartbeatHeight})

	// A restarted node has compared no attestation, but has saved those for which it halted.
	halt := &api.Halt{Height: 7, Signers: []ledger.Address{replaytest.OwnerKey(2).Address()}, Attestations: make([]protocol.Attestation, 1)}
	n.status.Store(&NodeStatus{State: api.StateHalted, Halt: halt})
	require.Equal(t, api.HashDiffers, getOperator(2).HashAgreement)
	require.Equal(t, api.HashUnknown, getOperator(3).HashAgreement)
}

func TestStatusHasTheLedgersCurrentBlockInterval(t *testing.T) {
	n := startTestNode(t)
	n.server.ledgerDetails.Store(&ledgerapi.Details{Info: ledger.Info{BlockIntervalMs: 250}})
	require.Equal(t, 250, *n.server.renderStatus().BlockIntervalMs)
}
