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
//
// # Cross rates
//
// A cross rate changes only if, in 21 of 41 samples, both markets contradict it. Each needs an ask within 25% of its
// bid, or else a configured price, which counts as the nearest price between its quotes. The rate is also set anew when
// a later market's price ceases to be configured, so that price stays where it is. If prices are moving in steps then,
// it follows only its own quotes until those steps end, and the rate is set at that point.
//
// Each report puts the node's rates on the chain, and the next one continues from there. So a restart, a restore or an
// empty disk changes no rate. A node adopts a rate that the weight which sets a price has reported, for example during
// its downtime.
package pricefeed
