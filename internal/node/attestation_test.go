package node

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNodeThatAMajorityContradictsServesNoAttestation(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 4)
	node := network.nodes[0]
	hasAttestations := func(expected bool) bool {
		code, body := node.getResponse("/v1/attestations")
		return code == http.StatusOK && bytes.Contains(body, []byte(`"signature"`)) == expected
	}
	network.produceBlocks(ledger.FinalityDepth + 1)
	waittest.WaitUntil(t, "the node serves attestations", func() bool { return hasAttestations(true) })
	for _, peer := range network.nodes[1:] {
		peer.setFaults(fault.Settings{WrongHashes: true})
	}
	network.produceBlocks(1)
	require.Equal(t, "divergence", node.waitForHalt().Cause)
	if !hasAttestations(false) {
		t.Error("the halted node does not serve an empty list of attestations")
	}
}
