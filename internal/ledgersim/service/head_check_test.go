package service_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestHeadAgeAtTheStartOfATermDecidesTheHeadCheck(t *testing.T) {
	for _, test := range []struct {
		blockInterval, headAge time.Duration
		expected               bool
	}{
		{time.Second, service.HeadCheckDuration - time.Second, false},
		{time.Second, service.HeadCheckDuration, true},
		{time.Second, -time.Hour, true},
		{time.Minute, time.Minute + service.HeadCheckDuration, false},
		{time.Minute, 2 * time.Minute, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory, config := initProductionLedger(t)
			config.BlockInterval = test.blockInterval
			producer := require.Value(service.Open(t.Context(), directory, config))
			defer func() { require.NoError(t, producer.Close()) }()
			require.Value(producer.StepAtTime(time.Now().Add(max(0, -test.headAge))))
			time.Sleep(max(0, test.headAge)) // The process is older than the head, like one that was cut off.
			if actual := producer.BeginHeadCheck(t.Context()); actual != test.expected {
				t.Errorf("block interval %s, head age %s: the check waits: %t, expected %t", test.blockInterval, test.headAge, actual, test.expected)
			}
		})
	}
}

func TestNoReplicaAnswersAQueryDuringAHeadCheck(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			f := startReplicas(t, replicaCount, service.Config{BlockInterval: time.Hour})
			f.waitForRoles()
			f.produceBlocks(3)
			heads := f.fetchHeads(1, 2, 3)
			f.Stop(f.indexes...)
			f.Reboot(f.indexes[1:]...)
			f.Start(f.indexes...)
			f.waitForRoles()
			for _, server := range f.Servers {
				server.ExtendHeadCheck(time.Hour)
				expectWithheldChain(t, server)
				require.NoError(t, server.Client.ShowHeads(t.Context(), heads))
			}

			// The ledger's client hides keepalives, so the test reads the frames.
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			request := require.Value(http.NewRequestWithContext(ctx, http.MethodGet, f.Servers[0].URL+"/v1/blocks?from=3", nil))
			response := require.Value(http.DefaultClient.Do(request))
			defer func() { _ = response.Body.Close() }()
			require.Equal(t, http.StatusOK, response.StatusCode)
			isKeepalive := func() bool { return len(require.Value(ledgerapi.DecodeFrame(response.Body)).Payload) == 0 }
			require.Equal(t, true, isKeepalive() && isKeepalive())

			head := f.produceBlocks(1)
			for hasBlock := false; !hasBlock; {
				hasBlock = !isKeepalive()
			}
			for _, server := range f.Servers {
				require.Value(server.Client.ListForks(t.Context())) // It waits until the replica has the block.
				require.Equal(t, true, require.Value(server.Client.GetReplicaStatus(t.Context())).IsServing)
			}
			f.expectHead(head, f.indexes...)
		})
	}
}

func expectWithheldChain(t *testing.T, server *ledgertest.Server) {
	t.Helper()
	require.Equal(t, false, require.Value(server.Client.GetReplicaStatus(t.Context())).IsServing)
	for _, path := range []string{"/v1/blocks/3", "/v1/details", "/v1/stats"} {
		if actual := recordResponse(server.Handler(), newLocalRequest("GET "+path, "")).Code; actual != http.StatusServiceUnavailable {
			t.Fatalf("GET %s has status %d, expected %d", path, actual, http.StatusServiceUnavailable)
		}
	}
}

func TestMirrorShowsHeadsToAnUpstreamThatIsNotActive(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
	f.produceBlocks(3)
	refusing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/heads" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.Handler().ServeHTTP(writer, request)
	}))
	t.Cleanup(refusing.Close)
	mirror := f.startMirror(t.TempDir(), refusing.URL, f.URL)
	mirror.waitForBlock(3)
	require.NoError(t, mirror.client.ShowHeads(t.Context(), f.fetchHeads(1, 2, 3)))
}
