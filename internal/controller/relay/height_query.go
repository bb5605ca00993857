package relay

import "github.com/kaldera-market/kaldera/ledger"

// QueryLedgerHeight asks the next elected routes for the height at which the ledger reads the account at address, and returns
// their number. handleHeight receives each answer.
func (r *Relay) QueryLedgerHeight(address ledger.Address, handleHeight func(uint64)) (routeCount int) {
	routes := r.selectPeers(fallbackPeerCount, func(candidate *peer) bool { return r.host.IsElected(candidate.key) && r.IsRoute(candidate.key) })
	for _, recipient := range routes {
		call := r.addCall(Request{Address: address}, func(reply Reply) {
			if reply.Account != nil && reply.Account.Height > 0 {
				handleHeight(reply.Account.Height)
			}
		})
		r.relayCall(call, 1, recipient)
	}
	return len(routes)
}
