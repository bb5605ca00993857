package registry

import (
	"cmp"
	"slices"
)

// The values of Concentration.Kind.
const (
	KindRegion   = "region"
	KindProvider = "provider"
)

// Concentration is the part of custody's authority whose operators have declared one region or one provider.
type Concentration struct {
	Kind, Name string
	Weight     uint64
	// StopsPayouts is set if the other keys, those of suspended signers included, lack the threshold.
	StopsPayouts bool
}

// ListConcentrations returns each declared region and provider of the active authority, the heaviest first.
func (r *Registry) ListConcentrations() []Concentration {
	var totalWeight uint64
	weights := map[Concentration]uint64{}
	for _, operator := range r.operators {
		weight := r.active.GetKeyWeight(operator.Owner)
		totalWeight += weight
		for _, group := range []Concentration{{Kind: KindRegion, Name: operator.Location.Region}, {Kind: KindProvider, Name: operator.Location.Provider}} {
			if group.Name != "" && weight > 0 {
				weights[group] += weight
			}
		}
	}
	concentrations := make([]Concentration, 0, len(weights))
	for group, weight := range weights {
		group.Weight, group.StopsPayouts = weight, totalWeight-weight < r.active.Authority.Threshold
		concentrations = append(concentrations, group)
	}
	slices.SortFunc(concentrations, func(a, b Concentration) int {
		return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	})
	return concentrations
}
