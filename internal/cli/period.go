package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/client"
)

const periodSyntax = "a time such as 90s, 15m, 12h or 30d, or a number of blocks"

var durationsByUnit = map[string]time.Duration{"s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour}

// parsePeriod refuses a period of length 0.
func parsePeriod(text string) (client.Period, error) {
	unitText := strings.TrimLeft(text, "0123456789")
	count, err := strconv.ParseUint(strings.TrimSuffix(text, unitText), 10, 32)
	switch unit, isTime := durationsByUnit[unitText]; {
	case err != nil || count == 0 || (unitText != "" && !isTime):
		return client.Period{}, fmt.Errorf("period %.40q is invalid, expected %s", text, periodSyntax)
	case !isTime:
		return client.Period{BlockCount: uint32(count)}, nil
	case count > uint64(math.MaxInt64/unit):
		return client.Period{}, fmt.Errorf("period %q is too long, the maximum is %d%s", text, int64(math.MaxInt64/unit), unitText)
	default:
		return client.Period{Duration: time.Duration(count) * unit}, nil
	}
}
