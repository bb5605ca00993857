package cli

import "testing"

func TestParsePeriodRoundsUpAndRefusesOtherText(t *testing.T) {
	// An expected value of 0 stands for an error.
	for text, expected := range map[string]uint32{
		"20": 20, "1s": 1, "6s": 2, "7s": 3, "2m": 40, "30d": 864_000,
		"": 0, "0": 0, "0s": 0, "-1": 0, "1.5h": 0, "1,000": 0, "500ms": 0, "1h30m": 0, "4294967296": 0, "4294967295d": 0,
	} {
		if actual, err := parsePeriod(text, func() (uint64, error) { return 3000, nil }); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("parsePeriod(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
}
