// Package background replays past blocks on a private chain, beside the one that the node signs from. The
// verification of a fetched snapshot, the history's backfill, statements and resumed streams all use its Replayer.
package background
