package account

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestPageIsRetriedUnlessItsCursorHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for code, expectedCount := range map[string]int{api.CodeCursorExpired: 1, api.CodeOverloaded: pageAttemptsMax} {
			readCount := 0
			_, err := readPageWithRetries(t.Context(), func() (*api.Page[api.Order], error) {
				readCount++
				return nil, fmt.Errorf("%w: %w", client.ErrUnavailable, &api.Error{Code: code})
			})
			require.Equal(t, []any{code, expectedCount, true}, []any{code, readCount, err != nil})
		}
	})
}
