package node

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestFrozenCustodyFailsReadinessButKeepsTheNodeInALoadBalancer(t *testing.T) {
	t.Parallel()
	const freezeBlocks = 100
	network := newNetwork(t, 2)
	network.genesis.Parameters[protocol.FreezeBlocks] = freezeBlocks
	network.saveGenesis()
	network.startNodes()
	node := network.nodes[0]
	requireState := func(expected api.SettlementState, readinessCode int) {
		t.Helper()
		network.waitForAgreement(node)
		for path, expectedCode := range map[string]int{"/readyz": readinessCode, "/readyz/api": http.StatusOK, "/v1/status": http.StatusOK} {
			if code, body := node.getResponse(path); code != expectedCode || !bytes.Contains(body, []byte(expected)) {
				t.Errorf("%s answered %d %s, expected %d and %s", path, code, body, expectedCode, expected)
			}
		}
	}
	requireState(api.SettlementPaying, http.StatusOK)
	network.nodes[1].stop()
	network.requestWithdrawal()
	network.produceBlocks(2)
	requireState(api.SettlementStalled, http.StatusOK)
	network.produceBlocks(freezeBlocks)
	requireState(api.SettlementFrozen, http.StatusServiceUnavailable)
}
