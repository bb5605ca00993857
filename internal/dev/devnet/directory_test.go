package devnet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func newTestOptions(path string, purpose Purpose, seed uint64) Options {
	genesis := workload.NewGenesis(2, workload.Unit, 2, workload.Unit)
	return Options{Directory: path, Purpose: purpose, Genesis: genesis, Seed: seed}
}

// openAndClose returns the seed of the network that Open selected.
func openAndClose(path string, purpose Purpose, seed uint64) (uint64, error) {
	cluster, err := Open(newTestOptions(path, purpose, seed))
	if err != nil {
		return 0, err
	}
	return cluster.Network.Seed, cluster.Close()
}

func TestOnlyAScenarioIsReplaced(t *testing.T) {
	path := t.TempDir()
	userFile := filepath.Join(path, "trace.jsonl")
	if err := os.WriteFile(userFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		purpose            Purpose
		seed, expectedSeed uint64
	}{{PurposeScenario, 1, 1}, {PurposeScenario, 2, 2}, {PurposeDevnet, 3, 2}, {PurposeDevnet, 4, 2}} {
		if seed, err := openAndClose(path, step.purpose, step.seed); err != nil || seed != step.expectedSeed {
			t.Fatalf("%+v: seed is %d, error %v", step, seed, err)
		}
	}
	_, err := openAndClose(path, PurposeScenario, 5)
	require.ErrorContains(t, err, "already holds a network (devnet)")
	if _, err := os.Stat(userFile); err != nil {
		t.Error(err)
	}
}

func TestForeignEntriesAreNeverReplaced(t *testing.T) {
	for _, name := range ownedEntries {
		path := t.TempDir()
		if err := os.WriteFile(filepath.Join(path, name), []byte("user data"), 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 { // The first refusal must not leave a file that makes the second attempt succeed.
			_, err := openAndClose(path, PurposeScenario, 1)
			require.ErrorContains(t, err, "was not written by a devnet")
		}
		if content, err := os.ReadFile(filepath.Join(path, name)); string(content) != "user data" {
			t.Errorf("%s holds %q, error %v", name, content, err)
		}
	}
}

func TestOpenClustersShareNoDirectoryOrPort(t *testing.T) {
	usedPorts := make(map[int]bool)
	for range 3 {
		path := t.TempDir()
		cluster, err := Open(newTestOptions(path, PurposeDevnet, 1))
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		_, err = openAndClose(path, PurposeDevnet, 1)
		require.ErrorContains(t, err, "another devnet or scenario is running")

		stored := cluster.directory.definition
		for _, port := range []int{stored.LedgerPort, stored.Nodes[0].API, stored.Nodes[0].Peer} {
			// No process listens yet, so only the claim protects the port.
			if usedPorts[port] || new(portClaims).tryPort(port) == nil {
				t.Errorf("port %d is not exclusive", port)
			}
			usedPorts[port] = true
		}
	}
}

func TestPrepareHostsIsDeterministic(t *testing.T) {
	genesis := workload.NewGenesis(2, workload.Unit, 2, workload.Unit)
	hosts := []Host{
		{Name: "alpha.test", LedgerURLs: []string{"http://ledger.test:8600"}},
		{Name: "beta.test", ListenAddress: "0.0.0.0", LedgerURLs: []string{
			"http://mirror.test:8600", "http://ledger.test:8600",
		}},
	}
	var genesisFiles []string
	for range 2 {
		path := t.TempDir()
		if _, err := PrepareHosts(path, genesis, 1, hosts, true); err != nil {
			t.Fatal(err)
		}
		nodeConfig, err := config.Load(filepath.Join(path, "nodes", "1"))
		if err != nil {
			t.Fatal(err)
		}
		if nodeConfig.Peer.Listen != "0.0.0.0:8900" || nodeConfig.Peer.Endpoint != "beta.test:8900" ||
			!cmp.Equal(nodeConfig.Ledger.URLs, hosts[1].LedgerURLs) || !nodeConfig.WaitForFinality {
			t.Errorf("configuration is %+v", nodeConfig)
		}
		encoded, err := os.ReadFile(nodeConfig.GenesisFile)
		if err != nil {
			t.Fatal(err)
		}
		genesisFiles = append(genesisFiles, string(encoded))
	}
	if genesisFiles[0] != genesisFiles[1] || !strings.Contains(genesisFiles[0], "alpha.test:8900") {
		t.Error("the two genesis files differ or lack an endpoint")
	}
	_, err := PrepareHosts(t.TempDir(), genesis, 1, hosts[:1], false)
	require.ErrorContains(t, err, "found 1 hosts, but the trace has 2 bonds")
}

func TestClaimedPortsAreNotEphemeral(t *testing.T) {
	defer func(original func() (int, int)) { getEphemeralRange = original }(getEphemeralRange)
	var claims portClaims
	getEphemeralRange = func() (int, int) { return 10_000, 65_000 }
	for range 20 {
		if port, err := claims.claimPort(); err != nil || port >= 10_000 && port <= 65_000 {
			t.Errorf("claimed port %d, error %v", port, err)
		}
	}
	getEphemeralRange = func() (int, int) { return 1_024, 65_535 }
	_, err := claims.claimPort()
	if err := errors.Join(err, claims.releaseAll()); err != nil {
		t.Errorf("with only ephemeral ports: %v", err)
	}
}
