package cli

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/client"
)

func TestParsePeriodReadsTimesAndBlocksAndRefusesOtherText(t *testing.T) {
	// The zero Period stands for an error.
	for text, expected := range map[string]client.Period{
		"20": {BlockCount: 20}, "010": {BlockCount: 10}, "1s": {Duration: time.Second}, "2m": {Duration: 2 * time.Minute}, "30d": {Duration: 720 * time.Hour},
		"": {}, "0": {}, "0s": {}, "-1": {}, "1.5h": {}, "1,000": {}, "500ms": {}, "1h30m": {}, "4294967296": {}, "4294967295d": {},
	} {
		if actual, err := parsePeriod(text); actual != expected || (err != nil) != (expected == client.Period{}) {
			t.Errorf("parsePeriod(%q) = %+v, %v; expected %+v", text, actual, err, expected)
		}
	}
}
