package delivery

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// announcementsPerTimeoutMax bounds the statuses of a node that replays many blocks a second.
	announcementsPerTimeoutMax = 16

	// A status to each of 99 peers costs more than the rest of a small block's work. So while whole blocks follow each other,
	// each peer gets one in routinePeriodMs, as long as routineRecipientsMin peers get each. A node whose stream has stalled
	// then still hears of every block.
	routinePeriodMs      = 2 * ledger.SecondMs
	routineRecipientsMin = 8
	// routineStrideMax keeps the accepted heights of a peer's last status ahead of the head, so that it gets the shards of the next block.
	routineStrideMax = openHeightsMax / 2
	// flushIntervals without a new status pass before all peers get the last one.
	flushIntervals = 2
)

// announcer sends the own status to the peers.
type announcer struct {
	encoded    []byte
	isOutdated bool
	// nextAtMs is the earliest time of the next broadcast.
	nextAtMs             uint64
	hopCount, generation uint8
	// status is the content of encoded, and headHeight the height of its head.
	status     status
	headHeight uint64
	// A peer that lacks the status gets it if its index plus headHeight is a multiple of stride, and otherwise at flushAtMs.
	stride, flushAtMs uint64

	lastConnectionID uint64
	// verifiedHeight is the highest signed head of a peer that passed verification. Anyone can copy a signed header
	// up to that height, so verifying one would prove nothing more.
	verifiedHeight uint64
}

func (e *Engine) announceStatus() {
	a := &e.announcer
	if a.isOutdated && len(e.peers) > 0 && e.checkDeadline(a.nextAtMs) {
		current := e.buildStatus()
		a.stride = 1
		if e.isRoutine(current) {
			a.stride = max(1, min(routinePeriodMs/e.view.IntervalMs, uint64(len(e.peers))/routineRecipientsMin, routineStrideMax))
		}
		a.status, a.headHeight, a.encoded, a.isOutdated = *current, e.store.headHeight, current.appendTo(nil), false
		a.nextAtMs, a.flushAtMs = e.nowMs+e.view.TimeoutMs/announcementsPerTimeoutMax, e.nowMs+flushIntervals*e.view.IntervalMs
		for _, recipient := range e.peers {
			recipient.hasOwnStatus = false
		}
	}
	for index, recipient := range e.peers {
		if recipient.hasOwnStatus {
			continue
		}
		// A peer that has just connected, or has no working stream, may be waiting for this status.
		isWaiting := !recipient.hasAnyOwnStatus || recipient.status.hopCount > 0
		if isWaiting || (a.headHeight+uint64(index))%max(a.stride, 1) == 0 || e.checkDeadline(a.flushAtMs) {
			recipient.hasOwnStatus, recipient.hasAnyOwnStatus = true, true
			e.sendMessage(recipient, a.encoded)
		}
	}
}

// isRoutine reports whether current differs from the last status only by one whole block from the own stream.
func (e *Engine) isRoutine(current *status) bool {
	last, headHeight := &e.announcer.status, e.store.headHeight
	for height := e.store.finalHeight + 1; height <= e.store.heightMax; height++ {
		if slices.ContainsFunc(e.store.entries[height], func(stored *entry) bool { return len(stored.codings) > 0 }) {
			return false
		}
	}
	return headHeight == e.announcer.headHeight+1 && current.heightMax == last.heightMax+1 && current.heightMax == headHeight+openHeightsMax &&
		current.hopCount == 0 && last.hopCount == 0 && current.generation == last.generation && current.lacksShards == last.lacksShards
}

func (e *Engine) buildStatus() *status {
	own := status{
		oldestHeight: e.store.oldestHeight, finalHeight: e.store.finalHeight, heightMax: e.store.heightMax,
		hopCount: e.announcer.hopCount, generation: e.announcer.generation, lacksShards: e.stream.lacksShards,
	}
	if head := e.store.findChainEntry(e.store.headHeight); head != nil {
		own.signedHead = ledger.CutSignedHeader(head.encoded)
	}
	for height := e.store.finalHeight + 1; height <= e.store.heightMax; height++ {
		for _, stored := range e.store.entries[height] {
			if stored.encoded != nil {
				own.completeHashes = append(own.completeHashes, stored.hash)
			}
		}
	}
	return &own
}
