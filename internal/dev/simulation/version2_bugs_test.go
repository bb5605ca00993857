//go:build plantedbugs

package simulation

import "testing"

func TestVersion2CustodyBugsAreFoundWithNothingPlanted(t *testing.T) {
	for kind, coalitionPercent := range map[string]uint64{
		violationMinorityControl: safePercent, violationExcludedDeposits: 0, violationDroppedHalt: 0, violationExpelledStayed: 0,
	} {
		t.Run(kind, func(t *testing.T) { searchSeeds(t, Options{RulesVersion: 2, CoalitionPercent: coalitionPercent}, kind) })
	}
}
