package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// postsMax is the number of outstanding batches, oldest first, whose posted signatures are recorded.
const postsMax = 128

// keysPerSeatMax counts a seat's own key and its substitute. Each has its own posts, so an invalid post
// of a stolen key does not hide a valid one of the other.
const keysPerSeatMax = 2

type validity uint8

const (
	unverified validity = iota
	valid
	invalid
)

// post is the first signature of one batch that a key published on the ledger.
type post struct {
	sequence uint64
	// height is the block that included the post.
	height uint64
	// validity is unverified for every batch but the oldest.
	validity       validity
	signature      ledger.Signature
	isBySubstitute bool
}

// substitutePostFlag marks post.isBySubstitute in the encoding of post.validity.
const substitutePostFlag = 0x80

func (p *post) encodeFlags() byte {
	if p.isBySubstitute {
		return byte(p.validity) | substitutePostFlag
	}
	return byte(p.validity)
}

func (p *post) decodeFlags(flags byte) {
	p.validity, p.isBySubstitute = validity(flags&^substitutePostFlag), flags&substitutePostFlag != 0
}

// RecordSettlement takes the batches that the block executed and those that it left outstanding. It
// must precede the block's operations.
func (r *Registry) RecordSettlement(executed, outstanding []*payout.Batch) {
	r.outstanding, r.paidCount = outstanding, 0
	for _, batch := range executed {
		r.paidCount += len(batch.Payouts)
		if batch.IsRotation() {
			r.CompleteRotation()
		}
	}
	if len(executed) > 0 {
		newest := &executed[len(executed)-1].Transaction
		r.dropPostsThrough(newest.Sequence)
		if r.height-newest.Anchor.Height < r.profile.CountBlocks(lateBatchMs) { // Never in the standard profile.
			r.shortfallBlocks, r.unpostedOwners = 0, nil
		}
	}
	// Other senders' transfers do not reduce the room: custody has priority, and anyone can send them.
	if len(outstanding) == 0 || r.paidCount+len(outstanding[0].Payouts) > ledger.TransfersPerBlockMax {
		r.missedBlocks = 0
		return
	}
	r.missedBlocks = min(r.missedBlocks+1, r.height-outstanding[0].Transaction.Anchor.Height)
}

func (r *Registry) dropPostsThrough(sequence uint64) {
	for _, operator := range r.operators {
		r.dropPosts(operator, func(entry post) bool { return entry.sequence <= sequence })
	}
}

func (r *Registry) dropPosts(operator *Operator, isDropped func(post) bool) {
	if slices.ContainsFunc(operator.posts, isDropped) {
		r.modifyOperator(operator).posts = cloneWithout(operator.posts, isDropped)
	}
}

// applyPostSignatures skips a signature of a batch that is not outstanding, because a correct node's
// post can lose the race against the batch, or outlive it in a fork.
func (r *Registry) applyPostSignatures(sender ledger.Address, operation protocol.PostSignatures) protocol.Reason {
	reason := protocol.ReasonNotSigner
	for version := r.active.Version; version <= r.Sealing().Version; version++ {
		set, _ := r.FindSet(version)
		owner, isSubstitute := r.findPostingSeat(set, sender)
		if set.GetKeyWeight(owner) == 0 {
			continue
		}
		reason = protocol.ReasonNone
		for _, posted := range operation.Signatures {
			if r.isRecordable(posted, version) {
				r.recordPost(owner, isSubstitute, posted)
			}
		}
	}
	return reason
}

// findPostingSeat returns the owner of the seat of set for which the key with the address sender signs, or zero.
func (r *Registry) findPostingSeat(set *Set, sender ledger.Address) (owner ledger.Address, isSubstitute bool) {
	if index, isMember := set.indexBySigningAddress[sender]; isMember {
		return set.Elected().Members[index].Owner, false
	}
	if key, isKnown := r.substitutesByAddress[sender]; isKnown {
		if index, found := set.Authority.FindSeat(key, r.substitutes); found {
			return set.Authority.Keys[index].Owner, true
		}
	}
	return ledger.Address{}, false
}

