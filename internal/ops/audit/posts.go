package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// recordPosts verifies each signer's first posted signature of each outstanding batch. Nodes use posts
// that the state machine rejects too, so its verdict does not matter.
func (c *custodyAccount) recordPosts(transaction *ledger.IncludedTransaction, substitutes ledger.Substitutes) {
	key, isSigner := c.findSigningKey(transaction.Sender, substitutes)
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

func (c *custodyAccount) findSigningKey(address ledger.Address, substitutes ledger.Substitutes) (ledger.PublicKey, bool) {
	for _, set := range c.Sets {
		for index := range set.Members {
			if set.Members[index].SigningAddress == address {
				return set.Members[index].SigningKey, true
			}
		}
	}
	for _, key := range substitutes {
		if key.Address() == address {
			return key, true
		}
	}
	return ledger.PublicKey{}, false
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
