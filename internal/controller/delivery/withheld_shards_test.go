package delivery

import (
	"fmt"
	"testing"
)

// CORE-120: the first 5 of 14 signers are partitioned, and two of them have a ledger link. One of those withholds.
func TestWithholdingOwnerCostsSignersWithoutALedgerLinkOneTimeout(t *testing.T) {
	const partitionSize = 5
	for workingIndex := range partitionSize {
		for withholdingIndex := range partitionSize {
			if workingIndex == withholdingIndex {
				continue
			}
			t.Run(fmt.Sprintf("node %d works and node %d withholds", workingIndex, withholdingIndex), func(t *testing.T) {
				n := newTestNetwork(t, 14)
				n.setLinks(n.nodes[partitionSize:], false)
				n.nodes[withholdingIndex].filterMessage = withholdData
				for range 4 {
					n.produceBlock(largeBytes, []*testNode{n.nodes[workingIndex], n.nodes[withholdingIndex]})
					n.requireDelivery(2*testTimeoutMs, n.nodes[:partitionSize])
					n.advanceTime(2 * testTimeoutMs)
				}
			})
		}
	}
}
