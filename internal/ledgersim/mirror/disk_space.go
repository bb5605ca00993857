package mirror

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const fullDiskCheckInterval = 100 * time.Millisecond

var errDiskFull = errors.New("this mirror's disk is full; use another endpoint")

// watchFullDisk calls disconnect if a write waits for space before stop is called. Otherwise the subscribers of a mirror
// that stores no block would still get keepalives.
func (m *Mirror) watchFullDisk(disconnect context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for wait.Sleep(ctx, fullDiskCheckInterval) {
			if m.config.FileSystem.IsFull() {
				disconnect(errDiskFull)
				return
			}
		}
	}()
	return cancel
}

func (m *Mirror) registerDiskMetrics(registry prometheus.Registerer) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kaldera_mirror_disk_free_ratio", Help: "The free space as a part of the directory's file system, or 0 while a write waits for space.",
	}, func() float64 {
		if m.config.FileSystem.IsFull() {
			return 0
		}
		usage, err := m.config.FileSystem.GetDiskUsage(m.directory.Path)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes) / float64(usage.TotalBytes)
	}))
}
