package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The mempool is checked at this share of the timeout base after a block arrives. That is long after
	// healthy collectors have submitted, and leaves time for three round trips to the ledger.
	mempoolCheckPercent = 40
	// A node that signs later than that gives the collectors this share first.
	collectionPercent = 10

	postRetryDelayMsMin = 20
	postRetryDelayMsMax = 3_000
)

// poster publishes the node's signatures on the ledger when the collectors fail to submit a batch.
// While they succeed, it costs one account query for each block with an outstanding batch, or none if the interval is too
// short for a post to reach the next block.
type poster struct {
	// checkAtMs, unless 0, is when to ask whether the mempool holds the outstanding batches.
	checkAtMs uint64
	// skipsCheck is set if a timeout of the own stream has delayed the head block. The check would then leave too
	// little of the interval for the post.
	skipsCheck bool
	// isPartitioned is the result of lacksConnectedThreshold at the head.
	isPartitioned bool
	// acceptedSequence is the ledger.Account.AcceptedSequence of the latest check.
	acceptedSequence uint64

	// key is the sender, from its account query to the result of the submission.
	key *ledger.PrivateKey
	// hasFinished is set from the end of a post to the next output.
	hasFinished  bool
	retryDelayMs uint64
	retryAtMs    uint64
}

// delaysHeartbeats reports whether a heartbeat must wait, because one without the post is evidence of withholding. It waits for
// only one post: at a short interval, the next may always start at once.
func (p *poster) delaysHeartbeats() bool { return p.key != nil && !p.hasFinished }

// scheduleMempoolCheck follows each block. A lagging node keeps an earlier deadline, which its
// back-to-back blocks would otherwise postpone forever. So does a Syncing node, because the head at which it
// starts to sign may be most of an interval old.
func (c *Controller) scheduleMempoolCheck() {
	// At a long interval, a post after the check still reaches the next block.
	c.poster.isPartitioned = c.countCollectionBlocks() > 0 && c.state == Live && c.isCaughtUp() && c.lacksConnectedThreshold()
	if c.poster.isPartitioned || (c.poster.skipsCheck && c.isCaughtUp()) {
		c.poster.skipsCheck = false
		c.pool.RequestPosts()
	}
	earliestMs := c.nowMs + c.computeTimeoutMs(collectionPercent)
	switch collectionBlocks := c.countCollectionBlocks(); {
	case len(c.listSignableBatches()) == 0 || (collectionBlocks > 0 && c.chain.Head().Height+collectionBlocks >= c.ledgerHeight):
		c.poster.checkAtMs = 0
	case c.isCaughtUp() && c.state == Live:
		c.poster.checkAtMs = max(earliestMs, c.ledgerHeightAtMs+c.computeTimeoutMs(mempoolCheckPercent))
	case c.poster.checkAtMs == 0:
		c.poster.checkAtMs = earliestMs
	}
}

// lacksConnectedThreshold reports whether this node and its connected peers cannot sign the oldest batch. Waiting for the
// collectors would then only delay the posts.
func (c *Controller) lacksConnectedThreshold() bool {
	batches := c.listSignableBatches()
	if len(batches) == 0 {
		return false
	}
	var weight uint64
	for _, member := range batches[0].Authority.Keys {
		if c.hasKey(member.Key) || c.findConnectedPeer(member.Key) != nil {
			weight += member.Weight
		}
	}
	return weight < batches[0].Authority.Threshold
}

// queryMempool asks for custody's pending sequence number if a collector needs it or the check is due.
func (c *Controller) queryMempool() {
	isCheck := c.poster.checkAtMs != 0 && c.poster.checkAtMs <= c.nowMs
	isRequestedByPool := c.pool.TakeMempoolQuery()
	if !isCheck && !isRequestedByPool {
		return
	}
	if isCheck {
		c.poster.checkAtMs = 0
	}
	endSequence := c.chain.State().Payouts().NextSequence()
	c.queryAccount(c.config.Genesis.Custody.Address, func(custody *ledger.Account) {
		if custody == nil {
			custody = new(ledger.Account)
		}
		pendingSequence := custody.PendingSequences[protocol.LaneTransfer]
		c.poster.acceptedSequence = custody.AcceptedSequence
		c.pool.HandlePendingSequence(pendingSequence)
		// A batch that was sealed after the query is not overdue.
		if isCheck && pendingSequence < endSequence {
			c.pool.HandleOverdueBatches(custody.Sequences[protocol.LaneTransfer], pendingSequence)
		}
	})
}

