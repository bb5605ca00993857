package controller

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOnlyALiveNodeRelaysAndOnlyForCustodyAndSigningKeys(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 1)
	node, producer := New(Config{Genesis: genesis}, require.Value(replay.New(genesis))), replaytest.NewProducer(genesis)
	owner, newKey := genesis.Operators[0].Owner, replaytest.SigningKey(1)
	block := producer.Produce(producer.NewDeposit(owner, replaytest.Coin, 1, "unreadable"),
		producer.NewOperations(owner, protocol.NewSetSigningKey(genesis.ChainID, owner, newKey)))
	require.Value(node.ApplyBlock(require.Value(node.Chain().Verifier().VerifyBlock(block))))
	require.Equal(t, false, relayHost{node}.IsServed(genesis.Custody.Address))
	node.TakeOutput()
	for address, expected := range map[ledger.Address]bool{
		genesis.Custody.Address: true, newKey.Address(): true, replaytest.SigningKey(0).Address(): true, owner: false,
	} {
		require.Equal(t, expected, relayHost{node}.IsServed(address))
	}
}

func TestSubmissionInTheTransferLaneHoldsBatches(t *testing.T) {
	signed := &ledger.SignedTransaction{Transaction: ledger.Transaction{Lane: protocol.LaneTransfer}}
	require.Equal(t, true, Submission{Transactions: []*ledger.SignedTransaction{signed}}.HoldsBatches())
}
