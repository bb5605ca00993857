package replay_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	generatedChainCountV4 = 36
	generatedBlockCountV4 = 200
	// storedSnapshotHeightV4 is the height of the snapshots in testdata/v4/generated.
	storedSnapshotHeightV4 = 150
)

// chainGeneratorV4 adds the operations of rules versions 2 to 4 to a chainGenerator. A third of its chains start under
// an earlier version and vote for version 4. Any change to its output invalidates the recorded digests.
type chainGeneratorV4 struct {
	*chainGenerator
	// keys holds every signing key that a node has had.
	keys map[ledger.PublicKey]*ledger.PrivateKey
	// addExtraActions, if set, ends each block.
	addExtraActions func()
}

func newChainGeneratorV4(seed int) *chainGeneratorV4 {
	g := &chainGeneratorV4{chainGenerator: newChainGenerator(1 + seed), keys: map[ledger.PublicKey]*ledger.PrivateKey{}}
	parameters := &g.genesis.Parameters
	parameters[protocol.RulesVersion] = []uint64{4, 4, 1, 4, 4, 2, 4, 4, 3}[seed%9]
	if parameters[protocol.RulesVersion] > 1 {
		parameters[protocol.SuspensionBasisPoints] = g.drawValue(1_000, 2_500, 2_500)
		parameters[protocol.NoticeBlocks] = g.drawValue(1, 3, 10)
		parameters[protocol.AdmissionBasisPoints] = g.drawValue(1_000, 10_000)
		parameters[protocol.FreezeBlocks] = g.drawValue(10, 1_200)
		parameters[protocol.CheckpointIntervalBlocks] = g.drawValue(3, 10)
	}
	g.chain = require.Value(replay.New(g.genesis))
	return g
}

func (g *chainGeneratorV4) produceBlock() []byte {
	g.transactions = nil
	g.checkpoints = append(g.checkpoints, g.chain.Head())
	for _, node := range g.nodes {
		g.keys[node.key.PublicKey()] = node.key
	}
	if isOutage := g.producer.Height()%70 >= 55; isOutage {
		g.addPosts()
	} else if g.drawBelow(4) > 0 {
		for _, batch := range g.chain.State().Payouts().Outstanding() {
			g.transactions = append(g.transactions, replaytest.IncludeBatch(batch))
		}
	}
	node := &g.nodes[g.drawBelow(len(g.nodes))]
	if g.drawBelow(5) == 0 {
		g.addOperatorAction(node)
	}
	g.addLaterAction(node)
	for index := range g.nodes {
		g.addHeartbeat(&g.nodes[index])
	}
	for range min(g.bondUnit-1, 8) {
		g.addTraderAction(replaytest.TraderAddress(g.drawBelow(generatedTraderCount + 1)))
	}
	if g.addExtraActions != nil {
		g.addExtraActions()
	}
	return g.producer.Produce(g.transactions...)
}

// addPosts posts the signatures of some keys for the oldest batch.
func (g *chainGeneratorV4) addPosts() {
	outstanding := g.chain.State().Payouts().Outstanding()
	if len(outstanding) == 0 || g.producer.Height()%7 != 0 {
		return
	}
	batch := outstanding[0]
	for _, member := range batch.Authority.Keys {
		if key := g.keys[member.Key]; key != nil && g.drawBelow(3) > 0 {
			g.addOperations(key.Address(), protocol.PostSignatures{Signatures: []protocol.PostedSignature{
				{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: key.Sign(batch.ID)},
			}})
		}
	}
}

