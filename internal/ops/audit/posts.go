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

// checkSuspensions checks that the block suspends no healthy signer that had posted its signature of the batch that the parent block missed.
func (a *Auditor) checkSuspensions(parent *registry.Registry) {
	current := a.getRegistry()
	if !current.Rules().SuspendsOnlyRepeatedlyLateSigners {
		return
	}
	for _, owner := range current.Sealing().Suspended {
		if slices.Contains(parent.Sealing().Suspended, owner) || !parent.HasPosted(owner) {
			continue
		}
		if operator, _ := current.FindOperator(owner); current.GetKeyHealth(operator.GetSeatRecord(current.Sealing())) == registry.Healthy {
			a.addViolation(GuaranteeControl, "signer %s was suspended, although it is healthy and its signature was late for only one block", owner)
		}
	}
}
