package protocol

import "fmt"

// IsBondAmount reports whether p is in base units of the bond asset. The name of any other parameter has its unit.
func (p Parameter) IsBondAmount() bool { return p == CustodyCap || p == BondMin || p == WeightMax }

// FormatParameter returns value as a vote states it, with the decimal amount if parameter is one.
func (c *Catalog) FormatParameter(parameter Parameter, value uint64) string {
	if !parameter.IsBondAmount() || value == 0 {
		return fmt.Sprint(value)
	}
	return fmt.Sprintf("%d base units (%s %s)", value, c.FormatAmount(c.BondAsset, value), c.Assets[c.BondAsset].Symbol)
}
