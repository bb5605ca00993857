package service_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestSingleReplicaThatStartsAYearAheadWaitsForTheSignersTime(t *testing.T) {
	const year, interval = 365 * 24 * time.Hour, time.Minute
	for hasSigner, expectedGap := range map[bool]time.Duration{true: 3*interval + interval/2, false: year + 6*interval + interval/2} {
		synctest.Test(t, func(t *testing.T) {
			genesis, keys := ledgertest.NewGenesis(1)
			genesis.Accounts[0].Authority = ledgertest.NewAuthority(1, keys[0])
			directory, config := t.TempDir(), service.Config{BlockInterval: interval, WatermarkDirectory: t.TempDir()}
			require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}))
			// runUntilBlock polls between the blocks, with a credential from the third poll on.
			runUntilBlock := func(path string, clockLead time.Duration) time.Time {
				producer := require.Value(service.Open(t.Context(), directory, config))
				defer func() { require.NoError(t, producer.Close()) }()
				var schedule sync.WaitGroup
				defer schedule.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				schedule.Go(func() { _ = producer.Run(ctx) })
				time.Sleep(interval / 2)
				for pollCount := range 10 {
					request, line := servicetest.NewLocalRequest("GET "+path, ""), ledgerapi.RequestLine{Method: http.MethodGet, URI: path}
					if hasSigner && pollCount >= 2 {
						request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now().Add(-clockLead), line, keys).Encode())
					}
					if response := servicetest.RecordResponse(producer.Handler(), request); response.Code == http.StatusOK {
						return time.UnixMilli(int64(require.Value(ledger.DecodeHeader(response.Body.Bytes())).TimestampMs))
					}
					time.Sleep(interval)
				}
				return time.Time{}
			}
			firstTime := runUntilBlock("/v1/blocks/1", 0)
			time.Sleep(year)
			require.Equal(t, expectedGap, runUntilBlock("/v1/blocks/2", year).Sub(firstTime))
		})
	}
}

func TestReplicasThatAreADayAheadUseTheSignersTimeFromAnyReplica(t *testing.T) {
	const lead = 24 * time.Hour
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	signersTime := time.Now().Add(-lead)
	request, line := servicetest.NewLocalRequest("GET /v1/info", ""), ledgerapi.RequestLine{Method: http.MethodGet, URI: "/v1/info"}
	request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(signersTime, line, f.Keys[:1]).Encode())
	servicetest.RecordResponse(f.Servers[followers[0]].Handler(), request)

	waittest.WaitUntil(t, "the leader knows the signers' time", func() bool { return f.Servers[leader].LearnSignersTime(t.Context()) })
	if offset := f.Servers[leader].ComputeBlockTime().Sub(signersTime); offset < 0 || offset > lead/2 {
		t.Errorf("the next timestamp is %s after the signers' time, expected less than %s", offset, lead/2)
	}
}
