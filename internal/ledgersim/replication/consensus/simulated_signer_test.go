package consensus_test

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	signerCount, signerThreshold = 5, 4
	signerPollMs                 = 1000
)

// signer is a node with a seat of weight 1.
type signer struct {
	key ledger.PublicKey
	// head is nil if the node has no headers.
	head          *ledgerBlock
	isUnreachable bool
	// hasMissedPoll is set if the node was unreachable at some time since the last new block.
	hasMissedPoll bool
}

// addSigners gives custody its seats. An attacker saves the first report of each, and sends it again to every proposal.
func (c *cluster) addSigners() {
	c.custody = &ledger.Account{Authority: &ledger.Authority{Threshold: signerThreshold}}
	for index := range signerCount {
		added := &signer{key: ledger.PublicKey{byte(index + 1)}, head: firstLedgerBlock}
		c.signers = append(c.signers, added)
		c.custody.Authority.Keys = append(c.custody.Authority.Keys, ledger.WeightedKey{Key: added.key, Weight: 1})
	}
	c.pollProposals()
}

func (c *cluster) pollProposals() {
	c.scheduleEvent(signerPollMs, c.pollProposals)
	for _, polling := range c.signers {
		polling.hasMissedPoll = polling.hasMissedPoll || polling.isUnreachable
	}
	for _, r := range c.replicas {
		if p := r.process; p != nil {
			p.runTask(p.collectReports)
		}
	}
}

func (p *process) collectReports() {
	progress, found := p.storage.GetProgress()
	if !found {
		return
	}
	for _, replayed := range p.savedReports {
		_ = p.storage.SubmitReport(replayed)
	}
	for _, reporting := range p.signers {
		if reporting.isUnreachable {
			continue
		}
		report := consensus.Report{Nonce: progress.Nonce, Heads: reporting.head.listHeads(), Keys: []ledger.PublicKey{reporting.key}}
		if p.storage.SubmitReport(report) == nil && !slices.ContainsFunc(p.savedReports, func(saved consensus.Report) bool {
			return slices.Equal(saved.Keys, report.Keys)
		}) {
			p.savedReports = append(p.savedReports, report)
		}
	}
}

// isAbove orders heads as a node does.
func (b *ledgerBlock) isAbove(other *ledgerBlock) bool {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Height, other.Height)) > 0
}

// publishHead checks a new head against the signers' final blocks, and sends it to them. A signer may get the other branch of a split.
func (c *cluster) publishHead(publisher *replica, parent, head *ledgerBlock) {
	if c.publishedHashes[head.Hash] {
		return
	}
	c.publishedHashes[head.Hash], c.lastPublisher = true, publisher
	keptCount := 0
	for index, receiver := range c.signers {
		isKept := receiver.head == nil || head.hasAncestor(receiver.head.getFinal())
		if isKept {
			keptCount++
		} else if !receiver.hasMissedPoll && !c.isLossAccepted && receiver.head.Epoch >= parent.Epoch && c.head.hasAncestor(receiver.head.getFinal()) {
			c.t.Fatalf("final block replaced: block %d of reachable signer %d", receiver.head.getFinal().Height, index)
		}
		receiver.hasMissedPoll = receiver.isUnreachable
		if isKept && !receiver.isUnreachable && (receiver.head == nil || head.isAbove(receiver.head)) {
			receiver.head = head.buildCompetitor(uint64(max(0, c.random.IntN(8)-5)), head.Epoch)
		}
	}
	if len(c.signers) > 0 && keptCount < signerThreshold && !c.isLossAccepted {
		c.t.Fatalf("final block replaced: block %d of epoch %d keeps the final blocks of only %d signers", head.Height, head.Epoch, keptCount)
	}
	c.head = head
}
