package evmscenario

import (
	"context"
	"errors"
	"math"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// orderRelayCountMax relays share the orders, so that their mempools hold the first block of the steady load.
	orderRelayCountMax = 4
	// grantBlocks exceeds the length of any trace.
	grantBlocks = 1 << 24
)

// sender implements scenario.Sender as traders act on an EVM chain. A wallet grants a trade key before its first order, and
// that key sends the orders and the cancels through a relay. Everything else is a call of the wallet.
type sender struct {
	*wallets
	relays    []*client.Sender
	tradeKeys map[ledger.Address]*ledger.PrivateKey
}

func (c *chain) NewSender(ctx context.Context, options client.SenderOptions) (scenario.Sender, error) {
	s := &sender{wallets: c.wallets, tradeKeys: map[ledger.Address]*ledger.PrivateKey{}}
	for _, deriver := range c.Derivers[:min(len(c.Derivers), orderRelayCountMax)] {
		relay, err := client.NewSender(ctx, deriver.Client, options)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.relays = append(s.relays, relay)
	}
	return s, nil
}

// SetAccount does nothing, because the EVM counts a wallet's transactions.
func (*sender) SetAccount(ledger.Account) {}

func (s *sender) Send(ctx context.Context, requests ...client.Request) (_ []*client.Submission, err error) {
	orders := make([][]client.Request, len(s.relays))
	for _, request := range requests {
		owner := request.Key.Address()
		if s.accounts[owner] == nil {
			s.failedCount++
			continue
		}
		for _, operation := range request.Operations {
			switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded.(type) {
			case protocol.PlaceOrder, protocol.CancelOrder:
				relayIndex := int(owner[0]) % len(s.relays)
				err = errors.Join(err, s.ensureTradeKey(request.Key, s.relays[relayIndex]))
				delegated := protocol.WrapOperations(protocol.Delegated{Account: owner, Operation: decoded})
				orders[relayIndex] = append(orders[relayIndex], client.Request{Key: s.tradeKeys[owner], Lane: protocol.LaneData, Operations: delegated})
			case protocol.TransferToken, protocol.ListingVote:
				err = errors.Join(err, s.addOperation(request.Key, ledger.Operation{Data: s.EncodeOperation(decoded)}))
			default:
				err = errors.Join(err, s.addOperation(request.Key, operation))
			}
		}
	}
	if err = errors.Join(err, s.sendCalls(ctx)); err != nil {
		return nil, err
	}
	for index, relay := range s.relays {
		if _, err := relay.Send(ctx, orders[index]...); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (s *sender) ensureTradeKey(ownerKey *ledger.PrivateKey, relay *client.Sender) error {
	if s.tradeKeys[ownerKey.Address()] != nil {
		return nil
	}
	tradeKey := ledger.NewPrivateKey(ownerKey.Seed())
	s.tradeKeys[ownerKey.Address()] = tradeKey
	relay.SetAccount(ledger.Account{Address: tradeKey.Address(), Exists: true})
	return s.addOperation(ownerKey, protocol.WrapOperations(protocol.GrantTradeKey{Key: tradeKey.Address(), ExpiryHeight: grantBlocks, FeeAllowance: math.MaxUint32})[0])
}

func (s *sender) GetStats() client.SenderStats {
	sum := client.SenderStats{PendingCount: len(s.unfinalized), FailedCount: s.failedCount}
	for _, relay := range s.relays {
		stats := relay.GetStats()
		sum.PendingCount, sum.FailedCount = sum.PendingCount+stats.PendingCount, sum.FailedCount+stats.FailedCount
		sum.ResubmittedCount += stats.ResubmittedCount
	}
	return sum
}

func (s *sender) Close() {
	for _, relay := range s.relays {
		relay.Close()
	}
}
