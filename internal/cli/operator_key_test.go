package cli_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
)

func TestReplaceKeyPaysAWaitingWithdrawalAfterAllKeysAreLost(t *testing.T) {
	s := startTraderSession(t)
	network := s.Network.Network
	s.requireOutput(0, "deposit 10 COIN", "")
	var commands []string
	for index, node := range s.Nodes() {
		key, owner, directory := keyfile.Generate(), network.OwnerKey(index), t.TempDir()
		require.NoError(t, node.ReplaceKey(key))
		require.NoError(t, node.WipeData())
		require.NoError(t, node.Restart())
		keyPath, proofPath := filepath.Join(directory, "owner.key"), filepath.Join(directory, "proof.json")
		require.NoError(t, keyfile.Save(keyPath, owner))
		require.Value(launch.SaveNewJSON(proofPath, func() (*launch.KeyProof, error) {
			return launch.NewKeyProof(network.ChainID, owner.Address(), key, "127.0.0.1:1")
		}))
		commands = append(commands, fmt.Sprintf("operator replace-key --key %s --proof %s", keyPath, proofPath))
	}
	for _, node := range s.Nodes() {
		require.NoError(t, node.WaitForStatus(t.Context(), func(status *api.Status) bool { return status.State == api.StateLive }))
	}
	s.requireOutput(0, "withdraw 4 COIN --wait submitted", "")
	getCustodyBalance := func() uint64 {
		return require.Value(s.Ledger.GetAccount(t.Context(), network.Custody)).Balances["COIN"]
	}

	s.requireOutput(0, commands[0], "")
	s.requireOutput(0, "operator status "+network.OwnerKey(0).Address().String(),
		"Substitute +"+s.Nodes()[0].SigningKey.PublicKey().String()+".*is its substitute")
	require.Equal(t, 10_000, getCustodyBalance())

	s.requireOutput(0, commands[1], "")
	s.requireOutput(0, "operator status --until signer", "The operator is elected and its node is signing")
	require.Equal(t, 6_000, getCustodyBalance())
}
