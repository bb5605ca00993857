// Package faulty makes a correct controller behave like a faulty signer by rewriting its output. The
// scenarios and the simulation use it; package controller knows nothing about it.
package faulty