// addLaterAction adds operations that rules version 1 lacks.
func (g *chainGeneratorV4) addLaterAction(node *generatedNode) {
	height := g.producer.Height()
	trader, tradeKey := replaytest.TraderAddress(g.drawBelow(generatedTraderCount)), replaytest.TraderAddress(50)
	switch g.drawBelow(24) {
	case 0, 1, 2:
		g.addOperations(node.owner, protocol.Bond{Amount: g.bondUnit}, protocol.NewSetSigningKey(g.genesis.ChainID, node.owner, node.key))
		g.addBallots(protocol.ApproveBond{Owner: node.owner, Bond: g.drawValue(0, 2, 9) * g.bondUnit})
	case 3:
		g.addBallots(protocol.Expel{Owner: node.owner, Revoke: g.drawBelow(4) == 0})
	case 4:
		g.addBallots(protocol.NewHaltVote(protocol.MarketID(g.drawBelow(2)), g.drawBelow(3) == 0, height+3))
	case 5:
		g.addBallots(protocol.MarketVote{Rules: protocol.MarketRules{TickSize: 1, LotSize: 1, OrderValueMin: g.drawValue(1, 1_000)}, ActivationHeight: height + 3})
	case 6, 7:
		for _, voter := range g.nodes {
			g.addOperations(voter.key.Address(), protocol.AnnounceSupport{RulesVersion: g.drawValue(3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4)})
		}
		g.addBallots(protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: height + 12})
	case 8, 9:
		rates := make([]protocol.CrossRate, len(g.genesis.Markets))
		rates[g.drawBelow(len(rates))] = protocol.CrossRate{PricePair: protocol.PricePair{Price: 1 + height, SourcePrice: 1_000}, BidPrice: 5}
		g.addOperations(node.key.Address(), protocol.SetCrossRates{Rates: rates})
	case 10, 11, 12:
		// The replaced keys that still have seats.
		members := g.chain.State().Signers().Active().Authority.Keys
		for _, member := range members {
			if !slices.ContainsFunc(g.nodes, func(node generatedNode) bool { return node.key.PublicKey() == member.Key }) {
				g.addOperations(member.Key.Address(), protocol.AnnounceSupport{RulesVersion: 4},
					protocol.Heartbeat{FinalHeight: g.chain.Final().Height, StateHash: g.chain.Final().StateHash})
			}
		}
	case 22:
		node.key = replaytest.SigningKey(100 + int(height))
		g.addOperations(node.owner, protocol.NewSetSigningKey(g.genesis.ChainID, node.owner, node.key))
	case 13, 14:
		g.addOperations(trader, protocol.GrantTradeKey{Key: tradeKey, ExpiryHeight: height + g.drawValue(0, 1, 30)})
	case 15:
		g.addOperations(trader, protocol.RevokeTradeKey{Key: tradeKey})
	case 16, 17, 18:
		g.addOperations(tradeKey, protocol.Delegated{Account: trader, Operation: g.drawOrder()})
	case 19:
		g.addOperations(trader, protocol.ScheduleCancelAll{Height: height + g.drawValue(1, 2, 9)})
	case 20, 21:
		// Later versions define some of these kinds, with the fields of a deadline or of an edit.
		kind := byte(g.drawValue(13, 14, 15, 25, 26, 38, 39))
		for _, payload := range [][]byte{{kind, 1, 1, 10, 0}, {kind, 1, 1, 1}, append(append([]byte{11}, trader[:]...), kind, 1, 1, 10, 0)} {
			g.transactions = append(g.transactions,
				g.producer.NewTransaction(node.owner, ledger.Operation{Data: append([]byte{protocol.OperationFormatVersion}, payload...)}))
		}
	}
}

// computeChainDigest hashes the checkpoints, rejections, order states and snapshots of the chain of seed. It continues
// from a snapshot of f where there is one.
func (f fixture) computeChainDigest(generator *chainGeneratorV4, seed int) string {
	digest := sha256.New()
	for height := 1; height <= generatedBlockCountV4; height++ {
		block := require.Value(generator.chain.Apply(generator.produceBlock()))
		record := block.StateHash[:]
		for _, rejection := range block.Rejections {
			record = fmt.Append(record, rejection.Cause, rejection.Account, rejection.Reason)
		}
		for _, order := range block.Orders {
			record = fmt.Append(record, order.Sequence, order.IsNew, order.Price, order.Status, order.Reason)
		}
		if height%25 == 0 {
			snapshot := generator.chain.State().EncodeSnapshot()
			record = append(record, snapshot...)
			if height == storedSnapshotHeightV4 && seed%6 == 4 {
				path := fmt.Sprintf("%s/generated/snapshot-%d.bin", f, seed)
				snapshot = require.Value(os.ReadFile(path))
			}
			generator.chain = require.Value(replay.Restore(generator.genesis, snapshot))
		}
		digest.Write(record)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// Release 5461ec3 computed the expected digests with the same generator, one line for each seed from 0, and wrote the snapshots.
func TestGeneratedVersion4ChainsMatchTheirRelease(t *testing.T) {
	t.Parallel()
	fixture("testdata/v4").checkGeneratedChains(t, newChainGeneratorV4)
}

func (f fixture) checkGeneratedChains(t *testing.T, newGenerator func(seed int) *chainGeneratorV4) {
	digests := strings.Fields(string(f.loadFile(t, "generated/digests.txt")))
	require.Equal(t, generatedChainCountV4, len(digests))
	for seed, expected := range digests {
		if actual := f.computeChainDigest(newGenerator(seed), seed); actual != expected {
			t.Fatalf("the chain of seed %d has digest %s, expected %s", seed, actual, expected)
		}
	}
}
