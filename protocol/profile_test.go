package protocol_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestParametersLastEquallyLongInEveryProfile(t *testing.T) {
	listValues := func(parameter protocol.Parameter, profile ledger.Profile) []uint64 {
		valueMin, valueMax := parameter.ComputeRange(profile)
		values := []uint64{protocol.NewParameters(profile)[parameter], valueMax}
		if valueMin > 1 {
			values = append(values, valueMin)
		}
		for index := range values {
			values[index] *= profile.IntervalMs()
		}
		return values
	}
	for parameter := range protocol.ParameterCount {
		if parameter.IsPeriod() {
			require.Equal(t, listValues(parameter, ledger.ProfileStandard), listValues(parameter, ledger.ProfileFast))
		}
	}
	require.Equal(t, 7*ledger.DayMs, listValues(protocol.UnbondingBlocks, ledger.ProfileFast)[0])
	require.Equal(t, 9*ledger.SecondMs, listValues(protocol.LagBlocksMax, ledger.ProfileFast)[0])
}

func TestPeriodIsFormattedInItsLargestExactUnit(t *testing.T) {
	for blockCount, expected := range map[uint64]string{1: "1 block (250ms)", 360: "360 blocks (90s)", 2_419_200: "2419200 blocks (7d)"} {
		require.Equal(t, expected, protocol.FormatPeriod(blockCount, ledger.ProfileFast))
	}
}

func TestVoteKeepsTheMinimumDurationUnlessTheGenesisIsShorter(t *testing.T) {
	genesis := protocol.NewParameters(ledger.ProfileFast)
	require.ErrorContains(t, protocol.LagBlocksMax.ValidateVotedValue(23, &genesis, ledger.ProfileFast), "expected 24 to 144")
	genesis[protocol.LagBlocksMax] = 5
	require.NoError(t, protocol.LagBlocksMax.ValidateVotedValue(5, &genesis, ledger.ProfileFast))
	require.ErrorContains(t, protocol.LagBlocksMax.ValidateVotedValue(4, &genesis, ledger.ProfileFast), "expected 5 to 144")
}

func decodeGenesisWithInterval(t *testing.T, intervalMs, rulesVersion uint64) (*protocol.Genesis, error) {
	return protocol.DecodeGenesis(encodeSampleGenesis(t, func(g *protocol.Genesis) {
		g.BlockIntervalMs, g.Parameters[protocol.RulesVersion] = intervalMs, rulesVersion
	}))
}

func TestOnlyAnotherIntervalThanTheDefaultChangesTheNetwork(t *testing.T) {
	describeNetwork := func(intervalMs uint64) *protocol.Network {
		return require.Value(decodeGenesisWithInterval(t, intervalMs, 5)).DescribeNetwork()
	}
	standard, fast := describeNetwork(0), describeNetwork(250)
	require.Equal(t, standard, describeNetwork(3_000))
	if fast.GenesisHash == standard.GenesisHash {
		t.Error("the genesis hash ignores block_interval_ms")
	}
	require.Equal(t, ledger.ProfileFast, require.Value(protocol.DecodeNetwork(fast.Encode())).Profile)
	_, err := protocol.DecodeNetwork(append(standard.Encode(), 0))
	require.ErrorContains(t, err, "block interval of 0 ms")
}

func TestGenesisNeedsAKnownIntervalAndRulesThatSupportIt(t *testing.T) {
	_, err := decodeGenesisWithInterval(t, 251, 5)
	require.ErrorContains(t, err, "expected 3000 (standard) or 250 (fast)")
	_, err = decodeGenesisWithInterval(t, 250, 4)
	require.ErrorContains(t, err, "rules_version 4 supports only 3000")
}
