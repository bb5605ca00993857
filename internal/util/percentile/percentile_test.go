package percentile

import "testing"

func TestFindNearestRank(t *testing.T) {
	samples := make([]int, 101)
	for index := range samples {
		samples[index] = index + 1
	}
	for _, test := range []struct{ count, percent, expected int }{
		{0, 50, 0}, {1, 1, 1}, {2, 50, 1}, {3, 50, 2}, {99, 99, 99}, {100, 99, 99}, {101, 99, 100}, {101, 100, 101},
	} {
		if actual := FindNearestRank(samples[:test.count], test.percent); actual != test.expected {
			t.Errorf("p%d of 1 to %d is %d, expected %d", test.percent, test.count, actual, test.expected)
		}
	}
}
