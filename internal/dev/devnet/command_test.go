package devnet_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

func TestMain(m *testing.M) { clitest.RunMain(m) }

// startDevnet runs the devnet command and returns once it has printed its manifest.
func startDevnet(t *testing.T, path string, arguments ...string) (*exec.Cmd, devnet.Manifest) {
	t.Helper()
	arguments = append([]string{"devnet", "--json", "--dir", path, "--block-interval", "200ms"}, arguments...)
	command := exec.CommandContext(t.Context(), clitest.GetExecutable(t), arguments...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	var manifest devnet.Manifest
	if err := json.NewDecoder(output).Decode(&manifest); err != nil {
		t.Fatal(err)
	}
	return command, manifest
}

// isAlive is false for a zombie, which a container's first process may never reap.
func isAlive(t *testing.T, pid int) bool {
	t.Helper()
	command := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid))
	state, err := command.Output()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return err == nil && !strings.Contains(string(state), "Z")
}

func waitForFinalBlock(t *testing.T, node *client.Client, height uint64) (block *api.Block) {
	t.Helper()
	waittest.WaitUntil(t, "the block is final", func() bool {
		var err error
		block, err = node.GetBlock(t.Context(), height)
		return err == nil && block.Final
	})
	return block
}

func TestDevnetTradesStopsAndResumes(t *testing.T) {
	path := t.TempDir()
	command, manifest := startDevnet(t, path, "--nodes", "2")
	node, _ := client.New(manifest.Nodes[0].APIURL)
	for _, market := range []string{"KAL/COIN", "KAL/USD", "ORE/COIN", "ORE/USD", "ASH/COIN", "ASH/USD"} {
		waittest.WaitUntil(t, market+" has a trade", func() bool {
			trades, err := node.ListTrades(t.Context(), market, client.PageRequest{})
			return err == nil && len(trades.Items) > 0
		})
	}
	before := waitForFinalBlock(t, node, 3)
	if err := command.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err != nil || isAlive(t, manifest.Nodes[0].PID) || isAlive(t, manifest.LedgerPID) {
		t.Fatalf("a process remains after SIGTERM, or the exit is not clean: %v", err)
	}
	if _, err := os.Stat(filepath.Join(path, devnet.ManifestFileName)); err == nil {
		t.Error("devnet.json remains after the stop")
	}

	_, resumed := startDevnet(t, path)
	if len(resumed.Nodes) != 2 || resumed.CustodyAddress != manifest.CustodyAddress {
		t.Fatalf("the resumed devnet is %+v", resumed)
	}
	node, _ = client.New(resumed.Nodes[1].APIURL)
	if network, err := node.GetNetwork(t.Context()); err != nil || network.NetworkID != resumed.NetworkID || resumed.NetworkID != manifest.NetworkID {
		t.Errorf("the manifests have network ids %s and %s, and the node has %+v (error: %v)", manifest.NetworkID, resumed.NetworkID, network, err)
	}
	if after := waitForFinalBlock(t, node, 3); after.StateHash != before.StateHash {
		t.Errorf("block 3 has state hash %s after the restart and %s before", after.StateHash, before.StateHash)
	}
}

func TestNoProcessSurvivesAKilledDevnet(t *testing.T) {
	command, manifest := startDevnet(t, t.TempDir(), "--nodes", "2", "--traffic=false")
	if err := syscall.Kill(manifest.Nodes[1].PID, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if err := command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	for _, pid := range []int{manifest.LedgerPID, manifest.Nodes[0].PID, manifest.Nodes[1].PID} {
		waittest.WaitUntil(t, "the process has ended", func() bool { return !isAlive(t, pid) })
	}
}

func TestStartNamesTheNodeThatExited(t *testing.T) {
	path := t.TempDir()
	cluster, err := devnet.Open(devnet.Options{
		Directory: path, Executable: clitest.GetExecutable(t), Purpose: devnet.PurposeScenario,
		Genesis: workload.NewGenesis(1, 1, 2, 1), OnCrash: func(error) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if err := os.Remove(filepath.Join(path, "nodes", "1", "signing.key")); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Start(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "node 1 ended with exit status 1") {
		t.Errorf("error is %v", err)
	}
}
