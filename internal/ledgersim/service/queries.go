package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const defaultTransferPageLength = 100

// queryRoutes answers the requests that change nothing.
type queryRoutes struct {
	*replica
	indexer *indexer
}

func (q queryRoutes) getInfo(request *http.Request) (ledger.Info, error) {
	return q.describeHead(request).Info, nil
}

func (q queryRoutes) getDetails(request *http.Request) (details ledgerapi.Details, err error) {
	details = q.describeHead(request)
	details.Custody, details.Claimants, err = q.loadPriorityAddresses()
	return details, err
}

// describeHead returns the details without Custody, which needs the disk.
func (q queryRoutes) describeHead(request *http.Request) ledgerapi.Details {
	details := q.genesis
	head := q.feed.GetStreamTips()[0].GetHead()
	details.Head = head.Ref()
	details.SignedHead = ledger.CutSignedHeader(head.Encoded)
	details.BlockIntervalMs, details.HasAdmin = uint64(q.config.BlockInterval.Milliseconds()), q.config.EnableAdmin
	leadership, _ := q.group.GetLeadership()
	details.IsLeader = leadership != nil && leadership.IsLocal && request.Header.Get("Via") == "" // A mirror sets that header.
	return details
}

func parseAddressParameter(request *http.Request) (ledger.Address, error) {
	address, err := ledger.ParseAddress(request.PathValue("address"))
	if err != nil {
		return address, httpapi.NewBadRequest(err)
	}
	return address, nil
}

// isStored reports whether update is nil, or a block that the store has already although its commit has not returned.
func (q queryRoutes) isStored(update *uncommittedUpdate) bool {
	return update == nil || slices.Contains(update.Branch, q.feed.GetTip().GetHead())
}

func (q queryRoutes) getAccount(request *http.Request) (ledger.Account, error) {
	address, err := parseAddressParameter(request)
	if err != nil {
		return ledger.Account{}, err
	}
	accounts, err := q.readAccounts(request.Context(), []ledger.Address{address})
	if err != nil {
		return ledger.Account{}, err
	}
	return accounts[0], nil
}

// getCommittedAccount ignores the mempool, so that every replica gives the same answer at one height.
func (q queryRoutes) getCommittedAccount(request *http.Request) (ledger.Account, error) {
	account, err := q.getAccount(request)
	account.PendingSequences = account.Sequences
	return account, err
}

func (q queryRoutes) listSequences(request *http.Request) ([]ledgerapi.AccountSequences, error) {
	texts := request.URL.Query()["address"]
	if len(texts) == 0 || len(texts) > ledgerapi.SequenceAddressesMax {
		return nil, httpapi.NewStatusError(http.StatusBadRequest, "address occurs %d times, expected 1 to %d", len(texts), ledgerapi.SequenceAddressesMax)
	}
	addresses := make([]ledger.Address, len(texts))
	for index, text := range texts {
		var err error
		if addresses[index], err = ledger.ParseAddress(text); err != nil {
			return nil, httpapi.NewBadRequest(err)
		}
	}
	accounts, err := q.readAccounts(request.Context(), addresses)
	sequences := make([]ledgerapi.AccountSequences, len(accounts))
	for index, account := range accounts {
		sequences[index] = ledgerapi.AccountSequences{PendingSequences: account.PendingSequences, AuthorityVersion: account.AuthorityVersion}
	}
	return sequences, err
}

// readAccounts returns the committed account of each of addresses.
func (q queryRoutes) readAccounts(ctx context.Context, addresses []ledger.Address) ([]ledger.Account, error) {
	accounts, uncommitted, err := readLedger(&q.state, func(current *ledgersim.Ledger) (accounts []ledger.Account) {
		for _, address := range addresses {
			accounts = append(accounts, current.GetAccount(address))
		}
		return accounts
	})
	mayChange := func(address ledger.Address) bool { return uncommitted.mayChangeAccount(q.genesis.ChainID, address) }
	switch {
	case q.isStored(uncommitted):
	case slices.ContainsFunc(addresses, mayChange):
		err = uncommitted.waitForCommit(ctx)
	default:
		for index := range accounts {
			accounts[index].Height = uncommitted.committedHeight
		}
	}
	return accounts, err
}

func (q queryRoutes) getAccountAt(request *http.Request) (ledger.Account, error) {
	address, addressErr := parseAddressParameter(request)
	height, heightErr := httpapi.ParseUintParameter("height", request.PathValue("height"), 0)
	if err := cmp.Or(addressErr, heightErr); err != nil {
		return ledger.Account{}, err
	}
	q.feed.CommitMutex.RLock()
	defer q.feed.CommitMutex.RUnlock()
	account, err := q.directory.Chain.LoadAccountAt(address, height)
	if err != nil {
		return account, err
	}
	header, err := q.directory.Chain.LoadHeader(height)
	account.BlockHash = header.ComputeHash(q.genesis.ChainID)
	return account, err
}

func (q queryRoutes) listTransfers(request *http.Request) (page ledgerapi.TransferPage, err error) {
	address, addressErr := parseAddressParameter(request)
	endPosition, cursorErr := httpapi.ParseUintParameter("cursor", request.URL.Query().Get("cursor"), math.MaxUint64)
	limit, limitErr := httpapi.ParseUintParameter("limit", request.URL.Query().Get("limit"), 0)
	if err := cmp.Or(addressErr, cursorErr, limitErr); err != nil {
		return page, err
	}
	if limit > ledgerapi.PageLengthMax {
		return page, httpapi.NewStatusError(http.StatusBadRequest, "limit is %d, the maximum is %d", limit, ledgerapi.PageLengthMax)
	}
	err = q.indexer.readIndex(request.Context(), func(index *store.Index, finalHeight uint64) (err error) {
		page, err = index.LoadTransfers(address, endPosition, int(cmp.Or(limit, defaultTransferPageLength)))
		for transferIndex, transfer := range page.Transfers {
			page.Transfers[transferIndex].IsFinal = transfer.Height <= finalHeight
		}
		return err
	})
	return page, err
}

