package controller_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var conflictingCheckpoint = protocol.Checkpoint{Height: 1, StateHash: ledger.Hash{1}}

func TestNodeWithoutALedgerHeightNeitherSignsNorReplays(t *testing.T) {
	n := newSyncingNode(t, 0)
	n.receiveAttestations(protocol.Checkpoint{}, 1, 2, 3, 4, 5, 6)
	n.requireState(controller.Syncing)
	require.Equal(t, false, n.GetStatus().IsReplaying)
	require.Equal(t, api.Settlement{}, n.GetSettlement())
}

func TestObserverSendsNothing(t *testing.T) {
	n := newLiveNode(t)
	n.HandlePeerConnect(getSignerKey(1))
	n.sealRefunds(1)
	n.applyEmptyBlocks(ledger.FinalityDepth)
	require.Equal(t, controller.Output{Finalized: []protocol.Checkpoint{n.Chain().Final()}}, n.TakeOutput())
	require.Equal(t, true, n.GetIdentityKey() == nil)
	require.Equal(t, getSignerKey(20), newSyncingNode(t, 20).GetIdentityKey().PublicKey())
}

func TestReplayingNodeSignsNothingUntilItIsBackAtTheLedgerHeight(t *testing.T) {
	n := newLiveNode(t, 0)
	blocks := n.applyEmptyBlocks(5)
	correct, _ := n.GetCheckpoint(1)
	corrupt := *n.genesis
	corrupt.Allocations = nil
	n.ReplaceChain(require.Value(replay.New(&corrupt)))
	n.receiveAttestations(correct, 1, 2, 3, 4, 5, 6)
	for _, block := range blocks[:3] {
		n.requireState(controller.Live) // Only a final block is compared.
		require.NoError(t, n.applyEncoded(block))
	}
	require.Equal(t, true, errors.Is(n.applyEncoded(blocks[3]), controller.ErrReplayRequired))
	require.Equal(t, true, n.GetStatus().IsReplaying)
	n.ReplaceChain(require.Value(replay.New(n.genesis)))
	for _, block := range blocks {
		n.requireState(controller.Syncing)
		require.NoError(t, n.applyEncoded(block))
	}
	n.requireState(controller.Live)
	require.Equal(t, controller.AgreementUnknown, n.ListPeers()[0].Agreement)
}

func TestSuspectedTheftStopsThePostAndTheHeartbeatInProgress(t *testing.T) {
	n := newLiveNode(t, 0)
	n.sealRefunds(1)
	n.SetPrices(map[protocol.MarketID]uint64{0: 1})
	heartbeatQuery := n.TakeOutput()
	n.applyBlock()
	postQuery := n.TakeOutput()
	require.Equal(t, []bool{true, false}, []bool{n.SuspectTheft(), n.SuspectTheft()})
	n.answerCalls(heartbeatQuery)
	n.answerCalls(postQuery)
	n.requireState(controller.Syncing)
	require.Equal(t, 0, len(n.mempool))

	n.ReplaceChain(n.Chain())
	n.applyEmptyBlocks(1 + ledger.FinalityDepth)
	require.Equal(t, []protocol.Checkpoint{n.Chain().Final()}, n.TakeOutput().Finalized)
	n.requireState(controller.Live)
}

func TestNodeHaltedForTheftAttestsNothingAndReportsFrozenCustody(t *testing.T) {
	n := newLiveNode(t, 0)
	blocks := [][]byte{n.applyBlock(n.producer.NewOperations(n.genesis.Custody.Address, protocol.NoOp{}))}
	require.Equal(t, false, n.GetSettlement().State == api.SettlementFrozen)
	blocks = append(blocks, n.applyEmptyBlocks(ledger.FinalityDepth)...)
	n.ReplaceChain(require.Value(replay.New(n.genesis)))
	for _, block := range blocks {
		require.NoError(t, n.applyEncoded(block))
	}
	_, isSigned := n.GetAttestor().SignCheckpoint(n.Chain().Final())
	require.Equal(t, []bool{false, false, false}, []bool{isSigned, n.SuspectTheft(), n.GetStatus().IsReplaying})
	require.Equal(t, api.SettlementFrozen, n.GetSettlement().State)
}

