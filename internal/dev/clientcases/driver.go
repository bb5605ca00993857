package clientcases

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
)

// driver makes calls with one client, which it connects at the first. It names each ending as that client's manual does.
type driver interface {
	Call(ctx context.Context, sent request) ending
	Close()
}

// request is a call in the market KAL/USD, or with the coin USD.
type request struct {
	Kind         string `json:"kind"`
	ID           uint64 `json:"id,omitempty,string"`
	Side         string `json:"side,omitempty"`
	Amount       string `json:"amount,omitempty"`
	Price        string `json:"price,omitempty"`
	ExpiryHeight uint64 `json:"expiryHeight,omitempty"`
	Memo         string `json:"memo,omitempty"`
	Recipient    string `json:"recipient,omitempty"`
	DurationMs   int64  `json:"durationMs"`
	File         string `json:"file,omitempty"`
}

type ending struct {
	Name   string `json:"name"`
	Detail string `json:"detail"`
}

type clientOptions struct {
	NodeURL            string      `json:"nodeUrl"`
	EVMURL             string      `json:"evmUrl,omitempty"`
	NetworkID          ledger.Hash `json:"networkId"`
	ReturnsAtInclusion bool        `json:"returnsAtInclusion"`
	// TimeoutMs, unless 0, ends a call that long after it is signed.
	TimeoutMs int64 `json:"timeoutMs,omitempty"`
	// TradeKey, unless nil, signs instead of ownerKey. With IsDelegated it does so for the account of ownerKey.
	TradeKey    *ledger.Seed `json:"-"`
	IsDelegated bool         `json:"isDelegated"`
	ownerKey    *ledger.PrivateKey
}

func (o *clientOptions) getSigner() *ledger.PrivateKey {
	if o.TradeKey != nil {
		return ledger.NewPrivateKey(*o.TradeKey)
	}
	return o.ownerKey
}
