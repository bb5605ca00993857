package replay_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// custodyChain is a chain whose ledger executes only the batches that a test includes.
type custodyChain struct {
	*replay.Chain
	producer *replaytest.Producer
	genesis  *protocol.Genesis
}

func newCustodyChain(operatorCount int, rulesVersion uint64) *custodyChain {
	genesis := replaytest.NewGenesis(operatorCount, 1)
	genesis.Parameters[protocol.RulesVersion] = rulesVersion
	genesis.Parameters[protocol.FreezeBlocks] = 15
	return &custodyChain{require.Value(replay.New(genesis)), replaytest.NewProducer(genesis), genesis}
}

func (c *custodyChain) applyBlock(transactions ...ledger.IncludedTransaction) *event.Block {
	return require.Value(c.Apply(c.producer.Produce(transactions...)))
}

// sealRotation lets the first leaverCount operators leave, and returns the batches of the sealing block.
func (c *custodyChain) sealRotation(leaverCount int) []*payout.Batch {
	var requests []ledger.IncludedTransaction
	for index := range leaverCount {
		requests = append(requests, c.producer.NewOperations(replaytest.OwnerKey(index).Address(), protocol.Unbond{}))
	}
	c.applyBlock(requests...)
	return c.applyBlock(c.producer.NewHeartbeats(c.Final())...).Sealed
}

func TestOldSetPaysEveryRefundThatARotationCauses(t *testing.T) {
	c := newCustodyChain(8, protocol.SupportedRulesVersion)
	// 1,000 bids of 80 COIN fill the limit of 20,000 KAL.
	var bids []ledger.IncludedTransaction
	for index := range 1_000 {
		trader := ledger.Address{7, byte(index >> 8), byte(index)}
		bids = append(bids, c.producer.NewDeposit(trader, replaytest.Coin, 80_000, ""), c.producer.NewOperations(trader,
			protocol.PlaceOrder{ID: 1, Market: replaytest.KALCoin, Side: protocol.Buy, Price: 4_000, Quantity: 20_000}))
	}
	c.applyBlock(bids...)
	var payoutCounts []int
	for _, batch := range c.sealRotation(6) {
		require.Equal(t, 8, len(batch.Authority.Keys))
		payoutCounts = append(payoutCounts, len(batch.Payouts))
	}
	require.Equal(t, []int{500, 250, 0}, payoutCounts)
}

func TestTheftNamesTheSetThatWasInForce(t *testing.T) {
	for _, rulesVersion := range []uint64{1, protocol.SupportedRulesVersion} {
		for _, isRotationExecuted := range []bool{false, true} {
			c := newCustodyChain(4, rulesVersion)
			rotation := c.sealRotation(1)[0]
			set := c.State().Signers().Active()
			var transactions []ledger.IncludedTransaction
			if isRotationExecuted {
				set = c.State().Signers().Pending()
				transactions = append(transactions, replaytest.IncludeBatch(rotation))
			}
			theft := c.producer.NewOperations(c.genesis.Custody.Address, protocol.NoOp{})
			theft.AuthorityVersion = set.Version
			var expected []ledger.Address
			for index, member := range set.Members {
				theft.Signers.Add(index)
				expected = append(expected, member.Owner)
			}
			require.Equal(t, expected, c.applyBlock(append(transactions, theft)...).Theft.Signers)
		}
	}
}

func TestCustodyIsFrozenWhileTheOldestBatchIsOverdue(t *testing.T) {
	for rulesVersion, canFreeze := range map[uint64]bool{1: false, protocol.SupportedRulesVersion: true} {
		c, trader := newCustodyChain(4, rulesVersion), replaytest.TraderAddress(0)
		batch := c.applyBlock(c.producer.NewDeposit(trader, replaytest.Coin, 5, ""),
			c.producer.NewOperations(trader, protocol.Withdraw{Asset: replaytest.Coin, Amount: 5, To: trader})).Sealed[0]
		for range c.genesis.Parameters[protocol.FreezeBlocks] {
			require.Equal(t, false, c.State().IsCustodyFrozen())
			c.applyBlock()
		}
		require.Equal(t, canFreeze, c.State().IsCustodyFrozen())
		c.applyBlock(replaytest.IncludeBatch(batch))
		require.Equal(t, false, c.State().IsCustodyFrozen())
	}
}

func TestTheftDuringASuspensionNamesTheOwnersOfItsKeys(t *testing.T) {
	c := newCustodyChain(11, protocol.SupportedRulesVersion)
	for len(c.State().Signers().Active().Suspended) == 0 && c.Head().Height < 100 {
		transactions := c.producer.NewHeartbeats(c.Final())[3:]
		for _, batch := range c.State().Payouts().Outstanding() {
			transactions = append(transactions, replaytest.IncludeBatch(batch))
		}
		c.applyBlock(transactions...)
	}
	set := c.State().Signers().Active()
	require.Equal(t, 1, len(set.Suspended))
	theft := c.producer.NewOperations(c.genesis.Custody.Address, protocol.NoOp{})
	theft.AuthorityVersion = set.Version
	expected, actual := map[ledger.Address]bool{}, map[ledger.Address]bool{}
	for _, operator := range c.genesis.Operators[:8] {
		index, _ := set.Authority.FindKey(operator.SigningKey)
		theft.Signers.Add(index)
		expected[operator.Owner] = true
	}
	for _, owner := range c.applyBlock(theft).Theft.Signers {
		actual[owner] = true
	}
	require.Equal(t, expected, actual)
	require.Equal(t, true, actual[set.Suspended[0]])
}
