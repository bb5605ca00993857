package service

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// nextKeyPath is served to replicas. The secret key itself never crosses the network, where the old key could read it.
const nextKeyPath = "/replica/next-key"

const nextKeyTimeout = 3 * time.Second

// getNextKey loads the next key, and returns its public key, or zero without one.
func (r *replica) getNextKey(*http.Request) (publicKey ledger.PublicKey, _ error) {
	err := r.loadNextKey()
	r.keys.mutex.Lock()
	defer r.keys.mutex.Unlock()
	if r.keys.next != nil {
		publicKey = r.keys.next.PublicKey()
	}
	return publicKey, err
}

// postHandover produces one extra block, which is the only record of the handover. If its commit fails, nothing has changed.
func (b *blockProducer) postHandover(request *http.Request) (ledger.BlockRef, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.HandoverRequest](request)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	r, head := b.replica, b.replica.feed.GetTip().GetHead()
	producer := head.Handovers.GetKey(r.genesis.ProducerKey)
	if producer == body.NextKey {
		return head.Ref(), nil
	}
	if !body.IsSignedBy(r.genesis.ChainID, producer) {
		return ledger.BlockRef{}, httpapi.NewStatusError(http.StatusForbidden, "the request is not signed by producer %s", producer)
	}
	if err := r.checkApprovals(body); err != nil {
		return ledger.BlockRef{}, err
	}
	block, err := b.handOver(request.Context(), producer, body.NextKey)
	if err == nil {
		r.config.Logger.Info("handed the producer key over", "height", block.Height, "key", body.NextKey, "approval_count", len(body.Approvals))
	}
	return block, err
}

// handOver passes the production from producer to nextKey, if every replica holds that.
func (b *blockProducer) handOver(ctx context.Context, producer, nextKey ledger.PublicKey) (ledger.BlockRef, error) {
	r := b.replica
	for _, member := range r.peers.GetMembers().List {
		if err := r.checkNextKey(ctx, member, nextKey); err != nil {
			return ledger.BlockRef{}, err
		}
	}
	extension, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		next := r.keys.findKey(nextKey)
		if next == nil || current.GetProducerKey() != producer {
			return ledgersim.Extension{}, httpapi.NewStatusError(http.StatusConflict, "the keys have changed during the request; repeat it")
		}
		block, err := current.HandOver(next, timestampMs)
		if err != nil {
			return ledgersim.Extension{}, httpapi.WithStatus(err, http.StatusConflict)
		}
		return ledgersim.Extension{Branch: []*ledgersim.Block{block}}, nil
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	return extension.Branch[0].Ref(), nil
}

// checkApprovals requires the threshold of the account whose seats report on a resume. A ledger without one needs no approval.
func (r *replica) checkApprovals(request ledgerapi.HandoverRequest) error {
	custody, err := r.loadCustody()
	if err != nil || custody == nil {
		return err
	}
	var seats ledger.SignerBitmap
	for _, approval := range request.Approvals {
		if !ledgerapi.IsApproval(r.genesis.ChainID, approval, request.NextKey) {
			return httpapi.NewStatusError(http.StatusBadRequest, "the approval of key %s is not one of producer key %s on this chain", approval.Key, request.NextKey)
		}
		if index, found := custody.Authority.FindSeat(approval.Key, custody.Substitutes); found {
			seats.Add(index)
		}
	}
	if weight := custody.Authority.SumWeight(seats); weight < custody.Authority.Threshold {
		return httpapi.NewStatusError(http.StatusConflict, "the approvals have weight %d of custody account %s, expected %d",
			weight, custody.Address, custody.Authority.Threshold)
	}
	return nil
}

// checkNextKey returns an error unless member holds expected. One that lacked it could reach no other replica afterwards.
func (r *replica) checkNextKey(ctx context.Context, member ledgerapi.Replica, expected ledger.PublicKey) (err error) {
	var actual ledger.PublicKey
	if member.Index == r.peers.Index {
		actual, err = r.getNextKey(nil)
	} else {
		ctx, cancel := context.WithTimeout(ctx, nextKeyTimeout)
		defer cancel()
		err = r.peers.Fetch(ctx, member.Index, nextKeyPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&actual) })
	}
	switch {
	case err != nil:
		return httpapi.NewStatusError(http.StatusConflict, "replica %d cannot confirm the next key: %v", member.Index, err)
	case actual != expected:
		return httpapi.NewStatusError(http.StatusConflict, "the directory of replica %d has no %s with key %s", member.Index, datadir.NextKeyFileName, expected)
	}
	return nil
}
