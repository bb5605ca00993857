package service

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// LoadSignedHeads reads a file that holds a ledgerapi.SignedHeads as JSON.
func LoadSignedHeads(path string) (heads ledgerapi.SignedHeads, err error) {
	encoded, err := fileio.ReadText(path)
	if err == nil {
		err = strictjson.Decode(encoded, &heads)
	}
	if err != nil {
		return heads, fmt.Errorf("load the signed heads in %s: %w", path, err)
	}
	return heads, nil
}

// getHeads returns the signed headers that end at the requested height, or at the head if that is lower.
func (r *replica) getHeads(request *http.Request) (heads ledgerapi.SignedHeads, _ error) {
	tip := r.feed.GetTip()
	lastHeight, err := httpapi.ParseUintParameter("height", request.URL.Query().Get("height"), tip.GetHead().Height)
	if err != nil {
		return heads, err
	}
	return r.feed.LoadHeads(tip, min(lastHeight, tip.GetHead().Height))
}

// verifyShownHeaders refuses only the keys that this replica's own chain has retired. That chain may have lost a handover, and a rival
// one by the leaked key must not decide whose headers count in later requests.
func (r *replica) verifyShownHeaders(verify func(ledger.ChainID, ledger.Producer) ([]ledger.Header, error)) (heads consensus.Heads, _ error) {
	producer := ledger.NewProducerKeys(r.genesis.ProducerKey)
	if head := r.feed.GetTip().GetHead(); head.Handovers.Len() > 0 {
		if _, err := ledger.VerifyHeader(head.Encoded, r.genesis.ChainID, producer); err != nil {
			return nil, err
		}
	}
	headers, err := verify(r.genesis.ChainID, producer)
	if err != nil {
		return nil, httpapi.NewBadRequest(err)
	}
	for _, header := range headers {
		r.recordLostKey(&header)
		heads = append(heads, consensus.NewBlock(&header, header.ComputeHash(r.genesis.ChainID)))
	}
	return heads, nil
}

func (r *replica) decodeHeads(request *http.Request) (consensus.Heads, error) {
	heads, err := httpapi.DecodeJSONRequest[ledgerapi.SignedHeads](request)
	if err != nil {
		return nil, err
	}
	return r.verifyShownHeaders(heads.Verify)
}

// postHeads tells a node whether the leader's chain has its final block. It stops nothing, because the headers of abandoned blocks are public.
func (r *replica) postHeads(request *http.Request) (none struct{}, err error) {
	heads, err := r.decodeHeads(request)
	if err != nil {
		return none, err
	}
	// A deposed leader merely lags, and so does one that has streamed a block and is still storing it.
	if err := r.waitUntilCurrent(request.Context()); err != nil {
		return none, err
	}
	isContained, err := r.describeChain(r.feed.GetTip()).CheckHeads(heads)
	if err == nil && !isContained && len(heads) == ledgerapi.SignedHeadsMax {
		err = fmt.Errorf("%w: block %d belongs to an abandoned branch of epoch %d", consensus.ErrLostBlocks, heads[0].Height, heads[0].Epoch)
	}
	if errors.Is(err, consensus.ErrLostBlocks) {
		return none, httpapi.WithStatus(err, http.StatusConflict)
	}
	return none, err
}
