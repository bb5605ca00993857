package regions

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestSignersFollowTheRegionsShares(t *testing.T) {
	for topology, expected := range map[*Topology][4]int{Standard: {36, 35, 29}, Fast: {25, 25, 25, 25}} {
		var counts [4]int
		for index := range 100 {
			counts[topology.GetSignerRegion(index, 100)]++
		}
		require.Equal(t, expected, counts)
	}
}

func TestRouterDelaysAndCutsOffOnlyTrafficBetweenRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionB, regionC, controller, lost = 1, 2, 4, time.Second
		r := &router{topology: Fast}
		var hosts []net.Conn
		for range controller + 1 {
			host, device := net.Pipe()
			defer device.Close()
			hosts, r.devices = append(hosts, host), append(r.devices, io.ReadWriteCloser(device))
		}
		r.start(t.Context())
		measureDelay := func(source, destination int) time.Duration {
			packet, startTime := make([]byte, ipv4HeaderBytes), time.Now()
			packet[0], packet[regionByteOffset] = 4<<4, byte(destination)
			require.Value(hosts[source].Write(packet))
			require.NoError(t, hosts[destination].SetReadDeadline(startTime.Add(lost)))
			_, _ = hosts[destination].Read(packet) // A lost packet ends at the deadline.
			return time.Since(startTime)
		}
		require.Equal(t, 110*time.Millisecond, measureDelay(regionB, regionC))
		r.cutOffRegions.Store(1 << regionC)
		require.Equal(t, lost, measureDelay(regionB, regionC))
		require.Equal(t, lost, measureDelay(regionC, regionB))
		require.Equal(t, 40*time.Millisecond, measureDelay(regionB, 0))
		require.Equal(t, 0, measureDelay(controller, regionC))
	})
}
