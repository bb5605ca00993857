package simulation

import (
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// rotateTraderKey grants a trade-only key, rotates the account's key, and uses the grant in the blocks around that. The audit
// checks that the exchange accepts no such operation after the rotation.
func (s *simulation) rotateTraderKey(*node) {
	account, tradeKey := s.network.TraderKey(traderCount+deadlineAttacker), s.network.TraderKey(0)
	s.traffic.addOperations(account, protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: s.ledger.Head().Height + 100})
	successor := workload.DeriveKey(s.random.Uint64(), workload.RoleTrader, 0).PublicKey()
	s.scheduleAfter(s.random.Uint64N(4)*blockIntervalMs, func() {
		authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: successor, Weight: 1}}}
		s.traffic.addTransaction(account, []ledger.Operation{{Authority: authority}})
	})
	for offset := range uint64(8) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			s.traffic.addOperations(tradeKey, protocol.Delegated{Account: account.Address(), Operation: protocol.ScheduleCancelAll{}})
		})
	}
}
