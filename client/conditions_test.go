package client

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// readConditions executes operations, and returns the conditions with which the ledger has included the last.
func (f *traderFixture) readConditions(operations ...protocol.Operation) protocol.Conditions {
	f.t.Helper()
	f.startCall(func() (*api.TransactionLookup, error) { return f.Execute(f.t.Context(), operations...) })
	f.base.produceBlocks(1)
	return f.getLastConditions()
}

func (f *traderFixture) getLastConditions() protocol.Conditions {
	operations := f.base.executed[len(f.base.executed)-1].Operations
	_, conditions, err := protocol.DecodeWithConditions(operations[len(operations)-1].Data)
	require.NoError(f.t, err)
	return conditions
}

func TestRunningTraderAttachesConditionsAfterTheirActivation(t *testing.T) {
	for _, hasStreams := range []bool{true, false} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
			f.hasStreams = hasStreams
			f.memoryNodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
			require.Equal(t, protocol.Conditions{}, f.readConditions(protocol.PlaceOrder{}))
			f.memoryNodes.rulesVersion.Store(protocol.ConditionsRulesVersion)
			time.Sleep(liveStatusTime)
			exchangeID := protocol.ComputeExchangeID(testCustody)
			deadline := protocol.NewPlacementDeadline(uint64(time.Now().UnixMilli()), testBlockIntervalMs)
			require.Equal(t, protocol.Conditions{ExchangeID: exchangeID, PlacementDeadline: deadline}, f.readConditions(protocol.PlaceOrder{}))
			require.Equal(t, protocol.Conditions{ExchangeID: exchangeID}, f.readConditions(protocol.CancelOrder{ID: 1}))

			require.Value(f.sender.Send(t.Context(), NewDataRequest(f.key, protocol.PlaceOrder{})))
			f.base.produceBlocks(1)
			require.Equal(t, protocol.Conditions{ExchangeID: exchangeID}, f.getLastConditions())
		})
	}
}

// LAST-711: the selected node is the first, and always reports version 5.
func TestOneNodeCannotDecideWhetherAnOrderHasConditions(t *testing.T) {
	for _, scenario := range []struct {
		versions    []string
		third       nodeBehavior
		hasDeadline bool
	}{
		{[]string{"5", "6", "6"}, honest, true},
		{[]string{"5", "6", "6"}, refusesConnections, true},
		{[]string{"5", "6", "5"}, honest, false},
		{[]string{"5", "5", "5"}, refusesConnections, false},
	} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
			f.setBehaviors(honest, honest, scenario.third)
			f.memoryNodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
			f.alterResource = func(request *http.Request, resource any) any {
				if network, isNetwork := resource.(*api.Network); isNetwork {
					network.Parameters[protocol.RulesVersion.String()] = scenario.versions[require.Value(strconv.Atoi(request.URL.Host))]
				}
				return resource
			}
			conditions := f.readConditions(protocol.PlaceOrder{})
			require.Equal(t, scenario.hasDeadline, !conditions.PlacementDeadline.IsZero())
			require.Equal(t, scenario.hasDeadline, !conditions.ExchangeID.IsZero())
			require.Equal(t, protocol.Conditions{}, f.readConditions(protocol.CancelOrder{ID: 1}))
		})
	}
}

// reportConditionsAtSecondNode is a value for memoryNodes.alterResource.
func reportConditionsAtSecondNode(request *http.Request, resource any) any {
	if network, isNetwork := resource.(*api.Network); isNetwork && request.URL.Host == "1" {
		network.Parameters[protocol.RulesVersion.String()] = strconv.Itoa(protocol.ConditionsRulesVersion)
	}
	return resource
}

// CALL-820
func TestUnderOlderRulesOnlyTheFirstOrderWaitsForASilentNode(t *testing.T) {
	runWithDelayingNodes(t, 2, func(t *testing.T, nodes *delayingNodes, f *traderFixture) {
		nodes.rulesVersion.Store(protocol.ConditionsRulesVersion - 1)
		nodes.frozenHost.Store(new("1"))
		measureCall := func(operation protocol.Operation) time.Duration {
			startTime := time.Now()
			require.Value(f.Execute(t.Context(), operation))
			duration := time.Since(startTime)
			f.base.produceBlocks(finalBlocks)
			return duration
		}
		require.Equal(t, 0, measureCall(protocol.CancelOrder{ID: 1}))
		require.Equal(t, nodepool.PollTimeout, measureCall(protocol.PlaceOrder{}))
		for range 8 {
			time.Sleep(rulesPollAgeMax / 3)
			require.Equal(t, 0, measureCall(protocol.PlaceOrder{}))
			require.Equal(t, protocol.Conditions{}, f.getLastConditions())
		}

		nodes.frozenHost.Store(nil)
		f.alterResource = reportConditionsAtSecondNode
		time.Sleep(rulesPollAgeMax)
		measureCall(protocol.PlaceOrder{}) // It starts the poll that sees the new version.
		time.Sleep(nodepool.PollTimeout)
		measureCall(protocol.PlaceOrder{})
		require.Equal(t, false, f.getLastConditions().PlacementDeadline.IsZero())
	})
}

