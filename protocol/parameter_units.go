package protocol

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// IsBondAmount reports whether p is in base units of the bond asset. The name of any other parameter has its unit.
func (p Parameter) IsBondAmount() bool {
	return p == CustodyCap || p == BondMin || p == WeightMax || p == OperationFee || p == WithdrawalFee
}

// FormatPeriod returns blockCount with its exact duration in profile, such as "28800 blocks (1d)".
func FormatPeriod(blockCount uint64, profile ledger.Profile) string {
	count, unit := blockCount*profile.IntervalMs(), "ms"
	for _, next := range []struct {
		name   string
		factor uint64
	}{{"s", 1_000}, {"m", 60}, {"h", 60}, {"d", 24}} {
		if count == 0 || count%next.factor != 0 {
			break
		}
		count, unit = count/next.factor, next.name
	}
	if blockCount == 1 {
		return fmt.Sprintf("1 block (%d%s)", count, unit)
	}
	return fmt.Sprintf("%d blocks (%d%s)", blockCount, count, unit)
}

// FormatParameter returns value as a vote states it, with the decimal amount if parameter is one.
func (c *Catalog) FormatParameter(parameter Parameter, value uint64) string {
	if !parameter.IsBondAmount() || value == 0 {
		return fmt.Sprint(value)
	}
	return fmt.Sprintf("%d base units (%s %s)", value, c.FormatAmount(c.BondAsset, value), c.Assets[c.BondAsset].Symbol)
}
