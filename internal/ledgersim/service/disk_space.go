package service

import (
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const diskCheckInterval = 250 * time.Millisecond

// runDiskChecks returns when the replica stops.
func (r *replica) runDiskChecks() {
	for wait.Sleep(r.group.Lifetime(), diskCheckInterval) {
		if err := r.checkDisk(); err != nil {
			r.group.Fail(err)
		}
	}
}

func (r *replica) checkDisk() error {
	wasLow := r.disk.GetUsage().IsLow
	err := r.disk.MeasureUsage()
	if usage := r.disk.GetUsage(); usage.IsLow && !wasLow {
		r.config.Logger.Error("the disk is nearly full", "free_bytes", usage.FreeBytes, "reserve_bytes", usage.ReserveBytes)
	} else if wasLow && !usage.IsLow {
		r.config.Logger.Info("the disk has its reserve again", "free_bytes", usage.FreeBytes)
	}
	return err
}

// isRestricted reports whether this replica, as the leader, must admit only exits. A minority of low followers stops no trading.
func (r *replica) isRestricted() bool {
	return r.disk.GetUsage().IsLow || !r.group.HasMajorityWithSpace()
}
