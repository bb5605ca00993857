package launch

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newParameters returns the defaults of a new exchange, which applyChoices overrides. Custody holds at most what a theft
// forfeits, unless the launch declines that: by a fixed cap, or by fewer signers than the default, as in a trial.
func (o *Options) newParameters(profile ledger.Profile) protocol.Parameters {
	parameters := protocol.NewParameters(profile)
	_, hasFixedCap := o.Parameters[protocol.CustodyCap]
	signersMin, hasSignersMin := o.Parameters[protocol.SignersMin]
	if !hasFixedCap && (!hasSignersMin || signersMin >= parameters[protocol.SignersMin]) {
		parameters[protocol.CustodyCapBasisPoints] = protocol.BasisPointsPerUnit
	}
	return parameters
}
