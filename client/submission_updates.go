package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// nextUpdateMsMax bounds the silence that a node can announce.
const nextUpdateMsMax = 30_000

var errSilent = errors.New("the node stopped sending updates")

// streamUpdates sends one request to api.SubmissionsPath, and passes each line to handle until one of them fails.
func (c *Client) streamUpdates(ctx context.Context, index int64, request call, handle func(*api.SubmissionUpdate) error) error {
	response, err := c.sendRequest(ctx, index, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return checkRouteExists(c.readResponse(response, new(rawBody)))
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, responseBytesMax)
	for lines.Scan() {
		update, err := decodeUpdate(lines.Bytes())
		if err != nil {
			return err
		}
		c.nodes.markResponsive(index)
		if !update.Stale {
			c.nodes.updateTimes[index].Store(time.Now().UnixNano())
		}
		if update.NextUpdateMs == 0 {
			// handle may cancel the request, which closes the connection unless the body has been read to its end.
			lines.Scan()
			return handle(update)
		}
		if err := handle(update); err != nil {
			return err
		}
	}
	return lines.Err()
}

// decodeUpdate checks that each transaction has the fields of its stage.
func decodeUpdate(line []byte) (*api.SubmissionUpdate, error) {
	update := new(api.SubmissionUpdate)
	if err := decodeResponse(http.StatusOK, line, update); err != nil {
		return nil, err
	}
	for _, progress := range update.Transactions {
		isIncluded := slices.Contains([]api.Stage{api.StageIncluded, api.StagePaid, api.StageFinal}, progress.Stage)
		if (progress.Stage == api.StageRefused) != (progress.Refusal != nil) || isIncluded != (progress.Outcome != nil) ||
			(isIncluded && (progress.Outcome.Inclusion == nil || progress.Outcome.ID != progress.ID)) ||
			(progress.Stage == api.StageFinal && !progress.Outcome.Inclusion.Final) {
			return nil, fmt.Errorf("transaction %s has stage %.20q, but not the fields of that stage", progress.ID, progress.Stage)
		}
	}
	return update, nil
}

// newPendingOutcome describes a transaction that no block holds.
func newPendingOutcome(progress api.TransactionProgress, asOf api.AsOf) *api.TransactionLookup {
	outcome := &api.TransactionLookup{ID: progress.ID, Status: api.TransactionPending, Operations: []api.OperationOutcome{}}
	outcome.AsOf, outcome.Summary = asOf, "The transaction is not known to have reached the ledger."
	if progress.Stage == api.StageMempool {
		outcome.Summary = "The transaction waits in the ledger's mempool."
	}
	return outcome
}
