package cosign

import (
	"encoding/binary"
	"math/bits"

	"github.com/kaldera-market/kaldera/ledger"
)

// CollectorCount is the number of collectors in one draw. While a threshold of more than 70% of the
// weight works, all of them are faulty with probability below 0.3^8, once in 15,000 draws.
// journal/signature-exchange.md compares this with sending every signature to every signer.
const CollectorCount = 8

// NearCollectorCount is the least number of collectors near the ledger's leader, if so many signers say that they are.
// Nodes that disagree about one or two of those signers still have a collector in common.
const NearCollectorCount = 3

// selectCollectors adds keys near the leader to those of SelectCollectors. They save the trip from a distant collector to
// the leader. A false claim can only cancel that gain, because no drawn collector is removed.
func (p *Pool) selectCollectors(authority *ledger.Authority, blockHash ledger.Hash) ledger.SignerBitmap {
	selected := SelectCollectors(authority, blockHash)
	if p.IsNearLeader == nil {
		return selected
	}
	nearCount := 0
	for index, key := range authority.Keys {
		if selected.Has(index) && p.IsNearLeader(key.Key) {
			nearCount++
		}
	}
	firstIndex := int(binary.BigEndian.Uint16(blockHash[:]))
	for offset := 0; offset < len(authority.Keys) && nearCount < NearCollectorCount; offset++ {
		if index := (firstIndex + offset) % len(authority.Keys); !selected.Has(index) && p.IsNearLeader(authority.Keys[index].Key) {
			selected.Add(index)
			nearCount++
		}
	}
	return selected
}

// SelectCollectors draws CollectorCount distinct keys of authority, or all if it has fewer. A key's
// chance is proportional to its weight, because the failure model bounds the faulty weight, not the
// number of faulty keys.
func SelectCollectors(authority *ledger.Authority, blockHash ledger.Hash) ledger.SignerBitmap {
	var selected ledger.SignerBitmap
	remainingWeight := authority.ComputeTotalWeight()
	for draw := range min(CollectorCount, len(authority.Keys)) {
		digest := ledger.ComputeDigest("kaldera/collector", "", blockHash[:], []byte{byte(draw)})
		offset, _ := bits.Mul64(binary.BigEndian.Uint64(digest[:]), remainingWeight)
		for index, key := range authority.Keys {
			if selected.Has(index) {
				continue
			}
			if offset < key.Weight {
				selected.Add(index)
				remainingWeight -= key.Weight
				break
			}
			offset -= key.Weight
		}
	}
	return selected
}
