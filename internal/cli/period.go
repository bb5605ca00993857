package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

const periodSyntax = "a number of blocks, or a time such as 90s, 15m, 12h or 30d"

var millisecondsByUnit = map[string]uint64{"s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}

// parsePeriod converts text to a positive number of blocks. A time is rounded up, and only a time calls getBlockIntervalMs.
func parsePeriod(text string, getBlockIntervalMs func() (uint64, error)) (uint32, error) {
	unit := strings.TrimLeft(text, "0123456789")
	count, err := strconv.ParseUint(strings.TrimSuffix(text, unit), 10, 32)
	unitMs, isTime := millisecondsByUnit[unit]
	switch {
	case err != nil || count == 0 || (unit != "" && !isTime):
		return 0, fmt.Errorf("period %.40q is invalid, expected %s", text, periodSyntax)
	case !isTime:
		return uint32(count), nil
	}
	blockIntervalMs, err := getBlockIntervalMs()
	if err != nil {
		return 0, err
	}
	if blockIntervalMs == 0 {
		return 0, fmt.Errorf("the ledger has no fixed block interval, so period %q must be a number of blocks", text)
	}
	blockCount := (count*unitMs-1)/blockIntervalMs + 1
	if blockCount > math.MaxUint32 {
		return 0, fmt.Errorf("period %q is %d blocks, the maximum is %d", text, blockCount, uint32(math.MaxUint32))
	}
	return uint32(blockCount), nil
}
