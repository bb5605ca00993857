package service

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var errLostBlocks = errors.New("the ledger's directory lacks published blocks")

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

// checkHeads wraps errLostBlocks if verified headers prove that the chain that ends with tip has lost a block.
// Fewer than ledgerapi.SignedHeadsMax differing headers are an ordinary fork.
func (f *feed) checkHeads(tip chainTip, headers []ledger.Header) error {
	if height := headers[len(headers)-1].Height; height > tip.getHead().Height {
		return fmt.Errorf("%w: block %d is signed, and the chain ends at %d", errLostBlocks, height, tip.getHead().Height)
	}
	own, err := f.loadHeader(tip, headers[0].Height)
	if err == nil && own != headers[0] && len(headers) == ledgerapi.SignedHeadsMax {
		return fmt.Errorf("%w: another block %d is signed and final", errLostBlocks, own.Height)
	}
	return err
}

// getHeads returns the signed headers that end at the requested height, or at the head if that is lower.
func (r *replica) getHeads(request *http.Request) (heads ledgerapi.SignedHeads, _ error) {
	tip := r.feed.getTip()
	lastHeight, err := parseUintParameter("height", request.URL.Query().Get("height"), tip.getHead().Height)
	if err != nil {
		return heads, err
	}
	return r.feed.loadHeads(tip, min(lastHeight, tip.getHead().Height))
}

func (f *feed) loadHeads(tip chainTip, lastHeight uint64) (heads ledgerapi.SignedHeads, _ error) {
	for height := ledger.ComputeFinalHeight(lastHeight); height <= lastHeight; height++ {
		encoded, err := f.loadBlock(tip, height)
		if err != nil {
			return heads, err
		}
		heads.Headers = append(heads.Headers, ledger.CutSignedHeader(encoded))
	}
	return heads, nil
}

// postHeads stops the leader, also across restarts, if the request proves that the ledger has lost a block,
// unless an operator has accepted that loss.
func (r *replica) postHeads(request *http.Request) (none struct{}, err error) {
	heads, err := decodeJSONRequest[ledgerapi.SignedHeads](request)
	if err != nil {
		return none, err
	}
	headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
	if err != nil {
		return none, newBadRequest(err)
	}
	// A deposed leader merely lags, and so does one that has streamed a block and is still storing it.
	if err := r.waitUntilCurrent(request.Context()); err != nil {
		return none, err
	}
	return none, r.decideHeads(heads, headers, getClient(request).key)
}

// decideHeads compares the verified headers of heads, which the client with clientKey has shown, with the leader's chain.
func (r *replica) decideHeads(heads ledgerapi.SignedHeads, headers []ledger.Header, clientKey string) error {
	check := &headCheck{responses: newHeadResponses(nil)} // A proof also counts if the leadership has just ended.
	if leadership, _ := r.group.GetLeadership(); leadership != nil {
		check = r.beginHeadCheck(leadership) // A replica that exits does not repeat a request that preceded the check.
	}
	arrivalTime, endDecision := r.beginDecision(check)
	defer endDecision()
	verdict := r.feed.checkHeads(r.feed.getTip(), headers)
	if errors.Is(verdict, errLostBlocks) {
		r.failUnlessLossAccepted(verdict, heads, headers[len(headers)-1], arrivalTime)
		verdict = &statusError{verdict, http.StatusConflict}
	} else if verdict != nil {
		return verdict
	}
	check.responses.recordSigner(clientKey)
	return verdict
}