// getTransactionStatus looks in the mempool first, so it cannot miss a transaction that a block
// takes from the mempool meanwhile.
func (q queryRoutes) getTransactionStatus(request *http.Request) (ledgerapi.TransactionStatus, error) {
	status := ledgerapi.TransactionStatus{State: ledgerapi.StatePending}
	if err := ledger.DecodeHex("transaction id", status.ID[:], []byte(request.PathValue("id"))); err != nil {
		return status, httpapi.NewBadRequest(err)
	}
	used, err := parseSequenceRef(request.URL.Query())
	if err != nil {
		return status, err
	}
	isSequenceUnused := false
	isPending, uncommitted, err := readLedger(&q.state, func(current *ledgersim.Ledger) bool {
		isSequenceUnused = used != nil && current.GetAccount(used.Sender).Sequences[used.Lane] <= used.Sequence
		return current.IsPending(status.ID)
	})
	if isPending || err != nil || (!q.isStored(uncommitted) && uncommitted.includesTransaction(q.genesis.ChainID, status.ID)) {
		return status, err
	}
	err = q.indexer.readIndex(request.Context(), func(index *store.Index, finalHeight uint64) error {
		location, err := index.FindTransaction(status.ID, used)
		switch {
		case !location.IsFound && isSequenceUnused:
			status.State = ledgerapi.StateUnknown
		case !location.IsFound:
			status.State, status.SearchedFrom = ledgerapi.StateUnknown, location.SearchedFrom
		case location.Height <= finalHeight:
			status.State, status.Height = ledgerapi.StateFinal, location.Height
		default:
			status.State, status.Height = ledgerapi.StateIncluded, location.Height
		}
		return err
	})
	return status, err
}

// parseSequenceRef returns nil if query names no sender.
func parseSequenceRef(query url.Values) (*ledgerapi.SequenceRef, error) {
	if !query.Has("sender") {
		return nil, nil
	}
	sender, senderErr := ledger.ParseAddress(query.Get("sender"))
	lane, laneErr := strconv.ParseUint(query.Get("lane"), 10, 8)
	sequence, sequenceErr := strconv.ParseUint(query.Get("sequence"), 10, 64)
	if cmp.Or(senderErr, laneErr, sequenceErr) != nil || lane >= ledger.LaneCount {
		return nil, httpapi.NewStatusError(http.StatusBadRequest, "expected sender as an address, with a lane below %d and a sequence number", ledger.LaneCount)
	}
	return &ledgerapi.SequenceRef{Sender: sender, Lane: uint8(lane), Sequence: sequence}, nil
}

func (q queryRoutes) listForks(request *http.Request) ([]ledgerapi.Fork, error) {
	fromHeight, err := httpapi.ParseUintParameter("from", request.URL.Query().Get("from"), 0)
	if err != nil {
		return nil, err
	}
	q.feed.CommitMutex.RLock()
	defer q.feed.CommitMutex.RUnlock()
	return q.directory.Chain.LoadForks(fromHeight, ledgerapi.PageLengthMax)
}

func (q queryRoutes) listHolds(request *http.Request) ([]ledgerapi.Hold, error) {
	holds, uncommitted, err := readLedger(&q.state, (*ledgersim.Ledger).Holds)
	if uncommitted != nil && len(uncommitted.Holds) > 0 {
		err = uncommitted.waitForCommit(request.Context())
	}
	return holds, err
}

func (q queryRoutes) getReplicaStatus(*http.Request) (ledgerapi.ReplicaStatus, error) {
	status := ledgerapi.ReplicaStatus{
		Index: q.peers.Index, ReplicaCount: len(q.peers.GetMembers().List), Height: q.feed.GetTip().GetHead().Height,
		StartTimeMs: q.startTime.UnixMilli(),
	}
	if leadership, _ := q.group.GetLeadership(); leadership != nil {
		status.IsServing = true
		status.IsLeader = leadership.IsLocal
		status.Term = leadership.Term
	} else if err := q.group.GetJoinError(); err != nil {
		status.Waiting, status.IsRemoved = err.Error(), errors.Is(err, consensus.ErrNotMember)
	}
	if _, isMember := q.peers.GetMembers().FindIndex(q.peers.Index); !isMember {
		status.IsRemoved = true
	}
	return status, nil
}

func (q queryRoutes) getStats(*http.Request) (ledgerapi.Stats, error) {
	stats := q.stats.computeStats()
	stats.Height = q.feed.GetTip().GetHead().Height
	err := q.state.useLedger(func() error {
		stats.PendingCount, stats.PendingBytes = q.state.ledger.CountPending(), q.state.ledger.CountPendingBytes()
		return nil
	})
	return stats, err
}

func (q queryRoutes) serveAttachment(writer http.ResponseWriter, _ *http.Request) {
	if !q.genesis.HasAttachment {
		httpserve.WriteError(writer, http.StatusNotFound, "this ledger has no attachment")
		return
	}
	attachment, err := q.directory.LoadAttachment()
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	httpapi.SetBinaryContentType(writer)
	_, _ = writer.Write(attachment) // It fails only if the client is gone.
}
