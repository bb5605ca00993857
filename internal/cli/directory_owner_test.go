package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestRootMayNotPrepareAnotherUsersLedgerDirectory(t *testing.T) {
	directory := t.TempDir()
	path, ownerID := filepath.Join(directory, "producer.key"), os.Geteuid()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	if ownerID == 0 {
		ownerID = 65534
		require.NoError(t, os.Chown(path, ownerID, ownerID))
		var output strings.Builder
		if Run([]string{"ledger", "recover", "--dir", directory}, &output, &output); !strings.Contains(output.String(), "sudo -u") {
			t.Errorf("ledger recover prints %q, expected a refusal of the directory", &output)
		}
	}
	require.NoError(t, checkEntryOwners(directory, ownerID))
	require.ErrorContains(t, checkEntryOwners(directory, 0), "sudo -u")
}
