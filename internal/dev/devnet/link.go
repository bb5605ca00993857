package devnet

import (
	"context"
	"io"

	"golang.org/x/time/rate"
)

const (
	// segmentBytes is the unit in which the connections of a link alternate.
	segmentBytes = 16 << 10
	// burstBytes makes up for timers that fire late on a busy machine. It takes 10 ms at 100 Mbit/s.
	burstBytes = 8 * segmentBytes
)

// link limits the total rate of its connections, in each direction.
type link struct{ inbound, outbound *rate.Limiter }

func newLink(bytesPerSecond rate.Limit) link {
	return link{rate.NewLimiter(bytesPerSecond, burstBytes), rate.NewLimiter(bytesPerSecond, burstBytes)}
}

// limitedReader returns its input no faster than limiter allows.
type limitedReader struct {
	input   io.Reader
	limiter *rate.Limiter
}

func (r limitedReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer[:min(len(buffer), segmentBytes)])
	_ = r.limiter.WaitN(context.Background(), count) // It fails only for a count above burstBytes.
	return count, err
}

// startLinks puts each replica's API behind a link with the rate of the genesis field ledger_link_mbit_s, which scales
// with the block interval. Cluster.Ledger and the traffic between replicas bypass the links.
func (c *Cluster) startLinks() error {
	megabits := float64(c.directory.definition.Genesis.LedgerLinkMbitPerSecond)
	if megabits == 0 {
		return nil
	}
	bytesPerSecond := rate.Limit(megabits * 1e6 / 8 * GetBlockInterval(c.Network.Ledger.Profile).Seconds() / c.options.BlockInterval.Seconds())
	for _, replica := range c.replicas {
		port, err := c.ports.claimPort()
		if err != nil {
			return err
		}
		started, err := startProxy(formatAddress(loopbackHost, port), []string{formatAddress(loopbackHost, replica.port)}, newLink(bytesPerSecond))
		if err != nil {
			return err
		}
		replica.publicPort, c.proxies = port, append(c.proxies, started)
	}
	return nil
}