func TestOrphanedBlocksAreNeitherFinalizedNorKnown(t *testing.T) {
	n := newLiveNode(t, 0)
	n.applyEmptyBlocks(2)
	n.producer.Fork(2)
	n.applyBlock()
	_, isHeadKnown := n.GetCheckpoint(1)
	_, isOrphanKnown := n.GetCheckpoint(2)
	require.Equal(t, []bool{true, false}, []bool{isHeadKnown, isOrphanKnown})
	n.applyEmptyBlocks(2)
	require.Equal(t, []protocol.Checkpoint{n.Chain().Final()}, n.TakeOutput().Finalized)
}

func TestGapHaltsNobodyAfterAForkHasRemovedTheUpgrade(t *testing.T) {
	n := newLiveNode(t)
	vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1, ActivationHeight: 2}
	for _, operator := range n.genesis.Operators {
		n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote),
			n.producer.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: vote.Value}))
	}
	n.applyEmptyBlocks(2)
	n.producer.Fork(2)
	first, second, third := n.producer.Produce(), n.producer.Produce(), n.producer.Produce()
	require.Equal(t, true, errors.Is(n.applyEncoded(second), replay.ErrUnknownParent))
	require.NoError(t, n.applyEncoded(first))
	require.Equal(t, true, errors.Is(n.applyEncoded(third), replay.ErrGap))
}

func TestAttestationsOfAForgottenBlockProveNothing(t *testing.T) {
	n := newLiveNode(t, 0)
	n.applyEmptyBlocks(4_097)
	n.receiveAttestations(conflictingCheckpoint, 1, 2, 3, 4, 5, 6)
	n.requireState(controller.Live)
}

func TestOnlyTheOldest64EarlyAttestationsAreCompared(t *testing.T) {
	n := newLiveNode(t, 0)
	for height := range uint64(70) {
		n.receiveAttestations(protocol.Checkpoint{Height: 1 + height}, 1)
	}
	n.applyEmptyBlocks(80)
	require.Equal(t, 64, n.ListPeers()[0].ComparedHeight)
	require.Equal(t, 70, n.GetCounters().MessagesReceived)
}

func TestOnlyTheLatest64ConflictsOfAPeerCount(t *testing.T) {
	for laterCount, expected := range map[int]controller.State{63: controller.Syncing, 64: controller.Live} {
		n := newLiveNode(t, 0)
		n.applyEmptyBlocks(4)
		n.receiveAttestations(conflictingCheckpoint, 1)
		n.receiveAttestations(protocol.Checkpoint{Height: 2}, slices.Repeat([]int{1}, laterCount)...)
		n.receiveAttestations(conflictingCheckpoint, 2, 3, 4, 5, 6)
		n.requireState(expected)
	}
}

func TestHeightOfASyncingPeerDoesNotStartTheSigning(t *testing.T) {
	n := newSyncingNode(t, 0)
	n.OpenStartHeight()
	n.applyEmptyBlocks(2)
	n.requireState(controller.Syncing)
	n.ObserveLedgerHeight(4)
	n.FixStartHeight()
	n.ObserveLedgerHeight(9)
	n.applyBlock()
	n.requireState(controller.Syncing)
	n.applyBlock()
	n.requireState(controller.Live)
}

