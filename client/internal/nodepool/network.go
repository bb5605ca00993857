package nodepool

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// NetworkPath is the route of api.Network.
const NetworkPath = "/v1/network"

// ErrOtherExchange is the failure of a node that does not serve Caller.Network.
var ErrOtherExchange = errors.New("the transaction is not for this exchange")

// ExpectedNetwork is the only network whose nodes may answer a read. The zero value accepts every node.
type ExpectedNetwork struct {
	ID ledger.Hash
	// Verify calls Pool.SetGenesisHash, or else returns an error.
	Verify func(*api.Network) error
}

// servedNetwork is what a node has last said of itself. Both fields are zero for a release without network ids.
type servedNetwork struct{ id, genesisHash ledger.Hash }

// SetGenesisHash records the verified genesis of a network. After a handover, its id can differ from the one in a node's status.
func (p *Pool) SetGenesisHash(networkID, genesisHash ledger.Hash) {
	p.genesisHashes.Store(networkID, genesisHash)
}

// observeNetwork records the network that a response of the node at index names, if any.
func (p *Pool) observeNetwork(index int, response any) {
	switch response := response.(type) {
	case *api.Status:
		p.nodes[index].network.Store(&servedNetwork{response.NetworkID, response.GenesisHash})
	case *api.Network:
		p.nodes[index].network.Store(&servedNetwork{response.NetworkID, response.GenesisHash})
	}
}

// compareNetwork tells from what the Pool has seen whether the node at index serves c.Network. Neither result is set if it cannot tell.
func (c Caller) compareNetwork(index int) (isSame, isOther bool) {
	served := c.nodes[index].network.Load()
	switch {
	case c.Network.ID.IsZero():
		return true, false
	case served == nil:
		return false, false
	case served.id.IsZero() || served.id == c.Network.ID:
		return true, false
	}
	genesisHash, isKnown := c.genesisHashes.Load(c.Network.ID)
	return genesisHash == served.genesisHash, isKnown && genesisHash != served.genesisHash
}

// CheckNetwork returns nil if the node at index serves c.Network, because most responses do not name their network. It asks the
// node only before its first use, and after a failed connection. Any error is a failure of that node.
func (c Caller) CheckNetwork(ctx context.Context, index int) error {
	if isSame, _ := c.compareNetwork(index); isSame {
		return nil
	}
	status, err := c.joinStatusRead(ctx, index)
	if err != nil {
		return CheckRouteExists(err)
	}
	switch isSame, isOther := c.compareNetwork(index); {
	case isSame:
		return nil
	case isOther:
		return fmt.Errorf("%w: the node serves network %s, expected %s", ErrOtherExchange, status.NetworkID, c.Network.ID)
	}
	network := new(api.Network)
	if err := c.WithoutNetworkCheck().RoundTrip(ctx, index, Call{Target: NetworkPath, Response: network}); err != nil {
		return CheckRouteExists(err)
	}
	return c.Network.Verify(network)
}

// WithoutNetworkCheck is for a read whose caller checks the network in its response.
func (c Caller) WithoutNetworkCheck() Caller {
	c.skipsNetworkCheck = true
	return c
}
