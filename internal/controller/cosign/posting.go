package cosign

import (
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

type postState uint8

const (
	unposted postState = iota
	postDue
	postSubmitted
	postIncluded
)

// post is the progress of this node's signature of one batch toward a block.
type post struct {
	state postState
	// height is the ledger's height at the submission, and then that of the block that includes the post.
	height uint64
	// checkedHeight is the last head at which the mempool was seen to hold a post of the same key.
	checkedHeight uint64
}

func (p post) isUnchecked(headHeight uint64) bool {
	return p.state == postSubmitted && max(p.height, p.checkedHeight) < headHeight
}

// HandleOverdueBatches starts the route over the ledger for the batches that the mempool should hold by
// now but does not: this node posts its signatures, and collects until the next block. The arguments
// are custody's first unexecuted sequence number and the first that is not in the mempool either.
func (p *Pool) HandleOverdueBatches(nextSequence, pendingSequence uint64) {
	pendingTransferCount := 0
	for _, entry := range p.entries {
		switch sequence := entry.batch.Transaction.Sequence; {
		case sequence < nextSequence:
		case sequence < pendingSequence:
			pendingTransferCount += len(entry.batch.Payouts)
		case pendingTransferCount > ledger.TransfersPerBlockMax:
			// The mempool has batches for two more blocks, so a post after the next block is still on time.
			return
		default:
			entry.isOverdue, entry.usesSubstitutes = true, true
			entry.requestPost()
		}
	}
}

// RequestPosts makes the post of every signature due that is not posted yet.
func (p *Pool) RequestPosts() {
	for _, entry := range p.entries {
		entry.requestPost()
	}
}

func (e *entry) requestPost() {
	if e.ownKey != nil && e.post.state == unposted {
		e.post.state = postDue
	}
}

// GetPostingKey returns the key of the oldest signature whose post is due, or nil.
func (p *Pool) GetPostingKey() *ledger.PrivateKey {
	for _, entry := range p.entries {
		if entry.post.state == postDue {
			return entry.ownKey
		}
	}
	return nil
}

// GetUncheckedPostKey returns the key of the oldest submitted post that the block at headHeight lacks, unless
// CheckPendingPosts has covered it since. Otherwise it returns nil.
func (p *Pool) GetUncheckedPostKey(headHeight uint64) *ledger.PrivateKey {
	for _, entry := range p.entries {
		if entry.post.isUnchecked(headHeight) {
			return entry.ownKey
		}
	}
	return nil
}

// CheckPendingPosts makes the submitted posts of key that the block at headHeight lacks due again, if the key's
// account shows no post in the mempool. An endpoint can accept a post and then lose it without closing a connection.
func (p *Pool) CheckPendingPosts(key *ledger.PrivateKey, account *ledger.Account, headHeight uint64) {
	isLaneEmpty := account.PendingSequences[protocol.LaneSignatures] == account.Sequences[protocol.LaneSignatures]
	for _, entry := range p.entries {
		switch {
		case entry.ownKey != key || !entry.post.isUnchecked(headHeight):
		case isLaneEmpty:
			entry.post.state = postDue
		default:
			entry.post.checkedHeight = headHeight
		}
	}
}

// BuildPost returns the oldest due signatures of key that fit one operation. They stay due.
func (p *Pool) BuildPost(key *ledger.PrivateKey) (operation protocol.PostSignatures) {
	for _, entry := range p.entries {
		if entry.post.state == postDue && entry.ownKey == key && len(operation.Signatures) < protocol.PostedSignaturesMax {
			operation.Signatures = append(operation.Signatures, p.signBatch(entry).RemoveKeyIndex())
		}
	}
	return operation
}

// TakePost returns the result of BuildPost. The caller submits it, and passes it to HandlePostFailure unless the
// ledger accepts it.
func (p *Pool) TakePost(key *ledger.PrivateKey, ledgerHeight uint64) protocol.PostSignatures {
	operation := p.BuildPost(key)
	for _, posted := range operation.Signatures {
		p.findEntry(posted.Sequence, posted.BatchID).post = post{state: postSubmitted, height: ledgerHeight}
	}
	p.counters.SignaturesPosted += uint64(len(operation.Signatures))
	return operation
}

// HandlePostFailure makes the signatures of operation due again.
func (p *Pool) HandlePostFailure(operation protocol.PostSignatures) {
	for _, posted := range operation.Signatures {
		entry := p.findEntry(posted.Sequence, posted.BatchID)
		if entry != nil && entry.post.state == postSubmitted {
			entry.post.state = postDue
		}
	}
}

// ForgetLostPosts allows another post in place of each one that the new block head has replaced, or that
// several blocks have not included. After a fork it does so for every pending post, which may wait behind an
// earlier one that the fork dropped. It precedes that block's AddPostedSignature calls.
func (p *Pool) ForgetLostPosts(head ledger.Header) {
	startsBranch := head.Branch != p.headBranch
	p.headBranch = head.Branch
	for _, entry := range p.entries {
		isOrphaned := entry.post.state == postIncluded && entry.post.height >= head.Height
		isDropped := entry.post.state == postSubmitted && (startsBranch || entry.post.height < ledger.ComputeFinalHeight(head.Height))
		if isOrphaned || isDropped {
			entry.post = post{}
		}
	}
}

// AddPostedSignature stores an unverified signature that signer posted in the block at height.
func (p *Pool) AddPostedSignature(signer ledger.PublicKey, posted protocol.PostedSignature, height uint64) {
	entry := p.findEntry(posted.Sequence, posted.BatchID)
	if entry == nil {
		return
	}
	keyIndex, isMember := entry.findKeyIndex(signer)
	switch {
	case !isMember:
	case entry.ownKey == nil || keyIndex != entry.ownKeyIndex:
		via := onLedger
		if keyIndex >= substituteOffset {
			via = onLedgerBySubstitute
		}
		from := p.getOrAddSender(entry.getKey(keyIndex%substituteOffset), via)
		entry.removeEarlierPost(from, posted.Signature, &p.counters)
		entry.addCandidate(from, keyIndex, posted.Signature)
	case entry.post.state != postSubmitted:
	case posted.Signature == entry.ownShare.Signature:
		entry.post = post{state: postIncluded, height: height}
	default:
		entry.post = post{} // The block holds another signature from this key, so the valid one is still needed.
	}
}

// RetryFailedPosters lets each signer whose post was invalid cause another verification. It follows the AddPostedSignature
// calls of each block. A recovery round does not suffice, because a block without room for the batch opens none.
func (p *Pool) RetryFailedPosters() {
	for _, entry := range p.entries {
		failedCount := len(entry.failedSenders)
		maps.DeleteFunc(entry.failedSenders, func(from *sender, _ bool) bool { return from.route.isPost() })
		entry.hasNewSignatures = entry.hasNewSignatures || len(entry.failedSenders) < failedCount
	}
}

// AddVerifiedSignature stores a signature of batch that the state machine has verified.
func (p *Pool) AddVerifiedSignature(batch *payout.Batch, signature ledger.KeySignature) {
	entry := p.findEntry(batch.Transaction.Sequence, batch.ID)
	if entry == nil || entry.isComplete() {
		return
	}
	if keyIndex, isMember := entry.findKeyIndex(signature.Key); isMember {
		entry.addValidSignature(keyIndex, signature.Signature)
	}
}

// IndexSigners returns the keys that sign any of the batches, substitutes included, by address.
func (p *Pool) IndexSigners() map[ledger.Address]ledger.PublicKey {
	signers := map[ledger.Address]ledger.PublicKey{}
	var indexed *ledger.Authority
	for _, entry := range p.entries {
		if entry.batch.Authority == indexed {
			continue
		}
		indexed = entry.batch.Authority
		for _, member := range indexed.Keys {
			signers[member.Key.Address()] = member.Key
			if substitute, isSet := p.substitutes[member.Owner]; isSet {
				signers[substitute.Address()] = substitute
			}
		}
	}
	return signers
}
