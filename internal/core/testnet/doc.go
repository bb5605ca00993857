// Package testnet holds the catalog and the parameters that devnets, scenarios and tests start from.
package testnet
