// Package workload defines traces: a genesis followed by the trader operations and faults of each
// block. It reads and writes their JSON Lines form, generates trading traces from a seed, derives a
// test network's keys and genesis from a trace, and translates lines to ledger operations.
//
// It checks no result. The audit does that, and shares no code with the generators.
package workload
