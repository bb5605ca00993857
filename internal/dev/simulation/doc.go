// Package simulation runs a whole network in one goroutine from a seed: the production controllers, the
// simulated ledger and the auditor, joined by a simulated clock, network and disks.
//
// A run has three phases. In the first, faults stay below the weight that the threshold tolerates.
// In the second they are unlimited. In the third every fault is repaired and the payouts must drain.
// Safety is checked throughout, and progress in every block before which a threshold was working.
//
// The workload (traffic.go) and the faults (faults.go) share nothing with the checks (checks.go and
// package audit) except the chain. The same seed gives the same run, event for event.
package simulation
