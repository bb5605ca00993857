// Package proceduretest holds only a seeded test of the ledger's operating procedures. Each seed builds a random history on three
// replicas, copies it at random times, damages a copy, destroys the replicas and follows the runbook. To run more seeds:
//
//	go test ./internal/dev/proceduretest -seeds 1000 -first-seed 100
//
// A seed determines the steps and the damage. Timestamps, leaders and the databases' bytes can differ between runs.
package proceduretest
