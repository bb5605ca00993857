// Package pricefeed derives a node's default price feed from the quotes in the exchange's own books.
//
// The feed repeats the reference price while that lies between the prices at which a token can be sold
// and bought in size, and otherwise moves toward them. It ignores fills, which cost a self-trader only
// fees. To move it, a quote must be available to every transaction of most of the last WindowSamples samples.
//
// Invariant: a report is a function of the chain's state, the blocks of that window and the prices that are configured now.
// A Feed retains nothing else, so a restart can only delay a move until the window is full again.
//
// Only asks lower a price, so an eviction, which removes bids, cannot cause another one. The package has
// no I/O and no clock. journal/price-feed.md has the measurements behind the rules.
package pricefeed
