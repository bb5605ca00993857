package forwarder

import (
	"cmp"
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// lane is the entries of one laneKey that wait to be sent.
type lane struct {
	key   laneKey
	owner *queue
	// waiting is in ascending order of sequence numbers.
	waiting     []*entry
	urgentCount int
	// batchCount counts the batches in flight that have entries of the lane. They can arrive in any order, which the ledger's
	// mempool repairs. But a transfer may fund the next one and an authority may sign it, so isOrdered then holds the lane back.
	batchCount int
	isOrdered  bool
	// position is the lane's element of readyList. Both are nil while it is empty or held back.
	position  *list.Element
	readyList *list.List
	readyTime time.Time
}

// batch is the entries of one call to the ledger.
type batch struct {
	entries      []*entry
	lanes        []*lane
	encodedBytes int
	// workBytes sums Transaction.WorkBytes, and urgentBytes that of the urgent entries.
	workBytes, urgentBytes int
	sendTime               time.Time
	// serviceTime is the time.Duration that the ledger reports with its answer, or 0.
	serviceTime atomic.Int64
	// firstOverdueIndex is the index of entries from which they came from pool.overdueQueue.
	firstOverdueIndex int
}

// queue orders the lanes by arrival.
type queue struct {
	// prefersUrgent puts first the lanes with an urgent entry, which thus promotes its predecessors.
	prefersUrgent                       bool
	lanes                               map[laneKey]*lane
	urgentLanes, deferrableLanes        list.List
	entryCount, encodedBytes, workBytes int
}

func (q *queue) pushEntry(added *entry, now time.Time) {
	key := added.getLaneKey()
	target := q.lanes[key]
	if target == nil {
		target = &lane{key: key, owner: q, isOrdered: !q.prefersUrgent}
		q.lanes[key] = target
	}
	// Among equal sequence numbers the first to arrive stays first, as it would at the ledger.
	index, _ := slices.BinarySearchFunc(target.waiting, added, func(waiting, added *entry) int {
		return cmp.Or(cmp.Compare(waiting.getSlot().sequence, added.getSlot().sequence), -1)
	})
	target.waiting = slices.Insert(target.waiting, index, added)
	if added.IsUrgent {
		target.urgentCount++
	}
	target.isOrdered = target.isOrdered || slices.ContainsFunc(added.Signed.Transaction.Operations, func(operation ledger.Operation) bool {
		return operation.Kind() != ledger.KindData
	})
	q.entryCount++
	q.encodedBytes += added.EncodedBytes
	q.workBytes += added.WorkBytes
	q.scheduleLane(target, now)
}

func (q *queue) scheduleLane(target *lane, now time.Time) {
	readyList := &q.deferrableLanes
	if target.urgentCount > 0 && q.prefersUrgent {
		readyList = &q.urgentLanes
	}
	if (target.isOrdered && target.batchCount > 0) || target.readyList == readyList {
		return
	}
	if target.readyList != nil {
		target.readyList.Remove(target.position)
	}
	target.position, target.readyList, target.readyTime = readyList.PushBack(target), readyList, now
}

// fillBatch moves the entries of ready lanes to taken, until it has countMax or at least bytesMax. Urgent lanes need no allowance.
func (q *queue) fillBatch(taken *batch, countMax, bytesMax int, allowed allowance) {
	for _, readyList := range []*list.List{&q.urgentLanes, &q.deferrableLanes} {
		hasRoom := func(source *lane) bool {
			isAllowed := readyList == &q.urgentLanes || taken.workBytes < allowed.bytes ||
				(taken.workBytes < allowed.agedBytes && taken.sendTime.Sub(source.readyTime) >= pacedWaitMax)
			return isAllowed && len(taken.entries) < countMax && taken.encodedBytes < bytesMax
		}
		for readyList.Len() > 0 && hasRoom(readyList.Front().Value.(*lane)) {
			source := readyList.Remove(readyList.Front()).(*lane)
			source.position, source.readyList = nil, nil
			source.batchCount++
			taken.lanes = append(taken.lanes, source)
			for ; len(source.waiting) > 0 && hasRoom(source); source.waiting = source.waiting[1:] {
				first := source.waiting[0]
				taken.entries = append(taken.entries, first)
				taken.encodedBytes += first.EncodedBytes
				taken.workBytes += first.WorkBytes
				first.isAnswerOutdated = false
				q.entryCount--
				q.encodedBytes -= first.EncodedBytes
				q.workBytes -= first.WorkBytes
				if first.IsUrgent {
					taken.urgentBytes += first.WorkBytes
					source.urgentCount--
				}
			}
			if len(source.waiting) > 0 {
				q.scheduleLane(source, source.readyTime) // The rest has waited as long.
			}
		}
	}
}

// releaseLanes makes the lanes of a finished batch ready again.
func (b *batch) releaseLanes(now time.Time) {
	for _, released := range b.lanes {
		if released.batchCount--; len(released.waiting) > 0 {
			released.owner.scheduleLane(released, now)
		} else if released.batchCount == 0 {
			delete(released.owner.lanes, released.key)
		}
	}
}

// getDelay returns for how long the oldest ready lane had waited at the given time.
func (q *queue) getDelay(at time.Time) time.Duration {
	return max(getListDelay(&q.urgentLanes, at), getListDelay(&q.deferrableLanes, at))
}

func getListDelay(lanes *list.List, at time.Time) time.Duration {
	if oldest := lanes.Front(); oldest != nil {
		return max(0, at.Sub(oldest.Value.(*lane).readyTime))
	}
	return 0
}
