package ledgerhttp

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestCredentialsKeepTheirOrderAfterTheClockIsSetBack(t *testing.T) {
	client := require.Value(NewClient(DefaultURL))
	signAfter := func(delay time.Duration) (signedTime time.Time) {
		synctest.Test(t, func(t *testing.T) { // The clock of each bubble starts at the same time.
			time.Sleep(delay)
			ctx := WithSigningKeys(t.Context(), []*ledger.PrivateKey{ledger.NewPrivateKey(ledger.Seed{1})})
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
			client.addCredential(request, "/")
			signedTime = require.Value(ledgerapi.DecodeCredential(request.Header.Get(ledgerapi.CredentialHeader))).GetTime()
		})
		return signedTime
	}
	first := signAfter(time.Hour)
	require.Equal(t, time.Nanosecond, signAfter(55*time.Minute).Sub(first))
	require.Equal(t, time.Minute, signAfter(61*time.Minute).Sub(first))
	require.Equal(t, -time.Hour, signAfter(0).Sub(first))
}
