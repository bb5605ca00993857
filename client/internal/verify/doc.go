// Package verify turns what nodes send into facts that a client can rely on: the newest signed header, and the outcome of a
// payment. It uses only package proof and the client's own transaction, and performs no I/O.
package verify
