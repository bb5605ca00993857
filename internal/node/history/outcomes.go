package history

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// OutcomeLink is a block's part in the outcome chain. It exists for each block that extended the chain.
type OutcomeLink struct {
	// Previous is the chain's value before the block.
	Previous, Link   ledger.Hash
	TransactionCount int
	FailureCount     int
	// CommittedHeight is the highest height to which a batch in the block commits, or 0. BatchID names that batch.
	CommittedHeight uint64
	BatchID         ledger.Hash
}

func (l *OutcomeLink) codeFields(c *coder) {
	c.codeFixed(l.Previous[:], l.Link[:])
	c.codeCounts(&l.TransactionCount, &l.FailureCount)
	if c.codeUints(&l.CommittedHeight); l.CommittedHeight > 0 {
		c.codeFixed(l.BatchID[:])
	}
}

// failureList is all failures of one block. A burst of them must not push out other records, so they are in ClassOrders.
type failureList []protocol.Failure

func (l *failureList) codeFields(c *coder) {
	codeLength(c, (*[]protocol.Failure)(l), ledger.OperationsPerBlockMax)
	for index := range *l {
		failure := &(*l)[index]
		c.codeCounts(&failure.TransactionIndex, &failure.OperationIndex)
		c.codeUint8s((*uint8)(&failure.Reason))
		c.codeBool(&failure.IsRefunded)
	}
}

func (b *indexBuilder) addOutcomes(e extractor) {
	if e.Outcomes == nil {
		return
	}
	link := OutcomeLink{
		Previous: e.Outcomes.Previous, Link: e.Outcomes.Link,
		TransactionCount: len(e.Source.Transactions), FailureCount: len(e.Outcomes.Failures),
	}
	for _, batch := range e.Executed {
		if batch.Outcomes.Height > link.CommittedHeight {
			link.CommittedHeight, link.BatchID = batch.Outcomes.Height, batch.ID
		}
	}
	subject, position := encodeHeightSubject(e.Height), Position{Height: e.Height}
	b.addEntry(tableOutcomeLinks, subject, position, &link)
	if link.FailureCount > 0 {
		b.addEntry(tableFailures, subject, position, new(failureList(e.Outcomes.Failures)))
	}
}

// FindOutcomeLink returns the link of the block at height.
func (v *View) FindOutcomeLink(height uint64) (OutcomeLink, bool) {
	return findAtHeight[OutcomeLink](v, tableOutcomeLinks, height)
}

// FindFailures returns the failures of the block at height, if it has any.
func (v *View) FindFailures(height uint64) ([]protocol.Failure, bool) {
	return findAtHeight[failureList](v, tableFailures, height)
}
