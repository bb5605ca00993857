package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Membership names the replicas of a ledger's first start, or the way to a running ledger. A stored consensus.Members replaces it.
// The zero value is a single replica that uses no network.
type Membership struct {
	// Addresses holds the host:port at which each replica accepts the others. All replicas have the same list.
	Addresses []string
	// Index is the index of this replica in Addresses.
	Index int
	// Address and Contacts replace Addresses and Index for a replica that is added later. It copies the ledger from one of Contacts.
	Address  string
	Contacts []string
	// Listener accepts the other replicas. The default listens at GetAddress.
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

// IsSingle reports whether the replica has no peers.
func (m Membership) IsSingle() bool { return len(m.Addresses) <= 1 && m.Address == "" }

// GetAddress returns the address at which this replica accepts the others.
func (m Membership) GetAddress() string {
	if m.Address != "" || len(m.Addresses) == 0 {
		return m.Address
	}
	return m.Addresses[m.Index]
}

// IsAddress reports whether address is a host and a port.
func IsAddress(address string) bool {
	const addressBytesMax = 260
	host, portText, _ := net.SplitHostPort(address) // After an error, host is empty.
	port, err := strconv.ParseUint(portText, 10, 16)
	return err == nil && port != 0 && host != "" && !strings.ContainsAny(host, " /@") && len(address) <= addressBytesMax
}

// ValidateReplicaCount returns an error unless a devnet or a scenario can have count replicas.
func ValidateReplicaCount(count int) error {
	if count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("the number of ledger replicas is %d, expected 1, 3 or 5", count)
	}
	return nil
}

// Validate returns an error that names the first invalid field of m.
func (m Membership) Validate() error {
	addresses, count := m.Addresses, max(1, len(m.Addresses))
	if m.Address != "" || len(m.Contacts) > 0 {
		if len(m.Addresses) > 0 || len(m.Contacts) == 0 {
			return errors.New("a replica that joins needs its own address and that of a member, and no list of replicas")
		}
		addresses = append([]string{m.Address}, m.Contacts...)
	}
	for index, address := range addresses {
		if !IsAddress(address) {
			return fmt.Errorf("replica address %d is not a host and port such as alpha:8610", index)
		}
		if slices.Index(addresses, address) != index {
			return fmt.Errorf("replica address %.80q is listed twice", address)
		}
	}
	if m.Index < 0 || m.Index >= count {
		return fmt.Errorf("replica index is %d, expected 0 to %d", m.Index, count-1)
	}
	if count == 2 || count > 5 { // A restore lists the present replicas, of which a change can have left four.
		return fmt.Errorf("the number of ledger replicas is %d, expected 1 or 3 to 5", count)
	}
	return nil
}

// ListContacts returns the addresses of the other replicas that m names.
func (m Membership) ListContacts() []string {
	return slices.DeleteFunc(slices.Concat(m.Addresses, m.Contacts), func(address string) bool { return address == m.GetAddress() })
}

// SelectListenAddress returns this replica's address. If that is a name which resolves to loopback although another
// replica's does not, it returns the port on all interfaces: Debian maps a machine's own name to 127.0.1.1.
func (m Membership) SelectListenAddress(lookupIP func(host string) ([]net.IP, error)) string {
	isRemote := func(address string) bool {
		host, _, _ := net.SplitHostPort(address) // Validate has checked it.
		ips, _ := lookupIP(host)                 // A name that does not resolve is not loopback.
		return !slices.ContainsFunc(ips, net.IP.IsLoopback)
	}
	own := m.GetAddress()
	if host, port, _ := net.SplitHostPort(own); net.ParseIP(host) == nil && host != "localhost" && !isRemote(own) && slices.ContainsFunc(m.ListContacts(), isRemote) {
		return ":" + port
	}
	return own
}
