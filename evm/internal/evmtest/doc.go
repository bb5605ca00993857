// Package evmtest gives a test its own geth process, whose blocks it steps manually, and a custody contract whose keys it holds.
package evmtest
