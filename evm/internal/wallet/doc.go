// Package wallet sends the EVM transactions of one key. It is the only owner of that key's nonces, and sends each
// transaction again until a finalized block has consumed its nonce.
package wallet
