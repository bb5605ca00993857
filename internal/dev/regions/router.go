package regions

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	packetBytesMax = 60_000
	// queuedPacketsMax bounds the packets in flight from one region to another. More wait in the sender's device.
	// Newer kernels accept no larger txqueuelen.
	queuedPacketsMax = 1<<15 - 1

	ipv4HeaderBytes = 20
	// regionByteOffset is the offset of the destination address's third byte in an IPv4 header.
	regionByteOffset = 18
)

type delayedPacket struct {
	dueTime time.Time
	content []byte
}

// router carries IP packets between devices. The last device is the controller's, which has no delay and is never cut off.
type router struct {
	topology *Topology
	devices  []io.ReadWriteCloser
	// cutOffRegions has a bit for each region that exchanges no packet with another region.
	cutOffRegions atomic.Uint32
}

// start routes packets until ctx ends and the devices are closed.
func (r *router) start(ctx context.Context) {
	for source := range r.devices {
		queues := make([]chan delayedPacket, len(r.devices))
		for destination, device := range r.devices {
			queues[destination] = make(chan delayedPacket, queuedPacketsMax)
			go deliverPackets(ctx, queues[destination], device)
		}
		go r.routePackets(source, queues)
	}
}

func (r *router) routePackets(source int, queues []chan delayedPacket) {
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
	}()
	buffer := make([]byte, packetBytesMax)
	for {
		byteCount, err := r.devices[source].Read(buffer)
		if err != nil {
			return
		}
		destination := int(buffer[regionByteOffset])
		if byteCount < ipv4HeaderBytes || buffer[0]>>4 != 4 || destination >= len(queues) {
			continue
		}
		dueTime := time.Now()
		if max(source, destination) < len(r.topology.Names) {
			if r.cutOffRegions.Load()&(1<<source|1<<destination) != 0 {
				continue
			}
			dueTime = dueTime.Add(r.topology.GetRoundTrip(source, destination) / 2)
		}
		queues[destination] <- delayedPacket{dueTime, slices.Clone(buffer[:byteCount])}
	}
}

func deliverPackets(ctx context.Context, queue <-chan delayedPacket, device io.Writer) {
	for packet := range queue {
		if delay := time.Until(packet.dueTime); delay > 0 {
			wait.Sleep(ctx, delay)
		}
		_, _ = device.Write(packet.content) // A failed write is a lost packet.
	}
}
