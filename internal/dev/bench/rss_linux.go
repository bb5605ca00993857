package bench

import "github.com/prometheus/procfs"

// readPeakRSSBytes avoids getrusage, which on Linux includes the memory that the parent process had
// when it forked.
func readPeakRSSBytes() (uint64, error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}
