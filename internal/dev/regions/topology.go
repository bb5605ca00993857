package regions

import (
	"fmt"
	"slices"
	"time"
)

// Topology describes the regions of a reference network. Its slices are indexed by region.
type Topology struct {
	Names []string
	// SignerPercents sums to 100.
	SignerPercents []int
	// RoundTripsMs is symmetric.
	RoundTripsMs [][]int
	// ReplicaRegions has the region of each ledger replica.
	ReplicaRegions []int
}

// The reference networks of the two profiles.
var (
	Standard = &Topology{
		Names: []string{"A", "B", "C"}, SignerPercents: []int{36, 35, 29}, ReplicaRegions: []int{0, 1, 2},
		RoundTripsMs: [][]int{{0, 80, 150}, {80, 0, 220}, {150, 220, 0}},
	}
	Fast = &Topology{
		Names: []string{"A", "B", "C", "D"}, SignerPercents: []int{25, 25, 25, 25}, ReplicaRegions: []int{0, 1, 2, 3, 0},
		RoundTripsMs: [][]int{{0, 80, 150, 70}, {80, 0, 220, 150}, {150, 220, 0, 100}, {70, 150, 100, 0}},
	}
)

// FindRegion returns the index of the region with name.
func (t *Topology) FindRegion(name string) (int, error) {
	index := slices.Index(t.Names, name)
	if index < 0 {
		return 0, fmt.Errorf("region %.20q is unknown, expected one of %q", name, t.Names)
	}
	return index, nil
}

// GetSignerRegion returns the region of the signer at signerIndex. Each region has consecutive indexes.
func (t *Topology) GetSignerRegion(signerIndex, signerCount int) int {
	percent := (2*signerIndex + 1) * 100 / (2 * signerCount)
	for region, signerPercent := range t.SignerPercents {
		if percent -= signerPercent; percent < 0 {
			return region
		}
	}
	return len(t.Names) - 1
}

// GetRoundTrip returns the round trip between two regions.
func (t *Topology) GetRoundTrip(first, second int) time.Duration {
	return time.Duration(t.RoundTripsMs[first][second]) * time.Millisecond
}

// FormatHost returns the IP address of the processes in region.
func FormatHost(region int) string { return fmt.Sprintf("10.0.%d.1", region) }
