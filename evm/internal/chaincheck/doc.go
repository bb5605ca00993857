// Package chaincheck connects to an EVM endpoint, and refuses a chain or an endpoint that lacks what a deriver needs.
package chaincheck
