package server

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// The request rate prices a request by its parameters. What it then reads depends on the state, so a workMeter charges that afterwards.
const (
	// recordsPerRequest converts a client's request rate to the records that its requests may read or render. A record takes
	// about 2 µs, so the default is a fifth of a core.
	recordsPerRequest = 500
	// A client's debt is the time in which its rate pays for its past work. Above debtAllowance, its next work waits.
	debtAllowance = time.Second
	// debtMax lets a client that sends one statement after another wait for less than defaultWaitTimeout.
	debtMax = debtAllowance + 3*time.Second
	// A client is costly from a debt of costlyDebtThreshold until costlyDuration after it has paid that.
	costlyDebtThreshold = 40 * time.Millisecond
	costlyDuration      = 3 * time.Second
	// meteredClientsMax bounds a workMeter's memory. The least recently charged client is forgotten first.
	meteredClientsMax = 1 << 16
)

// workMeter limits the records that each client's requests read or render. Costly clients share separate workers, so
// that no other waits for the end of a long request. It is safe for concurrent use.
type workMeter struct {
	recordsPerSecond int
	costlyWorkers    *workerPool

	mutex sync.Mutex
	debts *simplelru.LRU[string, workDebt]
}

type workDebt struct{ paidTime, costlyEndTime time.Time }

func newWorkMeter(requestsPerSecond, costlyWorkerCount int) *workMeter {
	debts, _ := simplelru.NewLRU[string, workDebt](meteredClientsMax, nil) // It fails only for a size below 1.
	return &workMeter{recordsPerSecond: requestsPerSecond * recordsPerRequest, costlyWorkers: newWorkerPool(costlyWorkerCount), debts: debts}
}

// chargeWork adds recordCount to the debt of sender.
func (m *workMeter) chargeWork(sender client, recordCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	debt, _ := m.debts.Peek(sender.key)
	owed := max(0, debt.paidTime.Sub(now)) + time.Duration(recordCount)*time.Second/time.Duration(sender.scaleLimit(m.recordsPerSecond))
	if debt.paidTime = now.Add(min(owed, debtMax)); owed >= costlyDebtThreshold {
		debt.costlyEndTime = debt.paidTime.Add(costlyDuration)
	}
	m.debts.Add(sender.key, debt)
}

// getDelay returns for how long the next work of sender must wait.
func (m *workMeter) getDelay(sender client) (delay time.Duration, isCostly bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	debt, _ := m.debts.Peek(sender.key)
	return max(0, time.Until(debt.paidTime.Add(-debtAllowance))), time.Now().Before(debt.costlyEndTime)
}

// acquireWorker waits until the client of ctx may work, and then for one of workers or of m.costlyWorkers. The caller releases it to the returned pool.
func (m *workMeter) acquireWorker(ctx context.Context, workers *workerPool) (*workerPool, error) {
	for sender := getClient(ctx); ; {
		delay, wasCostly := m.getDelay(sender)
		if delay > 0 && !wait.Sleep(ctx, delay) {
			return nil, sender.newRateLimitError("has made this node read too many records; retry after the time in Retry-After")
		}
		selected := workers
		if wasCostly {
			selected = m.costlyWorkers
		}
		if !selected.acquireWorker(ctx, sender.key) {
			return nil, render.NewError(api.CodeOverloaded, "no worker became free in time; retry or use another node")
		}
		// The client's other requests may have been charged meanwhile.
		if delay, isCostly := m.getDelay(sender); delay == 0 && (wasCostly || !isCostly) {
			return selected, nil
		}
		selected.releaseWorker()
	}
}

// workAccount implements stream.WorkAccount.
type workAccount struct {
	meter  *workMeter
	sender client
}

func (a workAccount) GetDebt() (isExhausted, isCostly bool) {
	delay, isCostly := a.meter.getDelay(a.sender)
	return delay > 0, isCostly
}

func (a workAccount) BindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, clientContextKey{}, a.sender)
}
