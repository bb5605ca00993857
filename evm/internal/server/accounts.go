package server

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const balanceTimeout = 5 * time.Second

// getAccountTable returns an empty table that is marked as incomplete, so that a gateway asks for each account. The
// derived blocks do not show the transfers between wallets, from which it would update the balances.
func (s *server) getAccountTable(*http.Request) ([]byte, error) {
	head, _ := s.store.GetHead()
	return (&ledgerapi.AccountTable{Block: head.BlockRef}).Encode(), nil
}

func (s *server) isCustody(address ledger.Address) bool {
	return common.Address(address) == s.store.Deployment.Custody
}

func (s *server) describeCustody(tip derive.Tip) ledger.Account {
	account := ledger.Account{
		Address: ledger.Address(s.store.Deployment.Custody), Height: tip.Height, BlockHash: tip.Hash, Exists: true, Balances: map[string]uint64{},
		AuthorityVersion: tip.AuthorityVersion, Authority: tip.Keys.Authority, Substitutes: tip.Keys.Substitutes,
	}
	account.Sequences[protocol.LaneTransfer] = tip.Sequence
	account.PendingSequences = account.Sequences
	for coinIndex, coin := range s.store.Deployment.Coins {
		account.Balances[coin.Symbol] = tip.Balances[coinIndex]
	}
	return account
}

// describeAccount leaves out a wallet's balances. Every address exists, because none needs a transfer before it can send.
func (s *server) describeAccount(view *store.View, address ledger.Address) ledger.Account {
	account := ledger.Account{Address: address, Height: view.Head.Height, BlockHash: view.Head.Hash, Exists: true, Balances: map[string]uint64{}}
	for index := range uint8(ledger.LaneCount) {
		account.Sequences[index] = view.GetSequence(derive.Lane{Address: address, Index: index})
	}
	if s.isCustody(address) {
		account = s.describeCustody(view.Head)
		account.AcceptedSequence = s.mempool.GetAcceptedSequence()
	}
	for index := range uint8(ledger.LaneCount) {
		account.PendingSequences[index] = s.mempool.FindPendingSequence(view, derive.Lane{Address: address, Index: index})
	}
	return account
}

func (s *server) getAccount(request *http.Request) (account ledger.Account, err error) {
	address, err := ledger.ParseAddress(request.PathValue("address"))
	if err != nil {
		return account, newBadRequest(err)
	}
	if err := s.store.Read(func(view *store.View) { account = s.describeAccount(view, address) }); err != nil || s.isCustody(address) {
		return account, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), balanceTimeout)
	defer cancel()
	// Nothing checks these answers of the endpoint, and no decision of a node depends on them.
	for _, coin := range s.store.Deployment.Coins {
		token := contracts.View{Caller: s.caller, Artifact: contracts.PlainToken, Address: coin.Token, BlockHash: common.Hash(account.BlockHash)}
		balance, err := contracts.ReadValue[*big.Int](ctx, token, "balanceOf", common.Address(address))
		if err != nil {
			return account, statusError{err, http.StatusServiceUnavailable}
		}
		account.Balances[coin.Symbol] = coin.ConvertAmount(balance)
	}
	return account, nil
}

func (s *server) getCommittedAccount(request *http.Request) (ledger.Account, error) {
	account, err := s.getAccount(request)
	account.PendingSequences = account.Sequences
	return account, err
}

func (s *server) getAccountAt(request *http.Request) (account ledger.Account, err error) {
	address, err := ledger.ParseAddress(request.PathValue("address"))
	if err != nil {
		return account, newBadRequest(err)
	}
	height, err := parseHeight("height", request.PathValue("height"))
	if err != nil {
		return account, err
	}
	err = s.store.Read(func(view *store.View) {
		if tip, found := view.GetTip(height); found && s.isCustody(address) {
			account = s.describeCustody(tip)
		}
	})
	if err == nil && !account.Exists {
		return account, newNotFound("%s has no authority at height %d", address, height)
	}
	return account, err
}

func (s *server) listSequences(request *http.Request) (sequences []ledgerapi.AccountSequences, err error) {
	texts := request.URL.Query()["address"]
	if len(texts) == 0 || len(texts) > ledgerapi.SequenceAddressesMax {
		return nil, newBadRequest(fmt.Errorf("found %d addresses, expected 1 to %d", len(texts), ledgerapi.SequenceAddressesMax))
	}
	addresses := make([]ledger.Address, len(texts))
	for index, text := range texts {
		if addresses[index], err = ledger.ParseAddress(text); err != nil {
			return nil, newBadRequest(err)
		}
	}
	err = s.store.Read(func(view *store.View) {
		for _, address := range addresses {
			account := s.describeAccount(view, address)
			sequences = append(sequences, ledgerapi.AccountSequences{PendingSequences: account.PendingSequences, AuthorityVersion: account.AuthorityVersion})
		}
	})
	return sequences, err
}
