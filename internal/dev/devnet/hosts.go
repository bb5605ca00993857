package devnet

import (
	"cmp"
	"fmt"
	"net"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/protocol"
)

// Host is a machine that runs one node on the default ports.
type Host struct {
	// Name is the host name or IP address that peers dial.
	Name string
	// ListenAddress is the IP address that the node binds. If it is empty, the node binds Name.
	ListenAddress string
	// LedgerURLs lists the ledger's mirrors or origin in order of preference.
	LedgerURLs []string
}

// PrepareHosts writes the directory of a network whose node i runs on hosts[i]. The files depend
// only on the arguments, so each machine may write its own copy.
func PrepareHosts(
	path string, genesis workload.Genesis, seed uint64, hosts []Host, waitForFinality bool,
) (*workload.Network, error) {
	if len(hosts) != len(genesis.Bonds) {
		return nil, fmt.Errorf("found %d hosts, but the trace has %d bonds", len(hosts), len(genesis.Bonds))
	}
	endpoints := make([]string, len(hosts))
	for index, host := range hosts {
		endpoints[index] = formatAddress(host.Name, preferredPeerPort)
		if err := protocol.ValidateEndpoint(endpoints[index]); err != nil {
			return nil, fmt.Errorf("host %.80q: %w", host.Name, err)
		}
	}
	network, err := workload.NewNetwork(genesis, seed)
	if err != nil {
		return nil, err
	}
	d, err := openDirectory(path, definition{Purpose: PurposeHosts, Seed: seed, Genesis: genesis})
	if err != nil {
		return nil, err
	}
	defer d.lock.Close()
	if err := d.saveNetwork(network, endpoints); err != nil {
		return nil, err
	}
	err = runConcurrently(len(hosts), func(index int) error {
		listenAddress := cmp.Or(hosts[index].ListenAddress, hosts[index].Name)
		nodeConfig := d.newNodeConfig(waitForFinality)
		nodeConfig.Ledger.URLs = hosts[index].LedgerURLs
		nodeConfig.API.Listen = formatAddress(listenAddress, preferredAPIPort)
		nodeConfig.Peer.Listen, nodeConfig.Peer.Endpoint = formatAddress(listenAddress, preferredPeerPort), endpoints[index]
		return config.Save(d.joinNodePath(index), nodeConfig)
	})
	if err != nil {
		return nil, err
	}
	d.definition.IsInitialized = true
	return network, d.saveDefinition()
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
