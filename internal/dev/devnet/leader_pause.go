package devnet

import (
	"context"
	"syscall"
)

// PauseLedgerLeader sends the leader SIGSTOP, so that it is silent like a machine without power. resume sends SIGCONT.
func (c *Cluster) PauseLedgerLeader(ctx context.Context) (resume func(), err error) {
	leader, err := c.waitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	leader.process.sendSignal(syscall.SIGSTOP)
	return func() { leader.process.sendSignal(syscall.SIGCONT) }, nil
}
