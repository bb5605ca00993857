package percentile

// FindNearestRank returns the smallest of the sorted samples that at least percent of them do not
// exceed, or the zero value if there are none. percent is 1 to 100.
func FindNearestRank[Sample any](sorted []Sample, percent int) (sample Sample) {
	if len(sorted) == 0 {
		return sample
	}
	return sorted[(len(sorted)*percent-1)/100]
}