// CANCEL-702
func TestNodeCannotLengthenAPlacementDeadlineByWithholdingHeaders(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		time.Sleep(liveStatusTime)
		f.sender.update(func() { f.sender.heads, f.sender.network.BlockIntervalMs = verify.NewHeads(nil), reportedIntervalMsMax })
		expected := protocol.NewPlacementDeadline(getNowMs(), ledger.DefaultIntervalMs)
		require.Equal(t, expected, f.readConditions(protocol.PlaceOrder{}).PlacementDeadline)
	})
}

func TestOnlyAnEVMDevnetWithSubsecondBlocksOutrunsTheClock(t *testing.T) {
	for intervalMs, expected := range map[uint64]bool{0: false, 250: true, 999: true, 1000: false} {
		require.Equal(t, expected, outrunsClock(ledger.FormatEVMChainID(devnetChainNumber, testCustody), intervalMs))
	}
	require.Equal(t, false, outrunsClock(ledger.FormatEVMChainID(80002, testCustody), 250))
	require.Equal(t, false, outrunsClock("kaldera-devnet", 250))
}

func newTestSwitch(duration time.Duration) protocol.ScheduleCancelAll {
	return protocol.ScheduleCancelAll{Deadline: protocol.NewDeadline(uint64(time.Now().UnixMilli()), uint64(duration.Milliseconds()))}
}

func TestOrderNeedsTheSwitchWhileThatShouldRun(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		needsSwitch := func(preceding ...protocol.Operation) bool {
			return f.readConditions(append(preceding, protocol.PlaceOrder{})...).NeedsSwitch
		}
		require.Equal(t, false, needsSwitch())
		f.startOperation(newTestSwitch(time.Minute))
		require.Equal(t, true, needsSwitch())
		require.Equal(t, false, needsSwitch(protocol.ScheduleCancelAll{}))
		require.Equal(t, false, needsSwitch())

		outdated := newTestSwitch(time.Second)
		f.base.produceBlocks(finalBlocks)
		require.Equal(t, true, needsSwitch(outdated))
		require.Equal(t, false, needsSwitch())

		f.base.produceBlocks(finalBlocks)
		f.setBehaviors(reportsRejections)
		f.readConditions(newTestSwitch(time.Minute))
		require.Equal(t, true, needsSwitch()) // A fork can still execute the request.
		f.base.produceBlocks(finalBlocks)
		require.Equal(t, false, needsSwitch())
		require.Equal(t, 2, len(f.sender.switchRequests))
	})
}

func TestOrderThatWaitsPastTheEndOfItsSwitchStillNeedsIt(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.readConditions(newTestSwitch(2 * time.Second))
		release := f.blockNextPreflight()
		f.startOrder()
		time.Sleep(700 * time.Millisecond)
		release()
		f.base.produceBlocks(1)
		f.requireExecuted("ScheduleCancelAll", "PlaceOrder")
		require.Equal(t, true, f.getLastConditions().NeedsSwitch)
	})
}

func TestOrderThatWaitsPastTheFinalRejectionOfItsSwitchStillNeedsIt(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.setBehaviors(reportsRejections)
		f.readConditions(newTestSwitch(time.Minute))
		f.base.produceBlocks(1)
		release := f.blockNextPreflight()
		f.startOrder()
		f.base.produceBlocks(1)
		require.Equal(t, 0, f.sender.GetStats().PendingCount)
		release()
		f.base.produceBlocks(1)
		f.requireExecuted("ScheduleCancelAll", "PlaceOrder")
		require.Equal(t, true, f.getLastConditions().NeedsSwitch)
	})
}

func TestOrderNeedsTheSwitchWhoseRemovalIsProvisionallyRejected(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmIncluded}, func(t *testing.T, f *traderFixture) {
		f.readConditions(newTestSwitch(time.Minute))
		f.base.produceBlocks(finalBlocks)
		f.setBehaviors(reportsRejections)
		f.readConditions(protocol.ScheduleCancelAll{})
		require.Equal(t, true, f.readConditions(protocol.PlaceOrder{}).NeedsSwitch)
	})
}
