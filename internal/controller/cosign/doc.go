// Package cosign turns sealed batches into custody transactions that the ledger accepts. It signs
// them, routes the signatures to collectors, verifies a threshold of them and schedules submission.
// It has no I/O and no clock: the caller feeds a Pool and takes its outputs.
//
// Each batch has CollectorCount collectors, drawn by weight from the hash of the block that sealed
// it. Every signer sends its signature to all of them at once and each of them submits, so no
// timeout lies between a block and its payout, and one working collector is enough. Signers near the
// ledger's leader are added until NearCollectorCount of the collectors are.
//
// A block that could have included the oldest batch but did not opens a recovery round: its hash
// draws further collectors, every signer sends them all its outstanding signatures, and they submit
// whatever the mempool lacks. That one rule repairs lost messages, failed collectors, an emptied
// mempool and batches dropped by a fork. It depends only on the chain, so no peer can trigger or
// suppress it.
//
// When no collector hears a threshold, the signers post their signatures on the ledger. The next block
// delivers them to every node, which costs one block and needs no peer link.
//
// A seat's substitute key signs like the seat's own. Collectors count such signatures only once the batch is overdue,
// so an owner that changes its substitute cannot affect a batch that the seats' own keys can pay.
package cosign
