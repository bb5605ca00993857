// Package blocktime decides the timestamp of the next block from the replicas' time and the signers' clocks.
//
// Timestamps never decrease, so one in the future stops ledger time until then, while the next block corrects an early
// one. The signers' clocks therefore bound a timestamp from above only. The package reads no clock.
package blocktime
