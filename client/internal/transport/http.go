package transport

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// OpenRequestsMax bounds the connections of one Link without a stream.
	OpenRequestsMax = 48
	// RequestCredit is the number of transactions that such a Link lets wait for the node's answer. A cancel carries them.
	RequestCredit = 2 * api.SubmitTransactionsMax
	// requestBytesMax is the encoded size of the transactions that fit in a node's request body as base64.
	requestBytesMax = 360 << 10
	lingersPerBlock = 200
)

// newHTTPLink returns the Link through api.SubmissionsPath of one node. The node resubmits transactions and reports each change.
func newHTTPLink(caller nodepool.Caller, node int, genesisHash ledger.Hash, blockInterval time.Duration, handler Handler) Link {
	return newRequestLink(func(ctx context.Context, transactions []*Transaction, handle func(*api.SubmissionUpdate)) error {
		body := api.SubmissionRequest{Until: api.StageFinal}
		// isSettled is set for a transaction whose last stage needs no further line.
		isSettled := make(map[ledger.Hash]bool, len(transactions))
		for _, transaction := range transactions {
			body.Transactions = append(body.Transactions, transaction.Sign().Encode())
			isSettled[transaction.ID] = false
		}
		err := ReadUpdates(ctx, caller, node, nodepool.Call{Target: api.SubmissionsPath, Body: body, GenesisHash: genesisHash}, func(update *api.SubmissionUpdate) {
			for _, progress := range update.Transactions {
				if _, isSent := isSettled[progress.ID]; isSent {
					isSettled[progress.ID] = progress.Stage == api.StageUnknown || progress.Stage == api.StageFinal || progress.Stage == api.StageRefused
				}
			}
			handle(update)
		})
		if nodepool.HasCode(err, api.CodeOtherExchange) {
			return fmt.Errorf("%w: %s", ErrOtherGenesis, err.Error())
		}
		if err == nil && !slices.ContainsFunc(transactions, func(transaction *Transaction) bool { return !isSettled[transaction.ID] }) {
			return errDropped // The link follows only those with api.StageUnknown.
		}
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}, requestLimits{
		lengthMax: api.SubmitTransactionsMax, bytesMax: requestBytesMax, openCountMax: OpenRequestsMax, creditCount: RequestCredit,
		linger: blockInterval / lingersPerBlock, hasPriorities: true,
	}, handler)
}

// ReadUpdates sends one request to api.SubmissionsPath, and passes each line to handle.
func ReadUpdates(ctx context.Context, caller nodepool.Caller, node int, request nodepool.Call, handle func(*api.SubmissionUpdate)) error {
	response, err := caller.Open(ctx, node, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nodepool.CheckRouteExists(caller.ReadResponse(response, new(nodepool.RawBody)))
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, nodepool.ResponseBytesMax)
	for lines.Scan() {
		update, err := decodeUpdate(lines.Bytes())
		if err != nil {
			return err
		}
		if caller.ObserveHead != nil {
			caller.ObserveHead(update.Head)
		}
		if update.NextUpdateMs == 0 {
			// handle may cancel the request, which closes the connection unless the body has been read to its end.
			lines.Scan()
		}
		handle(update)
	}
	return lines.Err()
}

// decodeUpdate checks that each transaction has the fields of its stage.
func decodeUpdate(line []byte) (*api.SubmissionUpdate, error) {
	update := new(api.SubmissionUpdate)
	if err := nodepool.DecodeResponse(http.StatusOK, line, update); err != nil {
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
