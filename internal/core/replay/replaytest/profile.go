package replaytest

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// SetProfile moves a genesis of the standard profile to profile. Its periods keep their durations.
func SetProfile(genesis *protocol.Genesis, profile ledger.Profile) {
	genesis.SetProfile(profile)
	for parameter := range protocol.ParameterCount {
		genesis.Parameters[parameter] = parameter.ConvertValue(genesis.Parameters[parameter], profile)
	}
}
