package client

import (
	"context"
	"errors"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func getNowMs() uint64 { return uint64(time.Now().UnixMilli()) }

// CLIENT-91, CLIENT-135, CLIENT-190 and CLIENT-252: one of three nodes answers, and it lags or lies.
func TestDeadlineDependsOnNoNode(t *testing.T) {
	for _, lagBlocks := range []uint64{0, 9} {
		runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
			f.base.produceBlocks(10)
			f.setBehaviors(honest, refusesConnections, refusesConnections)
			f.headLagBlocks, f.network.BlockIntervalMs = lagBlocks, 60_000
			f.alterPreflights(func(response *api.Preflight) { response.Height = 1e9 })
			for period, durationMs := range map[Period]uint64{{Duration: time.Minute}: 60_000, {BlockCount: 20}: 20 * testBlockIntervalMs} {
				require.Equal(t, Expiry{Deadline: protocol.NewDeadline(getNowMs(), durationMs)}, require.Value(f.ResolvePeriod(t.Context(), period)))
			}
			require.Equal(t, 10-lagBlocks, require.Value(f.GetCurrentHeight(t.Context())))
		})
	}
}

func TestDeadlineCountsFromTheLedgersTimeIfTheClockIsBehind(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		ledgerTimeMs := getNowMs() + 3_600_000
		f.base.update(func() error { f.base.simulator.ProduceBlock(ledgerTimeMs); return nil })
		for _, elapsedMs := range []uint64{0, 5000} {
			time.Sleep(time.Duration(elapsedMs) * time.Millisecond)
			require.Equal(t, protocol.NewDeadline(ledgerTimeMs+elapsedMs, 1000), require.Value(f.ResolvePeriod(t.Context(), Period{Duration: time.Second})).Deadline)
		}
	})
}

func TestPeriodInBlocksNamesBothTimesIfTheClockIsAhead(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(1)
		time.Sleep(time.Hour)
		_, err := f.CancelAllAfter(t.Context(), 20)
		require.ErrorContains(t, err, "is from 2000-01-01T00:00:00.000Z, but this machine's clock shows 2000-01-01T01:00:01.400Z")
	})
}

func TestOldRulesAllowOnlyAPeriodInBlocksThroughATrustedNode(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(10)
		f.network.Parameters[protocol.RulesVersion.String()] = "4"
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Path == "/v1/network" {
				return f.network
			}
			return nil
		}
		_, err := f.ResolvePeriod(t.Context(), Period{BlockCount: 60})
		require.ErrorContains(t, err, "a period in blocks needs a trusted node")
		f.client.trustsNodes = true
		require.Equal(t, protocol.ScheduleCancelAll{Height: 71}, require.Value(f.ResolvePeriod(t.Context(), Period{BlockCount: 60})).NewSwitch())
		_, err = f.ResolvePeriod(t.Context(), Period{Duration: time.Minute})
		require.ErrorContains(t, err, ErrOutdatedRules.Error())
	})
}

func TestNodeThatFeignsOldRulesCannotRemoveAnOrdersExpiry(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(10)
		f.network.Parameters[protocol.RulesVersion.String()] = "4"
		order := api.Order{ID: 7, Market: "KAL/COIN", Side: "sell", TimeInForce: "GTC", Price: "4.000", Remaining: "1.000", Status: api.OrderOpen}
		f.reportedResources = func(request *http.Request) any {
			return map[string]any{"network": f.network, "7": api.OrderLookup{Order: order}}[path.Base(request.URL.Path)]
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.ReplaceOrder(ctx, 7, OrderChange{Price: "4.1", AllowFarPrice: true})
		require.ErrorContains(t, err, "a replacement needs a trusted node")
	})
}

func TestPeriodNeedsExactlyOnePositiveField(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		for _, period := range []Period{{}, {Duration: -time.Second}, {Duration: time.Microsecond}, {Duration: time.Second, BlockCount: 1}} {
			_, err := f.ResolvePeriod(t.Context(), period)
			require.ErrorContains(t, err, "expected either")
		}
	})
}

func TestNoNodeCanExtendTheExpiryOfAnUnsignedTransaction(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(3)
		f.reportedResources = func(request *http.Request) any {
			if request.URL.Path == formatLedgerAccountPath(f.keyAddress) {
				return api.LedgerAccount{Height: 1_000_000, Exists: true}
			}
			return nil
		}
		offline := require.Value(f.client.NewOfflineTrader(t.Context(), f.keyAddress, TraderOptions{}))
		defer offline.Close()
		_, err := offline.Execute(t.Context(), protocol.NoOp{})
		required, isRequired := errors.AsType[*SignatureRequiredError](err)
		if !isRequired {
			t.Fatalf("Execute returned %v, expected a *SignatureRequiredError", err)
		}
		transaction := required.File.Transaction
		require.Equal(t, []uint64{3 + OfflineExpiryBlocks, getNowMs() + 86_400_000}, []uint64{transaction.ExpiryHeight, transaction.ExpiryTimeMs})
	})
}

// LEADS-2: a stale node would forward the transaction only after a part of the period.
func TestOnlyAPeriodInBlocksWaitsForACurrentNode(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.base.produceBlocks(1)
		recoveryTime := time.Now().Add(10 * time.Second)
		f.alterPreflights(func(response *api.Preflight) { response.Stale = time.Now().Before(recoveryTime) })
		for _, period := range []Period{{Duration: time.Minute}, {BlockCount: 20}} {
			startMs := require.Value(f.ResolvePeriod(t.Context(), period)).Deadline.ComputeStartMs()
			require.Equal(t, period.BlockCount != 0, startMs >= uint64(recoveryTime.UnixMilli()))
		}
	})
}

func TestCallThatNeedsASignedHeadWaitsForBlock1(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *traderFixture) error{
		"period in blocks": func(t *testing.T, f *traderFixture) error {
			_, err := f.ResolvePeriod(t.Context(), Period{BlockCount: 20})
			return err
		},
		"unsigned transaction": func(t *testing.T, f *traderFixture) error {
			offline := require.Value(f.client.NewOfflineTrader(t.Context(), f.keyAddress, TraderOptions{}))
			defer offline.Close()
			_, err := offline.Execute(t.Context(), protocol.NoOp{})
			if _, isRequired := errors.AsType[*SignatureRequiredError](err); isRequired {
				return nil
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
				f.omitsBlock0 = true
				require.ErrorContains(t, call(t, f), "that shows a signed header of its head")
				result := make(chan error, 1)
				go func() { result <- call(t, f) }()
				time.Sleep(30 * time.Second)
				f.base.produceBlocks(1)
				require.NoError(t, <-result)
			})
		})
	}
}
