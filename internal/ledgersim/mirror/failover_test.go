package mirror_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestMirrorLeavesAnUpstreamThatSuppliesNoValidBlock(t *testing.T) {
	t.Parallel()
	f, lagging := servicetest.NewFixture(t, 2, service.Config{}), servicetest.NewFixture(t, 2, service.Config{})
	corrupting := f.StartFaultyUpstream(map[string]http.HandlerFunc{"/v1/blocks": func(writer http.ResponseWriter, _ *http.Request) {
		_ = ledgerapi.WriteFrame(writer, ledger.BlockUpdate{HeadHeight: 1, Encoded: []byte("invalid")})
	}})
	f.StartMirror(t.TempDir(), corrupting, f.URL).WaitForBlock(0)
	f.StartMirror(t.TempDir(), lagging.URL, f.URL).WaitForBlock(f.ProduceBlocks(1).Height)
}

func TestMirrorRepeatsTheRequestsThatWaitAtAnUpstreamThatItLeaves(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixture(t, 2, service.Config{})
	var requestCount atomic.Int32
	hang := func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		<-t.Context().Done()
	}
	running := f.StartMirror(t.TempDir(), f.StartFaultyUpstream(map[string]http.HandlerFunc{
		"/v1/transactions": hang, "/v1/accounts/{address}": hang,
		"/v1/blocks": func(http.ResponseWriter, *http.Request) {
			waittest.WaitUntil(t, "both requests hang", func() bool { return requestCount.Load() == 2 || t.Context().Err() != nil })
		},
	}), f.URL)
	queryErrors := make(chan error, 1)
	go func() {
		_, err := running.Client.GetAccount(t.Context(), servicetest.Recipient)
		queryErrors <- err
	}()
	f.SubmitTransactions(running.Client, f.SignPayments(1)...)
	require.NoError(t, <-queryErrors)
}

func TestMirrorLearnsTheSignersKeys(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	running := f.StartMirror(t.TempDir(), f.URL).Mirror
	waittest.WaitUntil(t, "the mirror knows a signer", func() bool { return len(running.ListSignerKeys()) > 0 })
	require.Equal(t, []ledger.PublicKey{f.Keys[0].PublicKey()}, running.ListSignerKeys())
}
