package render

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSeatedKeyDiffersFromTheSigningKeyDuringAReplacement(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 0)
	chain, producer := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
	seated, newKey := genesis.Operators[0], replaytest.SigningKey(9)
	require.Value(chain.Apply(producer.Produce(producer.NewOperations(seated.Owner, protocol.NewSetSigningKey(genesis.ChainID, seated.Owner, newKey)))))
	operator, _ := chain.State().Signers().FindOperator(seated.Owner)
	rendered := Renderer{Catalog: &genesis.Catalog}.RenderOperator(chain.State().Signers(), operator)
	require.Equal(t, []ledger.PublicKey{newKey.PublicKey(), seated.SigningKey}, []ledger.PublicKey{rendered.SigningKey, rendered.SeatedKey})
}

func TestSeatedKeyIsThatOfASealedRotationAfterAReturnToTheActiveKey(t *testing.T) {
	for _, rulesVersion := range []uint64{3, 4} {
		genesis := replaytest.NewGenesis(4, 0)
		genesis.Parameters[protocol.RulesVersion] = rulesVersion
		chain, producer := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
		owner, activeKey, sealedKey := genesis.Operators[0].Owner, replaytest.SigningKey(0), replaytest.SigningKey(9)
		replaceKey := func(key *ledger.PrivateKey) {
			require.Value(chain.Apply(producer.Produce(producer.NewOperations(owner, protocol.NewSetSigningKey(genesis.ChainID, owner, key)))))
		}
		replaceKey(sealedKey)
		for blockCount := 0; blockCount < 20 && chain.State().Signers().Pending() == nil; blockCount++ {
			final := chain.Final()
			heartbeat := producer.NewOperations(sealedKey.Address(), protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash})
			require.Value(chain.Apply(producer.Produce(append(producer.NewHeartbeats(final), heartbeat)...)))
		}
		replaceKey(activeKey)
		operator, _ := chain.State().Signers().FindOperator(owner)
		rendered := Renderer{Catalog: &genesis.Catalog}.RenderOperator(chain.State().Signers(), operator)
		require.Equal(t, []ledger.PublicKey{activeKey.PublicKey(), sealedKey.PublicKey()}, []ledger.PublicKey{rendered.SigningKey, rendered.SeatedKey})
	}
}
