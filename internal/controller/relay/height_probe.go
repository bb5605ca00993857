package relay

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// probeCount transactions tell probeCount-1 heights apart.
const probeCount = 8

// HeightQuery is the input of QueryLedgerHeight.
type HeightQuery struct {
	ChainID ledger.ChainID
	Custody ledger.Address
	// SignedHeight is a height above 0 that the ledger has reached.
	SignedHeight uint64
}

// QueryLedgerHeight asks the next elected routes for the ledger's height, and returns their number. handleHeight
// receives each answer.
func (r *Relay) QueryLedgerHeight(query HeightQuery, handleHeight func(uint64)) (routeCount int) {
	routes := r.selectPeers(fallbackPeerCount, func(candidate *peer) bool { return r.host.IsElected(candidate.key) && r.IsRoute(candidate.key) })
	for _, recipient := range routes {
		call := r.addCall(Request{Address: query.Custody}, func(reply Reply) {
			switch {
			case reply.Account == nil:
			case reply.Account.Height > 0:
				handleHeight(reply.Account.Height)
			default:
				r.probeHeight(recipient, query, reply.Account, handleHeight)
			}
		})
		r.relayCall(call, 1, recipient)
	}
	return len(routes)
}

// probeHeight serves a route of c6e7c95 or earlier, which relays no height but does relay the ledger's refusal codes. It
// submits transactions with consecutive expiry heights. None can be admitted: each has a false anchor and no valid signature.
// There is no answer if all have expired.
func (r *Relay) probeHeight(recipient *peer, query HeightQuery, custody *ledger.Account, handleHeight func(uint64)) {
	var probes []*ledger.SignedTransaction
	for offset := range uint64(probeCount) {
		probes = append(probes, &ledger.SignedTransaction{ChainID: query.ChainID, Signatures: []ledger.KeySignature{{}}, Transaction: ledger.Transaction{
			Sender: query.Custody, Lane: protocol.LaneSignatures, Sequence: custody.Sequences[protocol.LaneSignatures],
			ExpiryHeight: query.SignedHeight + offset, Anchor: ledger.BlockRef{Height: math.MaxInt64, Hash: ledger.Hash{1}},
			Operations: []ledger.Operation{{Data: []byte{0}}},
		}})
	}
	call := r.addCall(Request{Transactions: probes}, func(reply Reply) {
		index := slices.IndexFunc(reply.Results, func(result ledger.SubmitResult) bool { return result.Code != ledger.SubmitExpired })
		if index > 0 && reply.Results[index].Code == ledger.SubmitUnknownAnchor {
			handleHeight(probes[index-1].Transaction.ExpiryHeight)
		}
	})
	r.relayCall(call, 1, recipient)
}
