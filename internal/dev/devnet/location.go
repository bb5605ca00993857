package devnet

import (
	"cmp"
	"os/exec"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/regions"
)

// location is where a process runs. The zero value is loopback.
type location struct {
	network *regions.Network
	region  int
}

func (l location) formatAddress(port int) string {
	if l.network == nil {
		return formatAddress(loopbackHost, port)
	}
	return formatAddress(regions.FormatHost(l.region), port)
}

func (l location) formatURL(port int) string { return "http://" + l.formatAddress(port) }

func (l location) startCommand(command *exec.Cmd) error {
	if l.network == nil {
		return command.Start()
	}
	return l.network.StartCommand(l.region, command)
}

func (c *Cluster) locateNode(index int) location {
	if network := c.options.Regions; network != nil {
		return location{network, network.GetSignerRegion(index, len(c.options.Genesis.Bonds))}
	}
	return location{}
}

func (c *Cluster) locateReplica(index int) location {
	if network := c.options.Regions; network != nil {
		return location{network, network.ReplicaRegions[index]}
	}
	return location{}
}

func (c *Cluster) locateGateway(index int) location {
	if network := c.options.Regions; network != nil {
		return location{network, index % len(network.Names)}
	}
	return location{}
}

// listReplicaURLs returns the URLs of all replicas, the nearest to from first. Consecutive indexes prefer different ones among equals.
func (c *Cluster) listReplicaURLs(from location, index int) (urls []string) {
	offset := index % len(c.replicas)
	replicas := slices.Concat(c.replicas[offset:], c.replicas[:offset])
	if network := from.network; network != nil {
		slices.SortStableFunc(replicas, func(a, b *ledgerReplica) int {
			return cmp.Compare(network.GetRoundTrip(from.region, a.region), network.GetRoundTrip(from.region, b.region))
		})
	}
	for _, replica := range replicas {
		urls = append(urls, replica.formatURL(replica.publicPort))
	}
	return urls
}

// ListReplicaURLs returns the URLs of all replicas, in the order in which the node at nodeIndex prefers them.
func (c *Cluster) ListReplicaURLs(nodeIndex int) []string {
	return c.listReplicaURLs(c.locateNode(nodeIndex), nodeIndex)
}
