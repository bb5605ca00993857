package traderload

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// starvedSignerPercent is more than suspensions can make up for.
	starvedSignerPercent = 45
	// demandDuration is the time over which a process's need of processor time is measured.
	demandDuration = 5 * time.Second
	// quotaInterval is the time between two checks of a process's quota, and creditMax how much unused time of it is kept.
	quotaInterval = 5 * time.Millisecond
	creditMax     = 100 * time.Millisecond
)

// starveSigners gives some signers half of the processor time that they have just needed, until the load ends.
func (n *localNetwork) starveSigners(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, n.endTime)
	defer cancel()
	return devnet.RunOnNodes(n.listSpreadSigners(starvedSignerPercent), func(node *devnet.Node) error { return starveNode(ctx, node) })
}

// starveReplicas gives each ledger replica half of the processor time that it has just needed, until the load ends.
func (n *localNetwork) starveReplicas(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, n.endTime)
	defer cancel()
	var group errgroup.Group
	for _, replica := range n.ListReplicaProcesses() {
		group.Go(func() error { return starveNode(ctx, replica) })
	}
	return group.Wait()
}

// pausableProcess is a signer or a ledger replica.
type pausableProcess interface {
	Pause()
	Resume()
	GetPID() int
}

// starveNode pauses node whenever it has exceeded its quota, as the kernel does for a control group.
func starveNode(ctx context.Context, node pausableProcess) error {
	defer node.Resume()
	first, err := readProcessorTime(node.GetPID())
	if err != nil || !wait.Sleep(ctx, demandDuration) {
		return err
	}
	used, err := readProcessorTime(node.GetPID())
	share, allowed := (used-first).Seconds()/demandDuration.Seconds()/2, used
	for checkTime := time.Now(); err == nil && wait.Sleep(ctx, quotaInterval); checkTime = time.Now() {
		used, err = readProcessorTime(node.GetPID())
		allowed = min(allowed+time.Duration(share*float64(time.Since(checkTime))), used+time.Duration(share*float64(creditMax)))
		if used > allowed {
			node.Pause()
		} else {
			node.Resume()
		}
	}
	return err
}

// readProcessorTime returns the processor time of all threads of a process.
func readProcessorTime(pid int) (time.Duration, error) {
	const schedulerClock = 2 // As in clock_getcpuclockid.
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the processor time of process %d: %w", pid, err)
	}
	return time.Duration(value.Nano()), nil
}
