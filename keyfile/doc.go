// Package keyfile stores a private key in a JSON file that only its owner can read.
package keyfile
