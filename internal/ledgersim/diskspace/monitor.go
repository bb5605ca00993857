package diskspace

import (
	"cmp"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The default reserve is defaultReserveBytes, or the size of a small file system divided by reserveDivisor.
	defaultReserveBytes = 2 << 30
	reserveDivisor      = 4
	// A low disk recovers with the reserve plus the reserve divided by hysteresisDivisor, because compactions vary the free space.
	hysteresisDivisor = 8
)

// Usage is one measurement of a file system.
type Usage struct {
	FreeBytes, TotalBytes, ReserveBytes uint64
	// IsLow is set once FreeBytes has fallen below ReserveBytes.
	IsLow bool
}

// Monitor measures the file system of one directory. One goroutine calls MeasureUsage, and any may call GetUsage.
type Monitor struct {
	FileSystem vfs.FS
	Directory  string
	// ReserveBytes is 0 for the default.
	ReserveBytes uint64
	usage        atomic.Pointer[Usage]
}

// GetUsage returns the last result of MeasureUsage, or the zero value.
func (m *Monitor) GetUsage() Usage { return *cmp.Or(m.usage.Load(), new(Usage)) }

// MeasureUsage keeps the previous measurement after an error.
func (m *Monitor) MeasureUsage() error {
	measured, err := m.FileSystem.GetDiskUsage(m.Directory)
	if err != nil {
		return err
	}
	reserveBytes := cmp.Or(m.ReserveBytes, min(defaultReserveBytes, measured.TotalBytes/reserveDivisor))
	freeBytesMin := reserveBytes
	if m.GetUsage().IsLow {
		freeBytesMin += reserveBytes / hysteresisDivisor
	}
	m.usage.Store(&Usage{measured.AvailBytes, measured.TotalBytes, reserveBytes, measured.AvailBytes < freeBytesMin})
	return nil
}
