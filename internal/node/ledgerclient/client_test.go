package ledgerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// mockEndpoint answers at once, or never if isSilent.
type mockEndpoint struct {
	ledgerapi.Client
	isSilent bool
	code     ledger.SubmitCode
}

func (e mockEndpoint) waitForAnswer(ctx context.Context) error {
	if e.isSilent {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (e mockEndpoint) GetAccount(ctx context.Context, _ ledger.Address) (ledger.Account, error) {
	return ledger.Account{}, e.waitForAnswer(ctx)
}

func (e mockEndpoint) SubmitTransactions(ctx context.Context, _ ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	if err := e.waitForAnswer(ctx); err != nil {
		return nil, err
	}
	return []ledger.SubmitResult{{Code: e.code}}, nil
}

// The clock is simulated, so the durations are exact.
func TestSilentEndpointDelaysACallByAtMostTheSilenceTimeout(t *testing.T) {
	for code, expected := range map[ledger.SubmitCode]time.Duration{ledger.SubmitAccepted: 0, ledger.SubmitUnknownAnchor: silenceTimeout} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{endpoints: []ledgerapi.Client{mockEndpoint{isSilent: true}, mockEndpoint{code: code}}}
			start := time.Now()
			results := require.Value(client.BroadcastTransactions(t.Context(), make([]*ledger.SignedTransaction, 1)))
			if duration := time.Since(start); duration != expected || results[0].Code != code {
				t.Errorf("the submission returned %s after %s, expected %s after %s", results[0].Code, duration, code, expected)
			}
			start = time.Now()
			require.Value(client.GetAccountHedged(t.Context(), senderKey.Address()))
			if duration := time.Since(start); duration != silenceTimeout {
				t.Errorf("the account query took %s, expected %s", duration, silenceTimeout)
			}
		})
	}
}

// slowEndpoint answers each submission after delay.
type slowEndpoint struct {
	ledgerapi.Client
	delay     time.Duration
	callCount *atomic.Int64
}

func (e slowEndpoint) SubmitTransactions(context.Context, ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	e.callCount.Add(1)
	time.Sleep(e.delay)
	return nil, nil
}

func TestLedgerThatIsKnownToBeSlowGetsEachSubmissionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := slowEndpoint{delay: submissionHedgeDelay + time.Second, callCount: new(atomic.Int64)}
		client := &Client{endpoints: []ledgerapi.Client{endpoint, endpoint}}
		for _, expectedCallCount := range []int64{2, 1} {
			require.Value(client.SubmitTransactions(t.Context()))
			time.Sleep(endpoint.delay)
			require.Equal(t, expectedCallCount, endpoint.callCount.Swap(0))
		}
	})
}

func TestSubmissionLeavesASlowEndpointThatHasGoneSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := slowEndpoint{delay: callTimeout - time.Second, callCount: new(atomic.Int64)}
		client := &Client{endpoints: []ledgerapi.Client{slow}}
		require.Value(client.SubmitTransactions(t.Context()))
		client.endpoints = []ledgerapi.Client{slowEndpoint{delay: time.Minute, callCount: slow.callCount}, slowEndpoint{delay: time.Second, callCount: slow.callCount}}
		startTime := time.Now()
		require.Value(client.SubmitTransactions(t.Context()))
		require.Equal(t, true, time.Since(startTime) < callTimeout)
		time.Sleep(time.Minute)
	})
}

// The third and the fourth endpoint are called as soon as after a quick answer.
func TestSubmissionAfterASlowAnswerPassesThreeSilentEndpoints(t *testing.T) {
	for silentCount, expected := range map[int]time.Duration{1: submissionHedgeDelayMax, 2: 2 * submissionHedgeDelay, 3: 3 * submissionHedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{endpoints: []ledgerapi.Client{slowEndpoint{delay: 2 * time.Second, callCount: new(atomic.Int64)}}}
			require.Value(client.SubmitTransactions(t.Context()))
			client.endpoints = append(slices.Repeat([]ledgerapi.Client{mockEndpoint{isSilent: true}}, silentCount), mockEndpoint{})
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			startTime := time.Now()
			_, err := client.SubmitTransactions(ctx, nil)
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

func TestAccountQueryOfAClientIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, startTime := &Client{endpoints: []ledgerapi.Client{mockEndpoint{isSilent: true}, mockEndpoint{}}}, time.Now()
		require.Value(client.GetAccount(t.Context(), senderKey.Address()))
		require.Equal(t, callTimeout, time.Since(startTime))
	})
}

func TestNoErrorOrLogRecordHoldsTheSecretsOfAURL(t *testing.T) {
	refusing := httptest.NewServer(http.HandlerFunc(failRequest))
	defer refusing.Close()
	aborting := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer aborting.Close()
	addSecrets := func(server *httptest.Server) string {
		return "http://secret:secret@" + server.Listener.Addr().String() + "/secret"
	}
	client := require.Value(NewClient([]string{addSecrets(refusing), addSecrets(aborting)}, newHTTPEndpoint))
	_, callError := client.GetDetails(t.Context())
	_, parseError := NewClient([]string{addSecrets(refusing) + "%zz"}, newHTTPEndpoint)
	streamError := client.FollowBlocks(t.Context(), 1, nil)
	for _, text := range append(client.hosts, callError.Error(), parseError.Error(), streamError.Error()) {
		if strings.Contains(text, "secret") {
			t.Errorf("found a secret in %q", text)
		}
	}
}
