package service

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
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

// postHeads stops the leader, also across restarts, if the request proves that the ledger has lost a block,
// unless an operator has accepted that loss.
func (r *replica) postHeads(request *http.Request) (none struct{}, err error) {
	heads, err := httpapi.DecodeJSONRequest[ledgerapi.SignedHeads](request)
	if err != nil {
		return none, err
	}
	headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
	if err != nil {
		return none, httpapi.NewBadRequest(err)
	}
	// A deposed leader merely lags, and so does one that has streamed a block and is still storing it.
	if err := r.waitUntilCurrent(request.Context()); err != nil {
		return none, err
	}
	return none, r.decideHeads(heads, headers, httpapi.GetClient(request).Key)
}

// decideHeads compares the verified headers of heads, which the client with clientKey has shown, with the leader's chain.
func (r *replica) decideHeads(heads ledgerapi.SignedHeads, headers []ledger.Header, clientKey string) error {
	check := &headCheck{responses: newHeadResponses(nil)} // A proof also counts if the leadership has just ended.
	if leadership, _ := r.group.GetLeadership(); leadership != nil {
		check = r.beginHeadCheck(leadership) // A replica that exits does not repeat a request that preceded the check.
	}
	arrivalTime, endDecision := r.beginDecision(check)
	defer endDecision()
	verdict := r.feed.CheckHeads(r.feed.GetTip(), headers)
	if errors.Is(verdict, feed.ErrLostBlocks) {
		r.failUnlessLossAccepted(verdict, heads, headers[len(headers)-1], arrivalTime)
		verdict = httpapi.WithStatus(verdict, http.StatusConflict)
	} else if verdict != nil {
		return verdict
	}
	check.responses.recordSigner(clientKey)
	return verdict
}
