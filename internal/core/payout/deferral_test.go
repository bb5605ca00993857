package payout

import (
	"encoding/binary"
	"testing"

	"github.com/kaldera-market/kaldera/protocol"
)

// BenchmarkHashAfterARefusal has the default of protocol.PayoutQueueMax refused payouts.
func BenchmarkHashAfterARefusal(b *testing.B) {
	refused := make([]Deferral, protocol.NewDefaultParameters()[protocol.PayoutQueueMax])
	for index := range refused {
		binary.LittleEndian.PutUint64(refused[index].ID[:], uint64(index))
	}
	set := newEmptyRefusedSet().applyChanges(refused[1:], nil)
	for b.Loop() {
		set.applyChanges(refused[:1], nil).getDigest()
	}
}
