package api_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestMalformedStreamCursorIsRefused(t *testing.T) {
	block := api.FormatStreamCursor(ledger.BlockRef{Height: 7})
	for _, text := range []string{"", "7", "7:a:5", block + ":", block + ":8", block + ":-1", block + ":5:5"} {
		_, err := api.DecodeStreamCursor(text)
		require.ErrorContains(t, err, "HEIGHT:BLOCK_HASH:FINAL_HEIGHT")
	}
}

func FuzzDecodeStreamCursor(f *testing.F) {
	f.Add(api.NewStreamCursor(api.AsOf{Height: 7, FinalHeight: 6}).String())
	f.Add("0" + api.FormatStreamCursor(ledger.BlockRef{Height: 7}))
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := api.DecodeStreamCursor(text); err == nil {
			require.Equal(t, cursor, require.Value(api.DecodeStreamCursor(cursor.String())))
		}
	})
}
