package account

import (
	"context"
	"sync"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// A gateway of an EVM chain lets an account have 64 relay fees pending, and one more for each that it has paid, up to 4,096.
// One of them may be the dead-man switch's.
const (
	evmOrderCountInitial = 63
	evmOrderCountMax     = 4095
)

// orderLimit bounds the orders that are sent and not final. A signed order that a gateway refuses would delay every later cancel
// and renewal of the switch, because a lane executes in order.
type orderLimit struct {
	initialCount, countMax int
	released               wait.Signal

	mutex                      sync.Mutex
	allowedCount, pendingCount int
}

func (l *orderLimit) configure(isEVM bool) {
	if l.initialCount, l.countMax = PendingCountMax, PendingCountMax; isEVM {
		l.initialCount, l.countMax = evmOrderCountInitial, evmOrderCountMax
	}
	l.allowedCount, l.released = l.initialCount, wait.NewSignal()
}

// waitForCapacity returns how many orders the only sender may add, which is 0 only if ctx has ended.
func (l *orderLimit) waitForCapacity(ctx context.Context) int {
	for {
		l.mutex.Lock()
		capacity := l.allowedCount - l.pendingCount
		l.mutex.Unlock()
		if capacity > 0 {
			return capacity
		} else if !l.released.Receive(ctx) {
			return 0
		}
	}
}

func (l *orderLimit) addOrders(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingCount += count
}

// releaseOrders raises the limit if a block has included the orders in time. Otherwise the gateway may have restarted, so it starts again.
func (l *orderLimit) releaseOrders(count int, isTimely bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingCount -= count
	if l.allowedCount = min(l.allowedCount+count, l.countMax); !isTimely {
		l.allowedCount = l.initialCount
	}
	l.released.Send()
}
