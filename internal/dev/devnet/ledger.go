package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// replicaPorts are the ports of one of several ledger replicas.
type replicaPorts struct {
	API  int `json:"api"`
	Raft int `json:"raft"`
}

// ledgerReplica is one replica of a Cluster's ledger and its latest process.
type ledgerReplica struct {
	location
	index     int
	directory string
	port      int
	// releaseRaftPort ends the claim of a port at which the replica binds UDP itself.
	releaseRaftPort func() error
	// publicPort is where the nodes reach the replica. It differs from port if a link limits their traffic.
	publicPort int
	client     *ledgerhttp.Client
	process    *process
}

// joinReplicaPath returns the directory of the ledger replica at index.
func (d *directory) joinReplicaPath(index int) string {
	if d.definition.Genesis.LedgerReplicas <= 1 || d.definition.Purpose == PurposeHosts {
		return d.joinPath(ledgerDirectoryName)
	}
	return d.joinPath(ledgerDirectoryName, strconv.Itoa(index))
}

// prepareReplicas creates the stopped replicas. A single one has the ledger's port. With several, that
// port belongs to a proxy, so that LedgerURL outlives any of them.
func (c *Cluster) prepareReplicas() (err error) {
	stored := &c.directory.definition
	if stored.Genesis.LedgerReplicas <= 1 {
		return c.appendReplica(stored.LedgerPort)
	}
	if len(stored.Replicas) != stored.Genesis.LedgerReplicas {
		stored.Replicas = make([]replicaPorts, stored.Genesis.LedgerReplicas)
	}
	var addresses []string
	for index, previous := range stored.Replicas {
		apiPort, apiErr := c.ports.claimPort(previous.API)
		raftPort, raftErr := c.ports.claimPort(previous.Raft)
		if err := cmp.Or(apiErr, raftErr, c.appendReplica(apiPort)); err != nil {
			return err
		}
		stored.Replicas[index] = replicaPorts{API: apiPort, Raft: raftPort}
		c.replicas[index].releaseRaftPort = c.ports.releaseByPort[raftPort]
		addresses = append(addresses, c.replicas[index].formatAddress(apiPort))
	}
	started, err := startProxy(formatAddress(loopbackHost, stored.LedgerPort), addresses, newLink(rate.Inf))
	if err == nil {
		c.proxies = append(c.proxies, started)
	}
	return err
}

func (c *Cluster) appendReplica(port int) error {
	index := len(c.replicas)
	at := c.locateReplica(index)
	client, err := ledgerhttp.NewClient(at.formatURL(port))
	c.replicas = append(c.replicas,
		&ledgerReplica{location: at, index: index, directory: c.directory.joinReplicaPath(index), port: port, publicPort: port, client: client})
	return err
}

// LedgerURL returns the base URL of the ledger.
func (c *Cluster) LedgerURL() string { return formatURL(c.directory.definition.LedgerPort) }

// StartLedger starts every stopped replica, a destroyed one with an empty disk, and waits until all answer.
func (c *Cluster) StartLedger(ctx context.Context) error {
	// An empty replica copies from a running one, so it starts last.
	for _, isInitialized := range []bool{true, false} {
		for _, replica := range c.replicas {
			if replica.process.isRunning() || datadir.IsInitialized(replica.directory) != isInitialized {
				continue
			}
			if err := c.startReplica(ctx, replica); err != nil {
				return err
			}
		}
	}
	return c.waitForRunningReplicas(ctx)
}

func (c *Cluster) startReplica(ctx context.Context, replica *ledgerReplica) (err error) {
	name := "the ledger"
	if len(c.replicas) > 1 {
		name = fmt.Sprint("ledger replica ", replica.index)
	}
	keyPath := filepath.Join(replica.directory, datadir.ProducerKeyFileName)
	if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) {
		if err := keyfile.Save(keyPath, c.Network.Producer); err != nil {
			return err
		}
	}
	logPath := filepath.Join(replica.directory, "ledger.log")
	replica.process, err = c.group.startProcess(replica.location, name, logPath, c.buildReplicaCommand(replica), c.options.OnCrash)
	if err != nil || len(c.replicas) == 1 {
		return err
	}
	return replica.process.waitUntil(ctx, func(ctx context.Context) error {
		_, err := replica.client.GetReplicaStatus(ctx)
		return err
	})
}

