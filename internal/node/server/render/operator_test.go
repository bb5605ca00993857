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
