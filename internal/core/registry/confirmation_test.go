package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

func TestLeaversDoNotRelyOnNodesThatHaveJustFailed(t *testing.T) {
	runWithoutLeaveMargin(t, func(t *testing.T, newNetwork networkFactory) {
		for delayBlocks := range 26 {
			n := newNetwork(t, 28)
			n.advanceBlocks(20)
			setDown(n.nodes[:8], true)
			n.advanceBlocks(delayBlocks)
			n.applyAsOwners(n.nodes[26:], protocol.Unbond{})
			n.advanceBlocks(28)
			n.expectSignerCount(27) // 19 running of 27 reach the threshold; 18 of 26 would not.
		}
	})
}

func TestConfirmationExpiresIfItsSenderFails(t *testing.T) {
	runWithoutLeaveMargin(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 28)
		setDown(n.nodes[:8], true)
		n.applyAsOwners(n.nodes[26:], protocol.Unbond{})
		n.advanceBlocks(5)
		setDown(n.nodes[8:9], true)
		n.advanceBlocks(confirmationBlocks)
		setDown(n.nodes[:1], false)
		n.advanceBlocks(5)
		n.expectSignerCount(28)
		setDown(n.nodes[8:9], false)
		n.advanceBlocks(1)
		n.expectSignerCount(26)
	})
}

func TestRevokedLeaveEndsTheConfirmation(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 26)
		n.mustApply(n.nodes[0].owner, protocol.Unbond{})
		n.advanceBlocks(1)
		if !n.AwaitsConfirmation() {
			t.Fatal("the leave awaits no confirmation")
		}
		n.mustApply(n.nodes[0].owner, protocol.Bond{Amount: 1})
		n.advanceBlocks(1)
		if n.AwaitsConfirmation() || n.Sealing().Version != 0 {
			t.Errorf("awaits confirmation: %t, authority version %d", n.AwaitsConfirmation(), n.Sealing().Version)
		}
	})
}
