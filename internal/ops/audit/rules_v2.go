package audit

import "github.com/kaldera-market/kaldera/protocol"

var rulesV2 = func() rules {
	changed := rulesV3
	changed.getSeatedBondMin = getSeatedBondMinV2
	return changed
}()

func getSeatedBondMinV2(parameters protocol.Parameters) uint64 { return parameters[protocol.BondMin] }
