package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

var rootRequestLine = ledgerapi.RequestLine{Method: http.MethodGet, URI: "/"}

func presentCredential(checker *CredentialChecker, key *ledger.PrivateKey, signedTime time.Time) (isAccepted bool) {
	credential := ledgerapi.SignCredential(signedTime, rootRequestLine, []*ledger.PrivateKey{key})
	_, isAccepted = checker.acceptCredential(credential, httptest.NewRequest(http.MethodGet, "/", nil))
	return isAccepted
}

func TestCredentialIsValidOnlyForItsRequest(t *testing.T) {
	credential := ledgerapi.SignCredential(time.Now(), rootRequestLine, []*ledger.PrivateKey{signerKey})
	for request, expected := range map[*http.Request]bool{
		httptest.NewRequest(http.MethodGet, "/", nil):                    true,
		httptest.NewRequest(http.MethodHead, "/", nil):                   false,
		httptest.NewRequest(http.MethodGet, "/v1/blocks", nil):           false,
		httptest.NewRequest(http.MethodGet, "/?from=1", nil):             false,
		httptest.NewRequest(http.MethodGet, "/", strings.NewReader("x")): false,
	} {
		_, isAccepted := NewCredentialChecker(listTestSigners).acceptCredential(credential, request)
		require.Equal(t, expected, isAccepted)
	}
}

func TestCredentialsMayBeReorderedButNotReplayed(t *testing.T) {
	checker, now := NewCredentialChecker(listTestSigners), time.Now()
	for _, expected := range []bool{true, false} {
		for index := range 2 * usedCredentialsMax {
			reorderedNs := index ^ (usedCredentialsMax - 1)
			require.Equal(t, expected, presentCredential(checker, signerKey, now.Add(time.Duration(reorderedNs))))
		}
	}
}

func TestOnlyAThresholdOfSignersHoldsBackTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		keys := []*ledger.PrivateKey{signerKey, otherKey, ledger.NewPrivateKey(ledger.Seed{3})}
		authority := &ledger.Authority{Threshold: 71}
		var publicKeys []ledger.PublicKey
		for index, weight := range []uint64{70, 29, 1} {
			publicKeys = append(publicKeys, keys[index].PublicKey())
			authority.Keys = append(authority.Keys, ledger.WeightedKey{Key: publicKeys[index], Weight: weight})
		}
		slices.SortFunc(authority.Keys, func(a, b ledger.WeightedKey) int { return a.Key.Compare(b.Key) })
		checker := NewCredentialChecker(func() []ledger.PublicKey { return publicKeys })
		for _, step := range []struct {
			keyIndex         int
			lag, expectedLag time.Duration
		}{
			{0, 2 * year, 0},
			{1, -year, -year},
			{2, year, year},
			{2, 3 * year, year}, // A replayed credential is older than the last one.
			{2, time.Minute, time.Minute},
		} {
			presentCredential(checker, keys[step.keyIndex], time.Now().Add(-step.lag))
			time.Sleep(time.Hour)
			estimate, found := checker.ListClocks().EstimateTime(ledger.Account{Authority: authority})
			require.Equal(t, step.expectedLag != 0, found)
			if found {
				require.Equal(t, step.expectedLag, time.Since(estimate))
			}
		}
	})
}

func TestCredentialOfASigningClientIsValidOnlyOnItsChain(t *testing.T) {
	for serverChainID, expected := range map[ledger.ChainID]egress.Class{"first": egress.ClassSigner, "second": egress.ClassPublic} {
		checker, classes := NewCredentialChecker(listTestSigners), make(chan egress.Class, 1)
		checker.ChainID = serverChainID
		server := httptest.NewServer(WithClient(HandleJSON(func(request *http.Request) (none struct{}, _ error) {
			classes <- GetClient(request).Class
			return none, nil
		}), Limits{}, checker))
		defer server.Close()
		client := require.Value(ledgerhttp.NewSigningClient(server.URL, "first"))
		require.Value(client.GetReplicaStatus(ledgerhttp.WithSigningKeys(t.Context(), []*ledger.PrivateKey{signerKey})))
		require.Equal(t, expected, <-classes)
	}
}
