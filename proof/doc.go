// Package proof verifies checkpoints and balances with nothing but the genesis and a clock.
//
// Every custody transaction carries a checkpoint: the state hash after an earlier block. The ledger executes
// that transaction only with the signatures of the threshold of the moment, so a final block that holds it
// certifies the state hash, however often the signers have changed. A Merkle path links an account to that hash.
//
// A result therefore trusts the ledger's producer and the signing threshold, as custody itself does, and not the
// node that served it. There is no proof that an account does not exist.
package proof
