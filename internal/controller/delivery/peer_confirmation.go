package delivery

import "github.com/kaldera-market/kaldera/ledger"

// The producer has signed an abandoned branch too, and a starting node has no recent block with which to compare it.
// But such a branch never grows. So a peer's head counts only once it has been produced while this node ran, or has been the
// head of the ledger's leader. With a wrong clock, only its rise shows the former. But a peer that catches up on an
// abandoned branch rises too, so a head that is dated before this run must rise at the pace of its timestamps.

// clockOffsetMsMax is how far the producer's clock may be ahead of the own one without delaying a confirmation.
const clockOffsetMsMax = 100

const (
	// A rise is paced if the head's timestamp has grown by at most paceFactorMax times the time since the previous rise.
	paceFactorMax = 2
	// pacedRisesMin consecutive paced rises confirm a peer. One also follows each stall of a peer that catches up.
	pacedRisesMin = 2
)

// confirmation is the part of a peer that shows that it follows the ledger's present chain.
type confirmation struct {
	// announcedHeight is that of the peer's last head, unless hasAnnounced is false.
	announcedHeight           uint64
	hasAnnounced, isConfirmed bool
	// announcedTimestampMs is that of the same head, or 0 without a header. announcedAtMs is when its height was first announced.
	announcedTimestampMs, announcedAtMs uint64
	pacedRiseCount                      int
}

// IsPeerConfirmed reports whether the peer with key has shown that it follows the ledger's present chain.
func (e *Engine) IsPeerConfirmed(key ledger.PublicKey) bool {
	known := e.peersByKey[key]
	return known != nil && known.isConfirmed
}

// HandleLeaderHead confirms the peers that announce head, so that they count before the next block.
func (e *Engine) HandleLeaderHead(head ledger.BlockRef) {
	e.announcer.leaderHead = head
	for _, known := range e.peers {
		if !known.isConfirmed && len(known.status.signedHead) > 0 && e.receiveStatus(known, &known.status) != nil {
			e.banPeer(known)
		}
	}
}

// updateConfirmation follows each status of from, and reports whether its head counts.
func (e *Engine) updateConfirmation(from *peer) bool {
	if e.config.StartUnixMs == 0 || from.isConfirmed {
		return true
	}
	previous := from.confirmation
	next := confirmation{announcedHeight: from.status.finalHeight, hasAnnounced: true, announcedAtMs: e.nowMs}
	header, err := ledger.DecodeHeader(from.status.signedHead)
	if err == nil {
		next.announcedHeight, next.announcedTimestampMs = header.Height, header.TimestampMs
	}
	hasRisen := previous.hasAnnounced && next.announcedHeight > previous.announcedHeight
	switch {
	case previous.hasAnnounced && next.announcedHeight == previous.announcedHeight:
		next.announcedAtMs, next.pacedRiseCount = previous.announcedAtMs, previous.pacedRiseCount
	case hasRisen && err == nil && next.announcedTimestampMs >= previous.announcedTimestampMs && // A producer whose clock steps back repeats one.
		next.announcedTimestampMs-previous.announcedTimestampMs <= paceFactorMax*(e.nowMs-previous.announcedAtMs):
		next.pacedRiseCount = previous.pacedRiseCount + 1
	}
	if err == nil {
		isAfterStart := header.TimestampMs >= e.config.StartUnixMs
		isFromThisRun := isAfterStart && (hasRisen || header.TimestampMs <= e.config.StartUnixMs+e.nowMs+clockOffsetMsMax)
		next.isConfirmed = isFromThisRun || next.pacedRiseCount >= pacedRisesMin || header.ComputeHash(e.config.ChainID) == e.announcer.leaderHead.Hash
	}
	from.confirmation = next
	return from.isConfirmed
}
