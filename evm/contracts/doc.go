// Package contracts holds the custody contract, the tokens of test networks, and the encoding of their calls and logs.
//
// The files in build/ are compiled from the Solidity sources by "make contracts", so building the package needs only Go.
package contracts