// isRecordable reports whether posted names one of the first postsMax outstanding batches, and the
// set with authorityVersion signs that batch.
func (r *Registry) isRecordable(posted protocol.PostedSignature, authorityVersion uint64) bool {
	if len(r.outstanding) == 0 {
		return false
	}
	index := posted.Sequence - r.outstanding[0].Transaction.Sequence
	return index < uint64(min(len(r.outstanding), postsMax)) && r.outstanding[index].ID == posted.BatchID &&
		r.outstanding[index].Transaction.AuthorityVersion == authorityVersion
}

func (r *Registry) recordPost(owner ledger.Address, isSubstitute bool, posted protocol.PostedSignature) {
	operator, _ := r.FindOperator(owner)
	if operator.findPost(posted.Sequence, isSubstitute) < 0 {
		entry := post{sequence: posted.Sequence, height: r.height, signature: posted.Signature, isBySubstitute: isSubstitute}
		r.modifyOperator(operator).posts = append(slices.Clip(operator.posts), entry)
	}
}

// findPost returns the index of the post of one of o's keys for the batch with the given sequence number, or -1.
func (o *Operator) findPost(sequence uint64, isSubstitute bool) int {
	return slices.IndexFunc(o.posts, func(entry post) bool { return entry.sequence == sequence && entry.isBySubstitute == isSubstitute })
}

// verifyPosts verifies the posts for the oldest batch once it has missed a block. That is at most one
// verification for each key in a block, and none while batches execute on time.
func (r *Registry) verifyPosts() {
	if r.missedBlocks == 0 {
		return
	}
	batch := r.outstanding[0]
	for _, operator := range r.operators {
		posts := operator.posts
		for index, entry := range operator.posts {
			if entry.sequence != batch.Transaction.Sequence || entry.validity != unverified {
				continue
			}
			posts = slices.Clone(posts)
			posts[index].validity = invalid
			if r.getPostingKey(operator.Owner, entry).Verify(batch.ID, entry.signature) {
				posts[index].validity = valid
			}
			r.modifyOperator(operator).posts = posts
		}
	}
}

// getPostingKey returns the key that made owner's post for a batch of the active set.
func (r *Registry) getPostingKey(owner ledger.Address, entry post) ledger.PublicKey {
	if entry.isBySubstitute {
		return r.substitutes[owner]
	}
	member, _ := r.Elected().FindMember(owner)
	return member.SigningKey
}

// hasPostedBy reports whether a block up to height holds o's valid signature of the oldest batch.
func (o *Operator) hasPostedBy(height uint64) bool {
	return slices.ContainsFunc(o.posts, func(entry post) bool { return entry.validity == valid && entry.height <= height })
}

// HasPosted reports whether the oldest batch has missed a block, and owner has posted a valid
// signature of it. The active set signs that batch.
func (r *Registry) HasPosted(owner ledger.Address) bool {
	operator, found := r.FindOperator(owner)
	return found && operator.hasPostedBy(r.height)
}

// ValidPosts iterates over the key and the signature of each post that makes HasPosted true.
func (r *Registry) ValidPosts(yield func(ledger.KeySignature) bool) {
	for _, operator := range r.operators {
		for _, entry := range operator.posts {
			if entry.validity == valid && !yield(ledger.KeySignature{Key: r.getPostingKey(operator.Owner, entry), Signature: entry.signature}) {
				return
			}
		}
	}
}

// CountMissedBlocks returns the number of consecutive blocks, up to r's, that had room for the oldest
// outstanding batch and did not execute it.
func (r *Registry) CountMissedBlocks() uint64 { return r.missedBlocks }

// IsFrozenSince reports whether an unpaid batch that block sealHeight sealed stops matching.
func (r *Registry) IsFrozenSince(sealHeight uint64) bool {
	return r.Rules().FreezesCustody && r.height-sealHeight >= r.parameters[protocol.FreezeBlocks]
}
