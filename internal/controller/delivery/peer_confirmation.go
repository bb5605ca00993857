package delivery

import "github.com/kaldera-market/kaldera/ledger"

// The producer has signed an abandoned branch too, and a starting node has no recent block with which to compare it.
// But such a branch never grows. So a peer's head counts only once it has risen, has been produced while this node ran,
// or has been the head of the ledger's leader.

// clockOffsetMsMax is how far the producer's clock may be ahead of the own one without delaying a confirmation.
const clockOffsetMsMax = 100

// confirmation is the part of a peer that shows that it follows the ledger's present chain.
type confirmation struct {
	// announcedHeight is that of the peer's last head, unless hasAnnounced is false.
	announcedHeight           uint64
	hasAnnounced, isConfirmed bool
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
	height, isCurrent := from.status.finalHeight, false
	if header, err := ledger.DecodeHeader(from.status.signedHead); err == nil {
		isFromThisRun := e.config.StartUnixMs <= header.TimestampMs && header.TimestampMs <= e.config.StartUnixMs+e.nowMs+clockOffsetMsMax
		height, isCurrent = header.Height, isFromThisRun || header.ComputeHash(e.config.ChainID) == e.announcer.leaderHead.Hash
	}
	hasRisen := from.hasAnnounced && height > from.announcedHeight
	from.confirmation = confirmation{announcedHeight: height, hasAnnounced: true, isConfirmed: hasRisen || isCurrent}
	return from.isConfirmed
}
