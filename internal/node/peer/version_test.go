package peer

import (
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
)

func TestConnectionUsesTheNewestCommonProtocolVersion(t *testing.T) {
	current, otherCurrent, oldDialer, oldAcceptor := startNode(t, 0), startNode(t, 1), startNode(t, 2), startNode(t, 3)
	for _, old := range []*testNode{oldDialer, oldAcceptor} {
		restricted := *old.credentials.Load()
		restricted.messageProtocols = []string{"unknown", "unknown", "unknown", "kaldera-messages/1/" + ledger.Hash{}.String()}
		old.credentials.Store(&restricted)
	}
	for _, test := range []struct {
		dialer, acceptor *testNode
		expected         int
	}{{current, otherCurrent, ReplyHeightProtocolVersion}, {oldDialer, current, 1}, {current, oldAcceptor, 1}} {
		connectNodes(t, test.dialer, test.acceptor)
		outbound, inbound := test.dialer.GetProtocolVersion(test.acceptor.key), test.acceptor.GetProtocolVersion(test.dialer.key)
		if outbound != test.expected || inbound != test.expected {
			t.Errorf("the two sides use versions %d and %d, expected %d", outbound, inbound, test.expected)
		}
	}
}