func TestNodeWithoutAnEndpointTakesItsStartHeightOnlyFromALiveRoute(t *testing.T) {
	n := newSyncingNode(t, 0)
	n.OpenStartHeight()
	n.AwaitLivePeer()
	reportRoute := func(height uint64) {
		n.HandleDeliveryReport(delivery.Report{Routes: []delivery.Route{{Key: getSignerKey(1)}}, RouteHeight: height})
	}
	reportRoute(3)
	n.applyEmptyBlocks(3)
	n.receiveAttestations(n.Chain().Final(), 2)
	n.requireState(controller.Syncing)
	reportRoute(4)
	n.applyBlock()
	n.runAt(10_000)
	n.receiveAttestations(protocol.Checkpoint{Height: 4}, 1)
	n.requireState(controller.Syncing)
	reportRoute(5)
	n.applyBlock()
	n.runAt(20_000)
	reportRoute(4 + ledger.FinalityDepth)
	n.requireState(controller.Syncing)
	reportRoute(5 + ledger.FinalityDepth)
	n.runAt(30_000)
	n.applyBlock()
	n.requireState(controller.Syncing)
	n.applyBlock()
	n.requireState(controller.Live)
}

// newNodeBesideALiveRoute returns a node without an endpoint that has all blocks of its route, and a function that adds one.
func newNodeBesideALiveRoute(t *testing.T) (n *scriptedNode, relayBlockAt func(nowMs uint64)) {
	n = newSyncingNode(t, 0)
	n.OpenStartHeight()
	n.AwaitLivePeer()
	relayBlockAt = func(nowMs uint64) {
		n.runAt(nowMs)
		n.HandleDeliveryReport(delivery.Report{Routes: []delivery.Route{{Key: getSignerKey(1)}}, RouteHeight: n.Chain().Head().Height + 1})
		n.applyBlock()
	}
	n.applyEmptyBlocks(3)
	relayBlockAt(0)
	n.receiveAttestations(n.Chain().Final(), 1)
	n.requireState(controller.Syncing)
	return n, relayBlockAt
}

func TestLiveRouteThatIsCutOffOrCatchingUpDecidesNoStartHeight(t *testing.T) {
	n, relayBlockAt := newNodeBesideALiveRoute(t)
	for index := range uint64(20) {
		relayBlockAt(1_000_000 + index)
		n.requireState(controller.Syncing)
	}
	n.runAt(n.runAt(0))
	n.requireState(controller.Live)
}

// NODE-183: from height 5 on, blocks with one timestamp arrive every second.
func TestNodeWithoutALedgerLinkStartsToSignWhileTimestampsRepeat(t *testing.T) {
	for name, test := range map[string]struct {
		// account is nil if no elected route reports the ledger's height.
		account        *ledger.Account
		expectedHeight uint64
	}{
		"no route reports a height": {nil, 5},
		"the route is current":      {&ledger.Account{Height: 5}, 5},
		"the route catches up":      {&ledger.Account{Height: 30}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := newNodeBesideALiveRoute(t)
			if test.account != nil {
				n.HandlePeerConnect(getSignerKey(1))
			}
			for nowMs := uint64(0); n.Chain().Head().Height < 40; nowMs += 1_000 {
				head := n.Chain().Head()
				block := ledger.Block{Header: ledger.Header{Height: head.Height + 1, Parent: head.BlockHash, TimestampMs: 1_800_000_015_000, IntervalMs: 1_000}}
				n.HandleDeliveryReport(delivery.Report{Routes: []delivery.Route{{Key: getSignerKey(1)}}, RouteHeight: block.Height})
				require.NoError(t, n.applyEncoded(block.Sign(n.genesis.ChainID, replaytest.ProducerKey())))
				if n.queryRouteAt(nowMs+1_000, 1, test.account) == controller.Live {
					break
				}
			}
			require.Equal(t, test.expectedHeight, n.Chain().Head().Height)
		})
	}
}

func TestRouteThatIsNeverIdleDecidesTheStartHeightAfterADeadline(t *testing.T) {
	n, relayBlockAt := newNodeBesideALiveRoute(t)
	relayBlockAt(1)
	stepMs := n.runAt(0) / 2 // A quarter of the interval.
	for index := range uint64(402) {
		relayBlockAt(index * stepMs)
	}
	n.requireState(controller.Live)
}

