package admin

import (
	"strconv"

	"github.com/kaldera-market/kaldera/protocol"
)

// FormatParameter adds the unit to the integer valueText of the named parameter, if that is an amount or a period.
func (g *Governance) FormatParameter(name, valueText string) string {
	parameter, nameErr := protocol.ParseParameter(name)
	value, valueErr := strconv.ParseUint(valueText, 10, 64)
	if nameErr != nil || valueErr != nil {
		return valueText // A newer node may report parameters that this release lacks.
	}
	if parameter.IsPeriod() {
		return protocol.FormatPeriod(value, g.Profile)
	}
	return g.catalog.FormatParameter(parameter, value)
}
