package ledgersim

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// GetProducerKey returns the key that has signed the head.
func (l *Ledger) GetProducerKey() ledger.PublicKey {
	return l.getHeadBlock().Handovers.GetKey(l.options.FirstKey)
}

// SetProducer sets the key that signs the next blocks, which must be that of GetProducerKey.
func (l *Ledger) SetProducer(producer *ledger.PrivateKey) { l.producer = producer }

// HandOver is ProduceBlock with a block that passes the production to next, which signs it and all later ones.
func (l *Ledger) HandOver(next *ledger.PrivateKey, timestampMs uint64) (*Block, error) {
	head := l.getHeadBlock()
	switch _, isUsed := head.Handovers.FindKey(next.PublicKey()); {
	case l.headerVersion != ledger.Version2:
		return nil, errors.New("a handover needs header version 2; run kaldera ledger upgrade")
	case isUsed || next.PublicKey() == l.options.FirstKey:
		return nil, fmt.Errorf("key %s has produced blocks before", next.PublicKey())
	case head.GetFinalHandovers() != head.Handovers:
		return nil, errors.New("the previous handover is not final yet")
	case head.Handovers.Len() == ledger.HandoversMax:
		return nil, fmt.Errorf("the ledger has had its maximum of %d handovers", ledger.HandoversMax)
	}
	l.nextProducer = next
	return l.ProduceBlock(timestampMs), nil
}

// checkHandovers returns an error unless block has the handovers of its parent, and at most one more, which starts with block.
func checkHandovers(parent, block *Block) error {
	addedCount := block.Handovers.Len() - parent.Handovers.Len()
	if !block.Handovers.StartsWith(parent.Handovers) || addedCount > 1 || (addedCount == 1 && block.Handovers.GetLast().Height != block.Height) {
		return fmt.Errorf("the handovers of block %d do not continue those of its parent", block.Height)
	}
	return nil
}
