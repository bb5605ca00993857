package service_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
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
			require.Value(producer.StepAtTime(uint64(time.Now().Add(max(0, -test.headAge)).UnixMilli())))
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
			f.ProduceBlocks(3)
			heads := f.FetchHeads(1, 2, 3)
			f.Stop(f.indexes...)
			f.Reboot(f.indexes[1:]...)
			f.Start(f.indexes...)
			f.waitForRoles()
			for _, server := range f.Servers {
				server.ExtendHeadCheck(time.Hour)
				expectWithheldChain(t, server)
				require.NoError(t, server.Client.ShowHeads(t.Context(), heads))
			}

			var streams []io.Reader
			for _, server := range f.Servers {
				streams = append(streams, openWithheldStream(t, server))
			}

			head := f.ProduceBlocks(1)
			for _, stream := range streams {
				for hasBlock := false; !hasBlock; {
					hasBlock = len(require.Value(ledgerapi.DecodeFrame(stream)).Payload) > 0
				}
			}
			for _, server := range f.Servers {
				require.Value(server.Client.ListForks(t.Context())) // It waits until the replica has the block.
				require.Equal(t, true, require.Value(server.Client.GetReplicaStatus(t.Context())).IsServing)
			}
			f.expectHead(head, f.indexes...)
		})
	}
}

func TestPausedReplicaStreamsNoBlockWhenItsHeadCheckExpires(t *testing.T) {
	f := startReplicas(t, 3, service.Config{BlockInterval: time.Hour})
	f.waitForRoles()
	f.ProduceBlocks(3)
	f.Stop(f.indexes...)
	f.Reboot(f.indexes[1:]...)
	f.Start(f.indexes...)
	_, followers := f.waitForRoles()
	server := f.Servers[followers[0]]
	expectWithheldChain(t, server)
	server.ExtendHeadCheck(time.Hour)
	stream := openWithheldStream(t, server)

	f.Pause(followers[0])
	time.Sleep(replication.ReadAgeUsual) // Its last confirmation expires.
	server.ExtendHeadCheck(-2 * time.Hour)
	f.SetIsolated(followers[0], true) // It notices the leader's absence after an election timeout, and ends the stream.
	for frame, err := ledgerapi.DecodeFrame(stream); err == nil; frame, err = ledgerapi.DecodeFrame(stream) {
		require.Equal(t, 0, len(frame.Payload))
	}
}

// openWithheldStream returns the frames from block 3, after two keepalives. The ledger's client would hide those.
func openWithheldStream(t *testing.T, server *ledgertest.Server) io.Reader {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout)
	t.Cleanup(cancel)
	request := require.Value(http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/v1/blocks?from=3", nil))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, http.StatusOK, response.StatusCode)
	for range 2 {
		require.Equal(t, 0, len(require.Value(ledgerapi.DecodeFrame(response.Body)).Payload))
	}
	return response.Body
}

func expectWithheldChain(t *testing.T, server *ledgertest.Server) {
	t.Helper()
	require.Equal(t, false, require.Value(server.Client.GetReplicaStatus(t.Context())).IsServing)
	for _, path := range []string{"/v1/blocks/3", "/v1/details", "/v1/stats"} {
		if actual := servicetest.RecordResponse(server.Handler(), servicetest.NewLocalRequest("GET "+path, "")).Code; actual != http.StatusServiceUnavailable {
			t.Fatalf("GET %s has status %d, expected %d", path, actual, http.StatusServiceUnavailable)
		}
	}
}

func TestMirrorShowsHeadsToAnUpstreamThatIsNotActive(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	f.ProduceBlocks(3)
	refusing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/heads" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.Handler().ServeHTTP(writer, request)
	}))
	t.Cleanup(refusing.Close)
	running := f.StartMirror(t.TempDir(), refusing.URL, f.URL)
	running.WaitForBlock(3)
	require.NoError(t, running.Client.ShowHeads(t.Context(), f.FetchHeads(1, 2, 3)))
}
