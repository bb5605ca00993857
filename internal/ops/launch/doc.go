// Package launch starts an exchange and admits operators without any party holding another's key.
//
// A node's signing key makes a KeyProof, and the operator's owner key turns it into a signed Entry.
// Assemble builds a genesis from the entries and token allocations, and hands the custody account
// to the operators' multisig. Export does the same from the state that a theft froze. On an EVM chain, AssembleEVM
// only builds the genesis, from which the module in evm/ creates the contract.
package launch
