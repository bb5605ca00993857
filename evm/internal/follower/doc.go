// Package follower extends a store from an EVM endpoint.
//
// A node treats a block with two descendants as final. So the follower stores height h only once the chain has finalized
// height h-2, and that depth holds whatever the chain's own reorgs are.
//
// It recomputes each header's hash and checks the receipts against the header, so an endpoint cannot alter or omit a
// log of a real block. It can still invent a whole branch. The contract executes no batch that is anchored to one.
package follower
