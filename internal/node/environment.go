package node

import (
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// Environment creates a node's connections to the ledger and to its peers.
type Environment interface {
	NewLedgerClient(url string, chainID ledger.ChainID) (ledgerapi.Client, error)
	NewFollower(client *ledgerclient.Client, config ledgerclient.FollowerConfig) *ledgerclient.Follower
	NewPeerNetwork(key *ledger.PrivateKey, config peer.Config) (peer.Network, error)
}

// DefaultEnvironment reaches the ledger over HTTP and the peers over TLS.
type DefaultEnvironment struct{}

// NewLedgerClient implements Environment.
func (DefaultEnvironment) NewLedgerClient(url string, chainID ledger.ChainID) (ledgerapi.Client, error) {
	return ledgerhttp.NewSigningClient(url, chainID)
}

// NewFollower implements Environment.
func (DefaultEnvironment) NewFollower(client *ledgerclient.Client, config ledgerclient.FollowerConfig) *ledgerclient.Follower {
	return ledgerclient.NewFollower(client, config)
}

// NewPeerNetwork implements Environment.
func (DefaultEnvironment) NewPeerNetwork(key *ledger.PrivateKey, config peer.Config) (peer.Network, error) {
	return peer.NewTransport(key, config)
}
