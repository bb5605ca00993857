// Package pricefeed derives a node's default price feed from the exchange's own trades.
//
// The feed repeats the current reference price unless the last WindowBlocks final blocks hold
// evidence for another one, of two kinds:
//
//   - Duration. Each block with enough volume contributes one sample, whatever its size, and the feed
//     is the median of the samples. A burst of trades is a few samples.
//   - Capital. Tokens must have changed owners at the new price, net of everything that came back.
//     Wash trades net to zero, and no number of accounts can move more than their owner holds.
//
// The package never reads the book, so an eviction has no effect on it. It has no I/O and no clock.
// journal/price-feed.md has the measurements behind the rules.
package pricefeed
