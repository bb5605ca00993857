package forwarder

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

// lane is the entries of one laneKey that wait to be sent.
type lane struct {
	key   laneKey
	owner *queue
	// waiting is in ascending order of sequence numbers.
	waiting     []*entry
	urgentCount int
	// isInFlight holds the lane back until the ledger has answered, because concurrent batches can arrive in any order.
	isInFlight bool
	// position is the lane's element of readyList. Both are nil while it is in flight.
	position  *list.Element
	readyList *list.List
	readyTime time.Time
}

// batch is the entries of one call to the ledger.
type batch struct {
	entries      []*entry
	lanes        []*lane
	encodedBytes int
	// firstOverdueIndex is the index of entries from which they came from pool.overdueQueue.
	firstOverdueIndex int
}

// queue orders the lanes by arrival.
type queue struct {
	// prefersUrgent puts first the lanes with an urgent entry, which thus promotes its predecessors.
	prefersUrgent                bool
	lanes                        map[laneKey]*lane
	urgentLanes, deferrableLanes list.List
	entryCount, encodedBytes     int
}

func (q *queue) pushEntry(added *entry, now time.Time) {
	key := added.getLaneKey()
	target := q.lanes[key]
	if target == nil {
		target = &lane{key: key, owner: q}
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
	q.entryCount++
	q.encodedBytes += added.encodedBytes
	q.scheduleLane(target, now)
}

func (q *queue) scheduleLane(target *lane, now time.Time) {
	readyList := &q.deferrableLanes
	if target.urgentCount > 0 && q.prefersUrgent {
		readyList = &q.urgentLanes
	}
	if target.isInFlight || target.readyList == readyList {
		return
	}
	if target.readyList != nil {
		target.readyList.Remove(target.position)
	}
	target.position, target.readyList, target.readyTime = readyList.PushBack(target), readyList, now
}

// fillBatch moves the entries of ready lanes to taken, until it has countMax or at least bytesMax.
func (q *queue) fillBatch(taken *batch, countMax, bytesMax int) {
	hasRoom := func() bool { return len(taken.entries) < countMax && taken.encodedBytes < bytesMax }
	for _, readyList := range []*list.List{&q.urgentLanes, &q.deferrableLanes} {
		for readyList.Len() > 0 && hasRoom() {
			source := readyList.Remove(readyList.Front()).(*lane)
			source.position, source.readyList, source.isInFlight = nil, nil, true
			taken.lanes = append(taken.lanes, source)
			for ; len(source.waiting) > 0 && hasRoom(); source.waiting = source.waiting[1:] {
				first := source.waiting[0]
				taken.entries = append(taken.entries, first)
				taken.encodedBytes += first.encodedBytes
				first.isAnswerOutdated = false
				q.entryCount--
				q.encodedBytes -= first.encodedBytes
				if first.IsUrgent {
					source.urgentCount--
				}
			}
		}
	}
}

// releaseLanes makes the lanes of a finished batch ready again.
func (b *batch) releaseLanes(now time.Time) {
	for _, released := range b.lanes {
		released.isInFlight = false
		if len(released.waiting) == 0 {
			delete(released.owner.lanes, released.key)
		} else {
			released.owner.scheduleLane(released, now)
		}
	}
}

// getDelay returns for how long the oldest ready lane had waited at the given time.
func (q *queue) getDelay(at time.Time) (delay time.Duration) {
	for _, oldest := range []*list.Element{q.urgentLanes.Front(), q.deferrableLanes.Front()} {
		if oldest != nil {
			delay = max(delay, at.Sub(oldest.Value.(*lane).readyTime))
		}
	}
	return delay
}