func (c *Cluster) buildReplicaCommand(replica *ledgerReplica) *exec.Cmd {
	command := exec.Command(c.options.Executable, "ledger", "run",
		"--dir", replica.directory,
		"--listen", replica.formatAddress(replica.port),
		"--block-interval", c.options.BlockInterval.String(),
		"--seed", strconv.FormatUint(c.Network.Seed, 10))
	if c.options.Purpose == PurposeScenario {
		command.Args = append(command.Args, "--manual")
	} else {
		command.Args = append(command.Args, "--fork-probability", fmt.Sprint(c.options.ForkProbability))
	}
	var addresses []string
	for index, ports := range c.directory.definition.Replicas {
		addresses = append(addresses, c.replicas[index].formatAddress(ports.Raft))
	}
	if len(addresses) > 0 {
		_ = replica.releaseRaftPort() // releaseAll reports its error.
		command.Args = append(command.Args,
			"--replicas", strings.Join(addresses, ","), "--replica-index", strconv.Itoa(replica.index))
	}
	return command
}

func (c *Cluster) listRunningReplicas() []*ledgerReplica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(replica *ledgerReplica) bool { return !replica.process.isRunning() })
}

// waitForRunningReplicas waits until each of them obtains an answer from the leader.
func (c *Cluster) waitForRunningReplicas(ctx context.Context) error {
	running := c.listRunningReplicas()
	return runConcurrently(len(running), func(index int) error {
		return running[index].process.waitUntil(ctx, func(ctx context.Context) error {
			_, err := running[index].client.GetAccount(ctx, c.Network.Custody)
			return err
		})
	})
}

// ListTimings returns what each running replica has recorded about its recent blocks.
func (c *Cluster) ListTimings(ctx context.Context) (timings []ledgerapi.BlockTiming, err error) {
	for _, replica := range c.listRunningReplicas() {
		recorded, err := replica.client.ListTimings(ctx)
		if err != nil {
			return nil, err
		}
		timings = append(timings, recorded...)
	}
	return timings, nil
}

// KillLedger sends every replica SIGKILL, which loses the mempool.
func (c *Cluster) KillLedger() { c.stopReplicas(syscall.SIGKILL) }

func (c *Cluster) stopReplicas(signal syscall.Signal) {
	for _, replica := range c.replicas {
		replica.process.stop(signal)
	}
}

// DestroyLedgerLeader sends the leader SIGKILL, deletes its directory, and waits for a new leader. If that
// would leave no majority, it first replaces the replicas that were destroyed before.
func (c *Cluster) DestroyLedgerLeader(ctx context.Context) error {
	if len(c.listRunningReplicas())-1 <= len(c.replicas)/2 {
		if err := c.StartLedger(ctx); err != nil {
			return err
		}
	}
	leader, err := c.waitForLeader(ctx)
	if err != nil {
		return err
	}
	if err := c.DestroyReplica(leader.index); err != nil {
		return err
	}
	return c.waitForRunningReplicas(ctx)
}

// DestroyReplica sends the replica at index SIGKILL, and deletes its directory.
func (c *Cluster) DestroyReplica(index int) error {
	c.replicas[index].process.stop(syscall.SIGKILL)
	return os.RemoveAll(c.replicas[index].directory)
}

func (c *Cluster) waitForLeader(ctx context.Context) (leader *ledgerReplica, err error) {
	running := c.listRunningReplicas()
	err = running[0].process.waitUntil(ctx, func(ctx context.Context) error {
		for _, replica := range running {
			if status, err := replica.client.GetReplicaStatus(ctx); err == nil && status.IsLeader {
				leader = replica
				return nil
			}
		}
		return errors.New("the ledger has no leader")
	})
	return leader, err
}
