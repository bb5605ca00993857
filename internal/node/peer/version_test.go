package peer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func formatMessageProtocol(version int) string {
	return fmt.Sprintf("kaldera-messages/%d/%s", version, ledger.Hash{})
}

func TestConnectionUsesTheNewestCommonProtocolVersion(t *testing.T) {
	t.Parallel()
	current, otherCurrent, oldDialer, oldAcceptor := startNode(t, 0), startNode(t, 1), startNode(t, 2), startNode(t, 3)
	for _, old := range []*testNode{oldDialer, oldAcceptor} {
		restricted := *old.credentials.Load()
		// The index of a name gives its version.
		restricted.messageProtocols = slices.Repeat([]string{"unknown"}, messageProtocolVersionMax-5)
		for version := 5; version >= 4; version-- { // These are the versions of the previous release.
			restricted.messageProtocols = append(restricted.messageProtocols, formatMessageProtocol(version))
		}
		old.credentials.Store(&restricted)
	}
	for _, test := range []struct {
		dialer, acceptor *testNode
		expected         int
	}{{current, otherCurrent, messageProtocolVersionMax}, {oldDialer, current, 5}, {current, oldAcceptor, 5}} {
		connectNodes(t, test.dialer, test.acceptor)
		outbound, inbound := test.dialer.GetProtocolVersion(test.acceptor.key), test.acceptor.GetProtocolVersion(test.dialer.key)
		if outbound != test.expected || inbound != test.expected {
			t.Errorf("the two sides use versions %d and %d, expected %d", outbound, inbound, test.expected)
		}
	}
	require.Equal(t, -1, slices.Index(current.credentials.Load().messageProtocols, formatMessageProtocol(4)))
}