// queryRouteAt passes the node's relayed calls to a live peer with the key keyIndex, whose ledger answers with account,
// and passes the replies back. It returns the node's state.
func (n *scriptedNode) queryRouteAt(nowMs uint64, keyIndex int, account *ledger.Account) controller.State {
	route := newLiveNode(n.t, keyIndex)
	route.HandlePeerConnect(getSignerKey(0))
	n.AdvanceTime(nowMs)
	for _, request := range n.TakeOutput().RelayMessages {
		require.NoError(n.t, route.HandleRelayMessage(getSignerKey(0), request.Payload))
	}
	output := route.TakeOutput()
	for _, address := range output.AccountQueries {
		route.HandleAccount(address, account)
	}
	for _, reply := range route.TakeOutput().RelayMessages {
		require.NoError(n.t, n.HandleRelayMessage(getSignerKey(keyIndex), reply.Payload))
	}
	n.runAt(nowMs)
	return n.GetStatus().State
}

func TestRouteThatCatchesUpSlowlyDecidesNoStartHeight(t *testing.T) {
	const stepMs = 2_250 // Three quarters of the interval, which is faster than the ledger produces blocks.
	for name, test := range map[string]struct {
		// getAccount returns the ledger's answer while the route's head is at routeHeight.
		getAccount     func(routeHeight uint64) *ledger.Account
		expectedHeight uint64
	}{
		"the ledger is ahead":     {func(height uint64) *ledger.Account { return &ledger.Account{Height: 20 + height/2} }, 22},
		"the route is current":    {func(height uint64) *ledger.Account { return &ledger.Account{Height: height} }, 5},
		"the reply has no height": {func(uint64) *ledger.Account { return new(ledger.Account) }, 6 + 100*3_000/stepMs},
		"the first height is false": {func(height uint64) *ledger.Account {
			return &ledger.Account{Height: map[bool]uint64{true: 1 << 60, false: height}[height == 5]}
		}, 6},
		"no answer until the deadline": {func(uint64) *ledger.Account { return nil }, 6 + 100*3_000/stepMs},
	} {
		t.Run(name, func(t *testing.T) {
			n, relayBlockAt := newNodeBesideALiveRoute(t)
			n.HandlePeerConnect(getSignerKey(1))
			for nowMs := uint64(0); n.Chain().Head().Height <= test.expectedHeight; nowMs += stepMs {
				relayBlockAt(nowMs)
				if n.queryRouteAt(nowMs+stepMs, 1, test.getAccount(n.Chain().Head().Height)) == controller.Live {
					break
				}
			}
			require.Equal(t, test.expectedHeight, n.Chain().Head().Height)
		})
	}
}

func TestLaggingRouteDecidesNoStartHeightDespiteASlowClock(t *testing.T) {
	const idleMs, ledgerHeight = 2_250, 20
	for _, hasSlowClock := range []bool{false, true} {
		n, relayBlockAt := newNodeBesideALiveRoute(t)
		n.HandlePeerConnect(getSignerKey(1))
		for nowMs := uint64(0); n.Chain().Head().Height < ledgerHeight; nowMs += idleMs {
			relayBlockAt(nowMs)
			if hasSlowClock {
				n.ObserveCurrentBlock()
			}
			isLive := n.queryRouteAt(nowMs+idleMs, 1, &ledger.Account{Height: ledgerHeight}) == controller.Live
			require.Equal(t, n.Chain().Head().Height == ledgerHeight, isLive)
		}
	}
}

func TestCurrentBlockDecidesTheStartHeightAtTheFirstAnswer(t *testing.T) {
	n, _ := newNodeBesideALiveRoute(t)
	n.HandlePeerConnect(getSignerKey(1))
	n.ObserveCurrentBlock()
	require.Equal(t, controller.Live, n.queryRouteAt(1, 1, &ledger.Account{Height: 4}))
}
