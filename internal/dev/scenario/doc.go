// Package scenario plays a trace against real ledger and node processes and audits the result.
//
// The runner steps the ledger itself, so that trace block N is ledger height N and each fault takes
// effect at a known height. It measures the interval from one block to the next and, unless asked
// for lockstep, never waits for a node to sign. The built-in scenarios are ordinary traces whose
// expect lines state what each must show.
package scenario
