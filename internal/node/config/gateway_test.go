package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
)

func TestGatewayReplacesOnlyAnUnreadableKey(t *testing.T) {
	const corruptText = `{"version": 1, "se`
	directory, settings := writeFile(t, "gateway.key", corruptText), NewGatewayDefault()
	settings.Ledger.URLs = []string{"http://127.0.0.1:1"}
	var addresses []string
	for range 2 {
		prepared := *settings
		require.NoError(t, PrepareGatewayDirectory(directory, &prepared))
		key, err := keyfile.Load(prepared.KeyFile)
		require.NoError(t, err)
		addresses = append(addresses, key.Address().String())
	}
	require.Equal(t, addresses[0], addresses[1])
	retained, err := os.ReadFile(filepath.Join(directory, "gateway.key.unreadable"))
	require.NoError(t, err)
	require.Equal(t, corruptText, string(retained))
}
