//go:build plantedbugs

package simulation

import "testing"

func TestVersion3FreezeIsFoundWithNothingPlanted(t *testing.T) {
	searchSeeds(t, Options{RulesVersion: 3}, violationFreezableCustody)
}
