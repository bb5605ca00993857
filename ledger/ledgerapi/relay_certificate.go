package ledgerapi

import "github.com/kaldera-market/kaldera/ledger"

// RelayPath is the route of a deriver that returns RelayStatus, and that takes a list of signatures of ComputeRelayDigest.
const RelayPath = "/v1/relay"

// RelayStatus describes the relay of an EVM chain's deriver.
type RelayStatus struct {
	// Address sends the relay's batches.
	Address ledger.Address `json:"address"`
	// CertifiedKeys holds the signing keys whose certificates the relay has. It loses them at a restart.
	CertifiedKeys []ledger.PublicKey `json:"certified_keys"`
}

// ComputeRelayDigest returns what a signing key signs to certify that address is its operator's relay. The other relays
// then wait for the pending calls of that address. A certificate gives no authority over custody.
func ComputeRelayDigest(chainID ledger.ChainID, address ledger.Address) ledger.Hash {
	return ledger.ComputeDigest("kaldera/evm-relay", chainID, address[:])
}
