// Package proof verifies what a node says about payments and balances, with nothing but the network id.
//
// A receipt shows that a final block holds a transaction, what the exchange did with it, and that custody paid it.
// A balance proof links an account to a checkpoint, which is the state hash after an earlier block.
//
// Outcomes and checkpoints travel in custody's transactions. The ledger executes those only with the signatures of the
// threshold of the moment, so a block that holds one certifies it, however often the signers have changed. A result
// therefore trusts the ledger's producer and the signing threshold, as custody itself does, and not the node that served it.
//
// On an EVM chain a result trusts the verifier's own EVM endpoint in place of a producer. See Verifier.WithEVMEndpoint.
//
// Nothing proves an absence: neither that an account does not exist, nor that a transaction has expired unexecuted.
package proof
