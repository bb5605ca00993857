package service_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestIndexWithAFlippedBitInAnyFileIsRebuilt(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "OPTIONS-*", "*.log"} {
		for _, offsetPercent := range []int{2, 50, 98} {
			t.Run(fmt.Sprint(pattern, offsetPercent), func(t *testing.T) {
				f := newFixture(t, 2, service.Config{})
				payments := f.signPayments(2)
				for index, payment := range payments {
					f.restartServer() // Opening the index moves its log into a table.
					f.submitTransactions(f.Client, payment)
					f.produceBlocks(5)
					f.expectStatus(payment, ledgerapi.StateFinal, uint64(1+5*index))
				}
				require.NoError(t, f.Close())
				path := slices.Max(require.Value(filepath.Glob(filepath.Join(f.directory, "index", pattern))))
				content := require.Value(os.ReadFile(path))
				content[len(content)*offsetPercent/100] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))

				f.restartServer()
				waittest.WaitUntil(t, "the index answers", func() bool {
					_, err := f.Client.GetTransactionStatus(t.Context(), payments[0].ComputeID())
					return err == nil
				})
				f.expectStatus(payments[0], ledgerapi.StateFinal, 1)
			})
		}
	}
}

func TestManifestMayHaveAByteOrderMarkButNoMissingField(t *testing.T) {
	f := newFixture(t, 2, service.Config{})
	path := filepath.Join(f.directory, "ledger.json")
	text := "\uFEFF" + string(require.Value(os.ReadFile(path)))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	f.restartServer()
	require.NoError(t, f.Close())
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(text, `"has_faucet": true,`, "", 1)), 0o600))
	_, err := service.Open(t.Context(), f.directory, f.config)
	require.ErrorContains(t, err, "has_faucet")
}
