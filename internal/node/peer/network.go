package peer

import (
	"context"
	"net"

	"github.com/kaldera-market/kaldera/ledger"
)

// Network is what a node uses of a Transport, which documents the methods.
type Network interface {
	Run(ctx context.Context, listener net.Listener)
	SetKey(key *ledger.PrivateKey) error
	SetPeers(endpoints map[ledger.PublicKey]string)
	GetProtocolVersion(key ledger.PublicKey) int
	Send(key ledger.PublicKey, message []byte)
	OpenStream(ctx context.Context, endpoint string) (net.Conn, error)
}
