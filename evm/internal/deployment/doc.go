// Package deployment creates a custody contract, and describes it to the derivers.
package deployment
