package service

import (
	"cmp"
	"math"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const defaultTransferPageLength = 100

func (p *Producer) getInfo(request *http.Request) (ledger.Info, error) {
	details, err := p.getDetails(request)
	return details.Info, err
}

func (p *Producer) getDetails(*http.Request) (ledgerapi.Details, error) {
	details := p.genesis
	head := p.feed.getTip().getHead()
	details.Head = head.Ref()
	details.SignedHead = ledger.CutSignedHeader(head.Encoded)
	details.BlockIntervalMs, details.HasAdmin = uint64(p.config.BlockInterval.Milliseconds()), p.config.EnableAdmin
	return details, nil
}

func parseAddressParameter(request *http.Request) (ledger.Address, error) {
	address, err := ledger.ParseAddress(request.PathValue("address"))
	if err != nil {
		return address, newBadRequest(err)
	}
	return address, nil
}

func (p *Producer) getAccount(request *http.Request) (ledger.Account, error) {
	address, err := parseAddressParameter(request)
	if err != nil {
		return ledger.Account{}, err
	}
	return readLedger(p, func(current *ledgersim.Ledger) ledger.Account { return current.GetAccount(address) })
}

func (p *Producer) getAccountAt(request *http.Request) (ledger.Account, error) {
	address, addressErr := parseAddressParameter(request)
	height, heightErr := parseUintParameter("height", request.PathValue("height"), 0)
	if err := cmp.Or(addressErr, heightErr); err != nil {
		return ledger.Account{}, err
	}
	p.feed.commitMutex.RLock()
	defer p.feed.commitMutex.RUnlock()
	return p.directory.chain.LoadAccountAt(address, height)
}

func (p *Producer) listTransfers(request *http.Request) (page ledgerapi.TransferPage, err error) {
	address, addressErr := parseAddressParameter(request)
	endPosition, cursorErr := parseUintParameter("cursor", request.URL.Query().Get("cursor"), math.MaxUint64)
	limit, limitErr := parseUintParameter("limit", request.URL.Query().Get("limit"), 0)
	if err := cmp.Or(addressErr, cursorErr, limitErr); err != nil {
		return page, err
	}
	if limit > ledgerapi.PageLengthMax {
		return page, newStatusError(http.StatusBadRequest, "limit is %d, the maximum is %d", limit, ledgerapi.PageLengthMax)
	}
	err = p.indexer.readIndex(request.Context(), func(index *store.Index, finalHeight uint64) (err error) {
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
func (p *Producer) getTransactionStatus(request *http.Request) (ledgerapi.TransactionStatus, error) {
	status := ledgerapi.TransactionStatus{State: ledgerapi.StatePending}
	if err := ledger.DecodeHex("transaction id", status.ID[:], []byte(request.PathValue("id"))); err != nil {
		return status, newBadRequest(err)
	}
	isPending, err := readLedger(p, func(current *ledgersim.Ledger) bool { return current.IsPending(status.ID) })
	if isPending || err != nil {
		return status, err
	}
	err = p.indexer.readIndex(request.Context(), func(index *store.Index, finalHeight uint64) error {
		height, found, err := index.FindTransaction(status.ID)
		switch {
		case !found:
			status.State, status.Height = ledgerapi.StateUnknown, 0
		case height <= finalHeight:
			status.State, status.Height = ledgerapi.StateFinal, height
		default:
			status.State, status.Height = ledgerapi.StateIncluded, height
		}
		return err
	})
	return status, err
}

func (p *Producer) listForks(request *http.Request) ([]ledgerapi.Fork, error) {
	fromHeight, err := parseUintParameter("from", request.URL.Query().Get("from"), 0)
	if err != nil {
		return nil, err
	}
	p.feed.commitMutex.RLock()
	defer p.feed.commitMutex.RUnlock()
	return p.directory.chain.LoadForks(fromHeight, ledgerapi.PageLengthMax)
}

func (p *Producer) listHolds(*http.Request) ([]ledgerapi.Hold, error) {
	return readLedger(p, (*ledgersim.Ledger).Holds)
}
