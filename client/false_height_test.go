package client

import (
	"errors"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestHeightFarAboveEveryNodeFailsOneReadOnAnEVMChain(t *testing.T) {
	reads := map[string]func(f *traderFixture) error{
		"state": func(f *traderFixture) error {
			_, err := f.Client().GetControls(f.t.Context(), f.keyAddress)
			return err
		},
		"preflight": func(f *traderFixture) error {
			getError := f.startOrder()
			time.Sleep(2 * traderRetryBudget)
			return getError()
		},
	}
	for name, read := range reads {
		for _, test := range []struct {
			height           uint64
			isEVM, isLowered bool
		}{{1e9, true, true}, {currentLagBlocksMax, true, false}, {1e9, false, false}} {
			t.Run(name, func(t *testing.T) {
				runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
					if test.isEVM {
						f.network.ChainID = ledger.FormatEVMChainID(devnetChainNumber, testCustody)
					}
					f.setBehaviors(enforcesMinHeight, enforcesMinHeight, enforcesMinHeight)
					f.raiseObservedHeight(test.height)
					require.Equal(t, true, errors.Is(read(f), ErrUnavailable))
					require.Equal(t, test.isLowered, f.Client().heightMin == 0)
				})
			})
		}
	}
}
