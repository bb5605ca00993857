package replica

import (
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The mempool is checked at this share of the block interval after a block arrives. That is long after
	// healthy collectors have submitted, and leaves time for three round trips to the ledger.
	mempoolCheckPercent = 40
	// A node that signs later than that gives the collectors this share of the interval first.
	collectionPercent = 10

	postRetryDelayMsMin = 20
	postRetryDelayMsMax = 3_000
)

// poster publishes the node's signatures on the ledger when the collectors fail to submit a batch.
// While they succeed, it costs one account query for each block with an outstanding batch.
type poster struct {
	// checkAtMs, unless 0, is when to ask whether the mempool holds the outstanding batches.
	checkAtMs uint64

	// key is the sender, from its account query to the result of the submission.
	key          *ledger.PrivateKey
	retryDelayMs uint64
	retryAtMs    uint64
}

// scheduleMempoolCheck follows each block. A lagging node keeps an earlier deadline, which its
// back-to-back blocks would otherwise postpone forever.
func (r *Replica) scheduleMempoolCheck() {
	earliestMs := r.nowMs + r.interval.computeShareMs(collectionPercent)
	switch {
	case len(r.listSignableBatches()) == 0:
		r.poster.checkAtMs = 0
	case r.isCaughtUp():
		r.poster.checkAtMs = max(earliestMs, r.ledgerHeightAtMs+r.interval.computeShareMs(mempoolCheckPercent))
	case r.poster.checkAtMs == 0:
		r.poster.checkAtMs = earliestMs
	}
}

// queryMempool asks for custody's pending sequence number if a collector needs it or the check is due.
func (r *Replica) queryMempool() {
	isCheck := r.poster.checkAtMs != 0 && r.poster.checkAtMs <= r.nowMs
	isRequestedByPool := r.pool.TakeMempoolQuery()
	if !isCheck && !isRequestedByPool {
		return
	}
	if isCheck {
		r.poster.checkAtMs = 0
	}
	endSequence := r.chain.State().Payouts().NextSequence()
	r.queryAccount(r.config.Genesis.Custody.Address, func(custody *ledger.Account) {
		if custody == nil {
			custody = new(ledger.Account)
		}
		pendingSequence := custody.PendingSequences[protocol.LaneTransfer]
		r.pool.HandlePendingSequence(pendingSequence)
		// A batch that was sealed after the query is not overdue.
		if isCheck && pendingSequence < endSequence {
			r.pool.HandleOverdueBatches(custody.Sequences[protocol.LaneTransfer], pendingSequence)
		}
	})
}

// startPost queries the sender's sequence number if a post is due. One post is in progress at a time.
func (r *Replica) startPost() {
	if r.poster.key != nil || r.nowMs < r.poster.retryAtMs {
		return
	}
	r.poster.key = r.pool.GetPostingKey()
	if r.poster.key != nil {
		r.queryAccount(r.poster.key.Address(), r.submitPost)
	}
}

func (r *Replica) submitPost(account *ledger.Account) {
	if account == nil || r.state != Live {
		r.finishPost(false)
		return
	}
	operation := r.pool.TakePost(r.poster.key, r.ledgerHeight)
	if len(operation.Signatures) == 0 {
		r.finishPost(true)
		return
	}
	r.submitOperations(r.poster.key, account, protocol.LaneSignatures, []protocol.Operation{operation}, func(isAccepted bool) {
		if !isAccepted {
			r.pool.HandlePostFailure(operation)
		}
		r.finishPost(isAccepted)
	})
}

func (r *Replica) finishPost(isSuccessful bool) {
	r.poster.key = nil
	if isSuccessful {
		r.poster.retryDelayMs = 0
		return
	}
	r.poster.retryDelayMs = backoff.ComputeNext(r.poster.retryDelayMs, postRetryDelayMsMin, postRetryDelayMsMax)
	r.poster.retryAtMs = r.nowMs + r.poster.retryDelayMs
}

// collectPostedSignatures passes the posts of a new head block to the pool. It reads the block and not
// the state, so the route works under every rules version.
func (r *Replica) collectPostedSignatures(block *ledger.Block) {
	r.pool.ForgetLostPosts(block.Height)
	batches := r.listSignableBatches()
	if len(batches) == 0 || batches[0].Transaction.Anchor.Height == block.Height {
		return
	}
	signers := r.pool.IndexSigners()
	for index := range block.Transactions {
		transaction := &block.Transactions[index]
		if transaction.Lane != protocol.LaneSignatures {
			continue
		}
		signer, isSigner := signers[transaction.Sender]
		if !isSigner {
			continue
		}
		// Anything but a post yields no signatures.
		operation, _ := protocol.DecodeOperation(transaction.Operations[0].Data)
		post, _ := operation.(protocol.PostSignatures)
		for _, posted := range post.Signatures {
			r.pool.AddPostedSignature(signer, posted, block.Height)
		}
	}
}
