package datadir_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSaveKeySyncsAFileThatAlreadyHoldsTheKey(t *testing.T) {
	directory, key := require.Value(datadir.Lock(t.TempDir())), ledger.NewPrivateKey(ledger.Seed{1})
	defer directory.Close()
	var operations []string
	directory.FileSystem = vfs.WithLogging(vfs.Default, func(format string, arguments ...any) {
		operations = append(operations, fmt.Sprintf(format, arguments...))
	})
	path := directory.JoinPath(datadir.ProducerKeyFileName)
	require.NoError(t, keyfile.Save(path, key))
	require.NoError(t, directory.SaveKey(datadir.ProducerKeyFileName, key))
	require.Equal(t, true, slices.Contains(operations, "sync: "+path))
}
