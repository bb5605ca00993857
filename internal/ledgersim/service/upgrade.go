package service

import (
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// postUpgrade switches the chain to header version 2 with one extra block. That block is the only record of the switch, so
// replication, restarts, copies and forks keep it like any other. If its commit fails, nothing has changed.
func (b *blockProducer) postUpgrade(request *http.Request) (ledger.BlockRef, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.UpgradeRequest](request)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if producer := b.replica.getProducerPublicKey(); !body.IsSignedBy(b.replica.genesis.ChainID, producer) {
		return ledger.BlockRef{}, httpapi.NewStatusError(http.StatusForbidden, "the request is not signed by producer %s", producer)
	}
	if head := b.replica.feed.GetTip().GetHead(); head.Version() == ledger.Version2 {
		return head.Ref(), nil
	}
	extension, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		current.UpgradeHeaders()
		return current.ExtendChain(timestampMs), nil
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	head := extension.Branch[len(extension.Branch)-1]
	b.replica.config.Logger.Info("switched to header version 2", "height", head.Height, "is_forced", body.IsForced)
	return head.Ref(), nil
}
