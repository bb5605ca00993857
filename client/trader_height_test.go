package client

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOneDisputingNodeStopsAGrantButNoSwitch(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		f.network.Parameters = map[string]string{protocol.RulesVersion.String(): "3"}
		f.reportHeads([3]uint64{100, 75, 0})
		require.Value(f.CancelAllAfter(t.Context(), 10))
		require.Value(f.CancelAllAfter(t.Context(), 0))
		f.base.produceBlocks(1)
		// The wait for the silent node lasts one block.
		require.Equal(t, protocol.WrapOperations(protocol.ScheduleCancelAll{Height: 112}), f.base.executed[0].Operations)
		_, err := f.GrantTradeKey(t.Context(), newTestKey(1).Address(), 10)
		require.ErrorContains(t, err, "another answer contradicts it")
	})
}

func TestOverstatedHeightIsNotRevisedToTheSameNodesHead(t *testing.T) {
	runWithTrader(t, TraderOptions{}, func(t *testing.T, f *traderFixture) {
		f.reportHeads([3]uint64{999_900, 100, 101})
		require.Equal(t, 101, f.observeHeight(t.Context(), 1_000_000))
	})
}

// reportHeads sets the height in each node's status, preflight and ledger accounts. A node with head 0 does not answer.
func (f *traderFixture) reportHeads(heads [3]uint64) {
	f.alterResource = func(request *http.Request, resource any) any {
		head := heads[require.Value(strconv.Atoi(request.URL.Host))]
		if head == 0 {
			<-request.Context().Done()
			return nil
		}
		switch resource := resource.(type) {
		case api.Status:
			resource.Height = head
			return resource
		case api.Preflight:
			resource.Height = head
			return resource
		case *api.LedgerAccount:
			resource.Height = head
			return resource
		default:
			return resource
		}
	}
}
