// Package chainfeed publishes a node's applied, reverted and final blocks to the consumers that must not delay signing.
//
// Each consumer reads its own bounded Subscription, so a slow one loses blocks, and learns of that, but delays nobody.
// A block's records are extracted once, by the first consumer that needs them.
package chainfeed
