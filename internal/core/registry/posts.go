package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// postsMax is the number of outstanding batches, oldest first, whose posted signatures are recorded.
const postsMax = 128

type validity uint8

const (
	unverified validity = iota
	valid
	invalid
)

// post is the first signature of one batch that a signer published on the ledger.
type post struct {
	sequence uint64
	// height is the block that included the post.
	height uint64
	// validity is unverified for every batch but the oldest.
	validity  validity
	signature ledger.Signature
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
		r.dropPostsThrough(executed[len(executed)-1].Transaction.Sequence)
	}
	// Other senders' transfers do not reduce the room: custody has priority, and anyone can send them.
	if len(outstanding) == 0 || r.paidCount+len(outstanding[0].Payouts) > ledger.TransfersPerBlockMax {
		r.missedBlocks = 0
		return
	}
	r.missedBlocks = min(r.missedBlocks+1, r.height-outstanding[0].Transaction.Anchor.Height)
}

func (r *Registry) dropPostsThrough(sequence uint64) {
	isExecuted := func(entry post) bool { return entry.sequence <= sequence }
	for _, operator := range r.operators {
		if slices.ContainsFunc(operator.posts, isExecuted) {
			r.modifyOperator(operator).posts = cloneWithout(operator.posts, isExecuted)
		}
	}
}

// applyPostSignatures skips a signature of a batch that is not outstanding, because a correct node's
// post can lose the race against the batch, or outlive it in a fork.
func (r *Registry) applyPostSignatures(sender ledger.Address, operation protocol.PostSignatures) protocol.Reason {
	reason := protocol.ReasonNotSigner
	for version := r.active.Version; version <= r.Sealing().Version; version++ {
		set, _ := r.FindSet(version)
		index, isMember := set.indexBySigningAddress[sender]
		if !isMember || set.GetKeyWeight(set.Elected().Members[index].Owner) == 0 {
			continue
		}
		reason = protocol.ReasonNone
		for _, posted := range operation.Signatures {
			if r.isRecordable(posted, version) {
				r.recordPost(set.Elected().Members[index].Owner, posted)
			}
		}
	}
	return reason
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

func (r *Registry) recordPost(owner ledger.Address, posted protocol.PostedSignature) {
	operator, _ := r.FindOperator(owner)
	if operator.findPost(posted.Sequence) < 0 {
		entry := post{sequence: posted.Sequence, height: r.height, signature: posted.Signature}
		r.modifyOperator(operator).posts = append(slices.Clip(operator.posts), entry)
	}
}

// findPost returns the index of o's post for the batch with the given sequence number, or -1.
func (o *Operator) findPost(sequence uint64) int {
	return slices.IndexFunc(o.posts, func(entry post) bool { return entry.sequence == sequence })
}

// verifyPosts verifies the posts for the oldest batch once it has missed a block. That is at most one
// verification for each signer in a block, and none while batches execute on time.
func (r *Registry) verifyPosts() {
	if r.missedBlocks == 0 {
		return
	}
	batch, set := r.outstanding[0], r.Elected()
	for _, operator := range r.operators {
		index := operator.findPost(batch.Transaction.Sequence)
		if index < 0 || operator.posts[index].validity != unverified {
			continue
		}
		member, _ := set.FindMember(operator.Owner)
		posts := slices.Clone(operator.posts)
		posts[index].validity = invalid
		if member.SigningKey.Verify(batch.ID, posts[index].signature) {
			posts[index].validity = valid
		}
		r.modifyOperator(operator).posts = posts
	}
}

// hasPostedBy reports whether a block up to height holds o's valid signature of the oldest batch.
func (o *Operator) hasPostedBy(height uint64) bool {
	return slices.ContainsFunc(o.posts, func(entry post) bool { return entry.validity == valid && entry.height <= height })
}

// RecordsPosts reports whether the rules in force make HasPosted meaningful.
func (r *Registry) RecordsPosts() bool { return r.Rules().SuspendsSigners }

// HasPosted reports whether the oldest batch has missed a block, and owner has posted a valid
// signature of it. The active set signs that batch.
func (r *Registry) HasPosted(owner ledger.Address) bool {
	operator, found := r.FindOperator(owner)
	return found && operator.hasPostedBy(r.height)
}

// ValidPosts iterates over the signing key and the signature of each signer for which HasPosted is true.
func (r *Registry) ValidPosts(yield func(ledger.KeySignature) bool) {
	for _, operator := range r.operators {
		for _, entry := range operator.posts {
			if entry.validity != valid {
				continue
			}
			if member, _ := r.Elected().FindMember(operator.Owner); !yield(ledger.KeySignature{Key: member.SigningKey, Signature: entry.signature}) {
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
