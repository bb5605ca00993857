// Package priority puts settlement before the rest of a node's work. Go has no goroutine priorities, so
// history, streams, replays and costly requests wait at a Gate between their steps. See journal/load-shedding.md.
package priority
