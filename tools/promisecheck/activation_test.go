package main

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestRulesVoteWithoutAnnouncedSupportLapses(t *testing.T) {
	const activationHeight, operatorCount = 30, 10
	for _, test := range []struct {
		initialVersion uint64
		// withholdingCount operators announce 0 in block withholdingHeight.
		withholdingCount                   int
		withholdingHeight, expectedVersion uint64
	}{
		{3, 2, activationHeight - 1, 4},
		{3, 3, activationHeight - 1, 3},
		{2, 3, activationHeight - 1, 2},
		{3, 3, activationHeight, 4},
		{1, 3, activationHeight - 1, 4},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			genesis := replaytest.NewGenesis(operatorCount, 0)
			genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks] = test.initialVersion, 20
			chain, producer := require.Value(replay.New(genesis)), replaytest.NewProducer(genesis)
			source := &record{blocks: []*ledger.Block{{}}}
			source.Genesis, source.Authority = genesis, &registry.NewGenesisSet(genesis).Authority
			for height := uint64(1); height <= activationHeight; height++ {
				var transactions []ledger.IncludedTransaction
				for index, operator := range genesis.Operators {
					if height == 1 {
						vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: activationHeight}
						transactions = append(transactions, producer.NewOperations(operator.Owner, vote),
							producer.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: 4}))
					} else if height == test.withholdingHeight && index < test.withholdingCount {
						transactions = append(transactions, producer.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{}))
					}
				}
				source.blocks = append(source.blocks, require.Value(chain.Apply(producer.Produce(transactions...))).Source)
			}
			c := &checker{record: source, finalChain: indexChain(source)}
			c.activationHeights = c.findActivationHeights()
			require.Equal(t, test.expectedVersion, chain.State().Signers().Parameters()[protocol.RulesVersion])
			require.Equal(t, test.expectedVersion, c.getRulesVersion(activationHeight))
			require.Equal(t, test.initialVersion, c.getRulesVersion(activationHeight-1))
		})
	}
}
