package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// computeNodeCoreCount returns a node's default GOMAXPROCS: the two cores that it is designed for, or one
// if the nodes outnumber the cores, when a second thread only adds wakeups (journal/peer-transport.md).
func computeNodeCoreCount(nodeCount int) int {
	if nodeCount > runtime.GOMAXPROCS(0) {
		return 1
	}
	return 2
}

// Node is one node of a Cluster. Different nodes may be used concurrently.
type Node struct {
	Index int
	// URL is the base URL of the node's API, which Client calls.
	URL        string
	Client     *client.Client
	SigningKey *ledger.PrivateKey

	cluster  *Cluster
	process  *process
	isPaused bool
	faults   fault.Settings
}

// RunOnNodes calls run concurrently for each of nodes, which must be distinct, and returns the first error.
func RunOnNodes(nodes []*Node, run func(*Node) error) error {
	return runConcurrently(len(nodes), func(index int) error { return run(nodes[index]) })
}

// saveConfig writes the node's paths and addresses. It keeps other settings that the user has edited.
func (n *Node) saveConfig() error {
	nodeConfig, err := config.Load(n.joinPath())
	if errors.Is(err, fs.ErrNotExist) {
		nodeConfig = n.cluster.directory.newNodeConfig(n.cluster.options.WaitForFinality)
	} else if err != nil {
		return err
	}
	n.cluster.directory.setNodePaths(nodeConfig)
	ports, at := n.cluster.directory.definition.Nodes[n.Index], n.cluster.locateNode(n.Index)
	nodeConfig.Ledger.URLs = n.cluster.ListReplicaURLs(n.Index)
	nodeConfig.API.Listen = at.formatAddress(ports.API)
	nodeConfig.Peer.Listen = at.formatAddress(ports.Peer)
	return config.Save(n.joinPath(), nodeConfig)
}

// Restart starts the node's process, after killing the one that is running.
func (n *Node) Restart() (err error) {
	n.Kill()
	arguments := []string{"scenario", "node", "--dir", n.joinPath()}
	if n.cluster.directory.definition.Purpose == PurposeDevnet {
		arguments = []string{"node", "run", "--dir", n.joinPath()}
	}
	command := exec.Command(n.cluster.options.Executable, arguments...)
	coreCount := computeNodeCoreCount(len(n.cluster.options.Genesis.Bonds))
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", coreCount)}, os.Environ()...)
	name := fmt.Sprintf("node %d", n.Index)
	n.process, err = n.cluster.group.startProcess(n.cluster.locateNode(n.Index), name, n.joinPath("node.log"), command, n.cluster.options.OnCrash)
	return err
}

// Kill sends SIGKILL and waits for the exit.
func (n *Node) Kill() {
	n.process.stop(syscall.SIGKILL)
	n.isPaused = false
}

// Pause sends SIGSTOP and waits until the process has stopped.
func (n *Node) Pause() {
	if !n.isPaused {
		n.process.pause()
	}
	n.isPaused = n.IsRunning()
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.process.sendSignal(syscall.SIGCONT)
	n.isPaused = false
}

// GetPID returns the id of the node's latest process. The node must have started.
func (n *Node) GetPID() int { return n.process.command.Process.Pid }

// HasStarted reports whether the node has ever had a process.
func (n *Node) HasStarted() bool { return n.process != nil }

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.process.isRunning() }

// IsResponsive reports whether the node has a process that is not paused.
func (n *Node) IsResponsive() bool { return n.IsRunning() && !n.isPaused }

// Faults returns the faults that are injected into the node.
func (n *Node) Faults() fault.Settings { return n.faults }

// UpdateFaults changes the injected faults of a scenario's node. They survive restarts.
func (n *Node) UpdateFaults(update func(*fault.Settings)) error {
	update(&n.faults)
	return fault.Save(n.joinPath(faultsFileName), n.faults)
}

// ReplaceKey kills the node and replaces its signing key file, as after the loss of a machine.
func (n *Node) ReplaceKey(key *ledger.PrivateKey) error {
	n.Kill()
	n.SigningKey = key
	path := n.joinPath(config.NewDefault().KeyFile)
	return errors.Join(os.Remove(path), keyfile.Save(path, ledger.NewPrivateKey(key.Seed())))
}

func (n *Node) joinPath(names ...string) string {
	return n.cluster.directory.joinNodePath(n.Index, names...)
}