// startPost queries the sender's sequence number if a post is due or may be lost. One post is in progress at a time.
func (c *Controller) startPost() {
	if c.poster.key != nil || c.nowMs < c.poster.retryAtMs {
		return
	}
	// A relayed node has no connection whose end would show that a ledger restart has emptied the mempool.
	if c.isCaughtUp() && c.relay.IsActive() {
		c.pool.RepeatPendingPosts(c.chain.Head().Height)
	}
	c.poster.key = c.pool.GetPostingKey()
	if c.poster.key == nil && c.isCaughtUp() {
		c.poster.key = c.pool.GetUncheckedPostKey(c.chain.Head().Height)
	}
	if c.poster.key != nil {
		c.relay.StartCall(relay.Request{Address: c.poster.key.Address(), IsUrgent: true}, func(reply relay.Reply) { c.submitPost(reply.Account) })
	}
}

func (c *Controller) submitPost(account *ledger.Account) {
	if account == nil || c.state != Live {
		c.finishPost(false)
		return
	}
	if c.isCaughtUp() {
		c.pool.CheckPendingPosts(c.poster.key, account, c.chain.Head().Height)
	}
	operation := c.pool.TakePost(c.poster.key, c.ledgerHeight)
	if len(operation.Signatures) == 0 {
		c.finishPost(true)
		return
	}
	c.submitOperations(c.poster.key, account, protocol.LaneSignatures, []protocol.Operation{operation}, func(isAccepted bool) {
		if !isAccepted {
			c.pool.HandlePostFailure(operation)
		}
		c.finishPost(isAccepted)
	})
}

func (c *Controller) finishPost(isSuccessful bool) {
	key := c.poster.key
	c.poster.key, c.poster.hasFinished = nil, true
	if isSuccessful {
		// One post covers all batches that are sealed meanwhile, so a short interval causes no more posts than the round trips allow.
		if c.poster.retryDelayMs, c.poster.retryAtMs = 0, c.nowMs; !c.poster.isPartitioned {
			c.poster.retryAtMs += c.countCollectionBlocks() * c.getIntervalMs()
		}
		return
	}
	c.poster.retryDelayMs = backoff.ComputeNext(c.poster.retryDelayMs, postRetryDelayMsMin, postRetryDelayMsMax)
	c.poster.retryAtMs = c.nowMs + c.poster.retryDelayMs
	c.relay.SubmitThroughUnelectedPeers(key.Address(), func(account *ledger.Account) *ledger.SignedTransaction {
		if c.state != Live || c.pool.GetPostingKey() != key {
			return nil
		}
		return c.signOperations(key, account, protocol.LaneSignatures, c.pool.BuildPost(key))
	})
}

// collectPostedSignatures passes the posts of a new head block to the pool. It reads the block,
// because the rules record only the posts for the oldest batch.
func (c *Controller) collectPostedSignatures(block *ledger.Block) {
	c.pool.ForgetLostPosts(block.Header)
	batches := c.listSignableBatches()
	if len(batches) == 0 || batches[0].Transaction.Anchor.Height == block.Height {
		return
	}
	signers := c.pool.IndexSigners()
	for index := range block.Transactions {
		transaction := &block.Transactions[index]
		if signer, isSigner := signers[transaction.Sender]; isSigner {
			for _, posted := range protocol.ListPostedSignatures(&transaction.Transaction) {
				c.pool.AddPostedSignature(signer, posted, block.Height)
			}
		}
	}
	c.pool.RetryFailedPosters()
	// A signature that protects its signer from suspension must be usable, also if its block precedes this node's
	// snapshot or the batch's signing height.
	for signature := range c.getRegistry().ValidPosts {
		c.pool.AddVerifiedSignature(batches[0], signature)
	}
}
