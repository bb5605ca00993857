// Package evmrpc is a small client of an EVM chain's JSON-RPC API. It believes its endpoint, which the user therefore chooses.
//
// It exists because kaldera must not link go-ethereum, whose library has the LGPL.
package evmrpc
