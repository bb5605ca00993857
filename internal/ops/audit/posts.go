package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// recordPosts verifies each signer's first posted signature of each outstanding batch. Nodes use posts
// that the state machine rejects too, so its verdict does not matter.
func (c *custodyAccount) recordPosts(transaction *ledger.IncludedTransaction, signers *registry.Registry) {
	key, isSigner := c.findSigningKey(transaction.Sender, signers)
	if !isSigner {
		return
	}
	for _, posted := range protocol.ListPostedSignatures(&transaction.Transaction) {
		index := slices.IndexFunc(c.Outstanding, func(batch outstandingBatch) bool { return batch.ID == posted.BatchID })
		if index >= 0 {
			c.Outstanding[index].recordPost(key, posted.Signature)
		}
	}
}

func (c *custodyAccount) findSigningKey(address ledger.Address, signers *registry.Registry) (ledger.PublicKey, bool) {
	for _, set := range c.Sets {
		for index := range set.Members {
			if set.Members[index].SigningAddress == address {
				return set.Members[index].SigningKey, true
			}
		}
	}
	return signers.FindSubstitute(address)
}

func (b *outstandingBatch) recordPost(key ledger.PublicKey, signature ledger.Signature) {
	if b.IsPostValid == nil {
		b.IsPostValid = map[ledger.PublicKey]bool{}
	}
	if _, hasPosted := b.IsPostValid[key]; !hasPosted {
		b.IsPostValid[key] = key.Verify(b.ID, signature)
	}
}

func (b *outstandingBatch) sumPostedWeight(authority *ledger.Authority, substitutes ledger.Substitutes) uint64 {
	var seats ledger.SignerBitmap
	for key, isValid := range b.IsPostValid {
		if index, found := authority.FindSeat(key, substitutes); found && isValid {
			seats.Add(index)
		}
	}
	return authority.SumWeight(seats)
}

// recordUnpostedSigners adds the parent block to Custody.UnpostedOwners.
func (a *Auditor) recordUnpostedSigners(parent *registry.Registry) {
	switch {
	case a.findBlock(a.getHead().Height-1).NextBatch.SealedHeight == 0:
		a.Custody.UnpostedOwners = nil
	case parent.CountMissedBlocks() > 0:
		for _, member := range parent.Elected().Members {
			if !parent.HasPosted(member.Owner) && !slices.Contains(a.Custody.UnpostedOwners, member.Owner) {
				a.Custody.UnpostedOwners = append(a.Custody.UnpostedOwners, member.Owner)
			}
		}
	}
}

// checkSuspensions checks that each healthy signer that the block suspends is in Custody.UnpostedOwners.
func (a *Auditor) checkSuspensions(parent *registry.Registry) {
	a.recordUnpostedSigners(parent)
	current := a.getRegistry()
	if !current.Rules().SuspendsOnlyRepeatedlyLateSigners {
		return
	}
	for _, owner := range current.Sealing().Suspended {
		if slices.Contains(parent.Sealing().Suspended, owner) || slices.Contains(a.Custody.UnpostedOwners, owner) {
			continue
		}
		if operator, _ := current.FindOperator(owner); current.GetKeyHealth(operator.GetSeatRecord(current.Sealing())) == registry.Healthy {
			a.addViolation(GuaranteeControl, "signer %s was suspended, although it is healthy and its signature was late for at most one block", owner)
		}
	}
}
