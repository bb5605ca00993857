package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// recordPosts verifies each signer's first posted signature of each outstanding batch. Nodes use posts
// that the state machine rejects too, so its verdict does not matter.
func (c *custodyAccount) recordPosts(transaction *ledger.IncludedTransaction) {
	key, isSigner := c.findSigningKey(transaction.Sender)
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

func (c *custodyAccount) findSigningKey(address ledger.Address) (ledger.PublicKey, bool) {
	for _, set := range c.Sets {
		for index := range set.Members {
			if set.Members[index].SigningAddress == address {
				return set.Members[index].SigningKey, true
			}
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

func (b *outstandingBatch) sumPostedWeight(authority *ledger.Authority) (weight uint64) {
	for _, key := range authority.Keys {
		if b.IsPostValid[key.Key] {
			weight += key.Weight
		}
	}
	return weight
}
