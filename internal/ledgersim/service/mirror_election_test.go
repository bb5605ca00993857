package service_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestElectionIsReportedThroughAProxyThatRemovesTrailers(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	handler := f.Servers[followers[0]].Handler()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		delete(writer.Header(), http.TrailerPrefix+ledgerapi.LeaderChangedTrailer)
	}))
	t.Cleanup(proxy.Close)
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout)
	defer cancel()
	err := require.Value(ledgerhttp.NewClient(proxy.URL)).FollowBlocks(ctx, 0, func(ledger.BlockUpdate) error {
		f.Stop(leader)
		return nil
	})
	require.Equal(t, true, errors.Is(err, ledgerhttp.ErrLeaderChanged))
}

func TestMirrorKeepsItsSubscribersThroughAnElection(t *testing.T) {
	f := startReplicasSerially(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	running := f.StartMirror(t.TempDir(), f.Servers[followers[0]].URL)
	running.WaitForBlock(0)
	err := running.Client.FollowBlocks(t.Context(), 0, func(ledger.BlockUpdate) error {
		f.Stop(leader)
		return nil
	})
	require.Equal(t, true, errors.Is(err, ledgerhttp.ErrLeaderChanged))
	require.NoError(t, running.Client.FollowBlockRange(t.Context(), 0, 0, func(*ledger.Header, []byte) error { return nil }))
}
