package replication

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Membership names the replicas of a ledger. The zero value is a single replica that uses no network.
type Membership struct {
	// Addresses holds the host:port at which each replica accepts the others. All replicas have the same list.
	Addresses []string
	// Index is the index of this replica in Addresses.
	Index int
	// Listener accepts the other replicas. The default listens on Addresses[Index].
	Listener net.Listener
	// Datagrams carries the keepalives of a congested replica. The default is UDP at Listener's address.
	// A replica with DialContext and without Datagrams sends no keepalives at all.
	Datagrams net.PacketConn
	// CountReceivedBytes, if set, replaces the kernel's count of the bytes that this machine has received.
	CountReceivedBytes func() (uint64, error)
	// DialContext, if set, replaces TCP as the way to reach one of Addresses.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Ticks, if set, replaces a ticker of TickInterval as Raft's clock.
	Ticks <-chan time.Time
	// ElectionWaitTimeout, unless 0, replaces the time for which a request waits for a leader.
	ElectionWaitTimeout time.Duration
	// WithPingTimeout, if set, replaces context.WithTimeout for each ping to the replica at index.
	WithPingTimeout func(ctx context.Context, index int, timeout time.Duration) (context.Context, context.CancelFunc)
}

// CountReplicas returns 1, 3 or 5 for a valid Membership.
func (m Membership) CountReplicas() int { return max(1, len(m.Addresses)) }

// ValidateReplicaCount returns an error unless a ledger can have count replicas.
func ValidateReplicaCount(count int) error {
	if count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("the number of ledger replicas is %d, expected 1, 3 or 5", count)
	}
	return nil
}

// Validate returns an error that names the first invalid field of m.
func (m Membership) Validate() error {
	for index, address := range m.Addresses {
		host, portText, _ := net.SplitHostPort(address) // After an error, host is empty.
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 || host == "" || strings.ContainsAny(host, " /@") {
			return fmt.Errorf("replica address %d is not a host and port such as alpha:8610", index)
		}
		if slices.Index(m.Addresses, address) != index {
			return fmt.Errorf("replica address %.80q is listed twice", address)
		}
	}
	if m.Index < 0 || m.Index >= m.CountReplicas() {
		return fmt.Errorf("replica index is %d, expected 0 to %d", m.Index, m.CountReplicas()-1)
	}
	return ValidateReplicaCount(m.CountReplicas())
}

// ListOtherIndexes returns the index of every replica but this one.
func (m Membership) ListOtherIndexes() (indexes []int) {
	for index := range m.Addresses {
		if index != m.Index {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// SelectListenAddress returns this replica's address. If that is a name which resolves to loopback although another
// replica's does not, it returns the port on all interfaces: Debian maps a machine's own name to 127.0.1.1.
func (m Membership) SelectListenAddress(lookupIP func(host string) ([]net.IP, error)) string {
	isRemote := func(address string) bool {
		host, _, _ := net.SplitHostPort(address) // Validate has checked it.
		ips, _ := lookupIP(host)                 // A name that does not resolve is not loopback.
		return !slices.ContainsFunc(ips, net.IP.IsLoopback)
	}
	own := m.Addresses[m.Index]
	if host, port, _ := net.SplitHostPort(own); net.ParseIP(host) == nil && host != "localhost" && !isRemote(own) && slices.ContainsFunc(m.Addresses, isRemote) {
		return ":" + port
	}
	return own
}
