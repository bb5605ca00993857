package protocol

import (
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
)

// fastDefaults holds the defaults of ledger.ProfileFast that differ other than by the block interval.
var fastDefaults = map[Parameter]uint64{AccountsMax: 3_000_000, OrdersMax: 1_000_000, SnapshotIntervalOperations: 1_000_000}

// IsPeriod reports whether p counts blocks. Its default and its range then last equally long in every profile.
func (p Parameter) IsPeriod() bool { return strings.Contains(p.String(), "blocks") }

// ConvertValue converts a value of p from ledger.ProfileStandard to profile. A period keeps its duration.
func (p Parameter) ConvertValue(value uint64, profile ledger.Profile) uint64 {
	if !p.IsPeriod() {
		return value
	}
	return profile.CountBlocks(value * ledger.ProfileStandard.IntervalMs())
}

// ComputeRange returns the smallest and the largest value of the existing parameter p in profile.
func (p Parameter) ComputeRange(profile ledger.Profile) (valueMin, valueMax uint64) {
	spec := parameterSpecs[p]
	if valueMin = spec.valueMin; valueMin > 1 { // A minimum of 1 only excludes 0.
		valueMin = p.ConvertValue(valueMin, profile)
	}
	return valueMin, p.ConvertValue(spec.valueMax, profile)
}

// NewParameters returns the default value of every parameter in profile.
func NewParameters(profile ledger.Profile) (parameters Parameters) {
	for parameter := range ParameterCount {
		parameters[parameter] = parameter.ConvertValue(parameterSpecs[parameter].defaultValue, profile)
	}
	if profile == ledger.ProfileFast {
		for parameter, value := range fastDefaults {
			parameters[parameter] = value
		}
	}
	return parameters
}

// NewDefaultParameters returns the default value of every parameter in ledger.ProfileStandard.
func NewDefaultParameters() Parameters { return NewParameters(ledger.ProfileStandard) }
