package service

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// lostKeys holds the keys of final handovers that clients have shown and the chain lacked. It is safe for concurrent use.
type lostKeys struct {
	// held is the replica's next key. A leaked key can hand over to any other, so only latest may be forged.
	held, latest atomic.Pointer[ledger.PublicKey]
}

// findAbsentKey returns a shown key that handovers lacks, preferably the held one.
func (k *lostKeys) findAbsentKey(handovers ledger.Handovers) (_ ledger.PublicKey, found bool) {
	for _, shown := range []*ledger.PublicKey{k.held.Load(), k.latest.Load()} {
		if shown == nil {
			continue
		}
		if _, isPresent := handovers.FindKey(*shown); !isPresent {
			return *shown, true
		}
	}
	return ledger.PublicKey{}, false
}

// recordLostKey remembers the last final handover of the verified header, if the chain lacks it.
func (r *replica) recordLostKey(header *ledger.Header) {
	final := header.GetFinalHandovers()
	key := final.GetLast().Key
	if _, isPresent := r.feed.GetTip().GetHead().Handovers.FindKey(key); isPresent || final.Len() == 0 {
		return
	}
	// The first key vouches for all handovers up to one to itself, so it could name a key that has signed nothing.
	if _, err := key.SelectKey(r.genesis.ChainID, header.Handovers); err != nil {
		return
	}
	r.lostKeys.latest.Store(&key)
	if r.keys.isNext(key) {
		r.lostKeys.held.Store(&key)
	}
}

// runLostHandoverChecks repeats a final handover that the chain has abandoned, until the replica stops. Nodes and mirrors that have
// seen it refuse every block of the retired key, so only a header by the later key can show them the loss.
// The signers have approved that key, and a header that it has signed is the evidence.
func (b *blockProducer) runLostHandoverChecks() {
	r, logSampler := b.replica, rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(r.group.Lifetime(), retirementCheckInterval) {
		head := r.feed.GetTip().GetHead()
		nextKey, found := r.lostKeys.findAbsentKey(head.Handovers)
		leadership, _ := r.group.GetLeadership()
		if !found || leadership == nil || !isLeading(leadership) {
			continue
		}
		if block, err := b.handOver(leadership.Lifetime, head.Handovers.GetKey(r.genesis.ProducerKey), nextKey); err == nil {
			r.config.Logger.Warn("repeated an abandoned handover", "height", block.Height, "key", nextKey)
		} else {
			logSampler.Do(func() {
				r.config.Logger.Error("the chain lacks a final handover, so nodes that have seen it refuse every block", "key", nextKey, "error", err)
			})
		}
	}
}
