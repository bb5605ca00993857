// Package faulty makes a correct replica behave like a faulty signer by rewriting its output. The
// scenarios and the simulation use it; package replica knows nothing about it.
package faulty
