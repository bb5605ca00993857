package render

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNoCoalitionForfeitsLessThanTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var members []registry.Member
		for index, bond := range rapid.SliceOfN(rapid.Uint64Range(1, 1000), 1, 8).Draw(t, "bonds") {
			members = append(members, registry.Member{Owner: ledger.Address{byte(index)}, SigningKey: ledger.PublicKey{byte(index)}, Bond: bond})
		}
		set := registry.NewSet(members, 7000)
		bound := set.ComputeForfeitMin()
		for coalition := range 1 << len(members) {
			var weight, bonds uint64
			for index, member := range members {
				if coalition>>index&1 == 1 {
					weight += set.GetWeight(member.Owner)
					bonds += member.Bond
				}
			}
			if bound < set.Authority.Threshold || (weight >= set.Authority.Threshold && bonds < bound) {
				t.Fatalf("coalition %b forfeits %d, the bound is %d and the threshold %d", coalition, bonds, bound, set.Authority.Threshold)
			}
		}
	})
}
