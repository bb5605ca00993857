// Package keyfile stores a private key in a JSON file that only its owner can read. The file of a trade-only key also names
// its account, so that no program has to guess for whom the key acts.
package keyfile
