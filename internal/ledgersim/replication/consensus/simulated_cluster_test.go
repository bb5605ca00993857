package consensus_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const tickMs = 50

// regionDelaysMs holds the one-way delays between the regions A to D of the fast profile's reference network.
var regionDelaysMs = [4][4]int{{0, 40, 75, 35}, {40, 0, 110, 75}, {75, 110, 0, 50}, {35, 75, 50, 0}}

// block is an applied entry.
type block struct {
	position store.Position
	command  string
	// head is the ledger's head after the entry.
	head *ledgerBlock
	// members is the membership after the entry, or zero before the first change.
	members consensus.Members
}

var genesisBlock = block{position: store.Position{Index: 1, Term: 1}, head: firstLedgerBlock}

type event struct {
	timeMs int
	run    func()
}

// conditions are the delays and losses of a cluster.
type conditions struct {
	// delayMsMin and delayMsMax bound the one-way delay, which is drawn once for each pair of replicas.
	delayMsMin, delayMsMax int
	// transferMs is added to a message that carries a command.
	transferMs      int
	syncMsMax       int
	blockIntervalMs int
	// lossPercent of the messages are lost, and longDelayPercent are delayed by seconds.
	lossPercent, longDelayPercent int
	// regions, unless nil, has the region of each replica in regionDelaysMs, and replaces the drawn delays.
	regions []int
}

// cluster runs replicas on one goroutine, with a simulated clock and network. The seed determines everything.
type cluster struct {
	conditions
	t        *testing.T
	random   *rand.Rand
	nowMs    int
	events   []event // The next one is last.
	replicas []*replica
	// initialCount is the number of replicas at the first start.
	initialCount int
	// goal is the change that the operator asks every leader for, or zero.
	goal    ledgerapi.ReplicaChange
	delayMs [consensus.IndexCount][consensus.IndexCount]int
	isCut   [consensus.IndexCount][consensus.IndexCount]bool
	// transferEndMs orders the appends, which have a connection of their own.
	transferEndMs [consensus.IndexCount][consensus.IndexCount]int

	// published holds every block that any replica has applied, at its index less 1.
	published    []block
	leaderByTerm map[uint64]int
	// isMajorityRestored is set once a majority may have lost entries. From then on only the signers' final blocks are checked.
	isMajorityRestored bool

	// head is the newest block, which lastPublisher has published first.
	head            *ledgerBlock
	lastPublisher   *replica
	publishedHashes map[ledger.Hash]bool
	custody         *ledger.Account
	expectsCustody  bool
	signers         []*signer
	savedReports    []consensus.Report
	// isLossAccepted is set once an operator has waived evidence.
	isLossAccepted bool
	// suggestLeaders, unless nil, gives each replica its suggestion once a second.
	suggestLeaders func(*replica) []int
}

func newCluster(t *testing.T, seed uint64, replicaCount int, initial conditions) *cluster {
	cryptotest.SetGlobalRandom(t, seed) // The Raft library draws its timeouts from crypto/rand.
	c := &cluster{
		conditions: initial, initialCount: replicaCount, t: t, random: rand.New(rand.NewPCG(seed, 0)),
		published: []block{genesisBlock}, leaderByTerm: map[uint64]int{},
		head: firstLedgerBlock, publishedHashes: map[ledger.Hash]bool{firstLedgerBlock.Hash: true},
	}
	for range replicaCount {
		c.addMachine()
	}
	t.Cleanup(c.killAll)
	c.startAll()
	return c
}

func (c *cluster) addMachine() *replica {
	index := len(c.replicas)
	c.replicas = append(c.replicas, &replica{cluster: c, index: index, disk: newDisk()})
	for other := range index {
		c.delayMs[index][other] = c.delayMsMin + c.random.IntN(c.delayMsMax-c.delayMsMin+1)
		if c.regions != nil {
			c.delayMs[index][other] = regionDelaysMs[c.regions[index]][c.regions[other]]
		}
		c.delayMs[other][index] = c.delayMs[index][other]
	}
	return c.replicas[index]
}

func (c *cluster) startAll() {
	for _, r := range c.replicas {
		r.startProcess()
	}
}

func (c *cluster) killAll() {
	for _, r := range c.replicas {
		r.killProcess()
	}
}

func (c *cluster) logEvent(format string, values ...any) {
	if *isTraced {
		c.t.Logf("%7d ms: %s", c.nowMs, fmt.Sprintf(format, values...))
	}
}

func (c *cluster) scheduleEvent(delayMs int, run func()) {
	index, _ := slices.BinarySearchFunc(c.events, c.nowMs+delayMs, func(e event, timeMs int) int { return cmp.Compare(timeMs, e.timeMs) })
	c.events = slices.Insert(c.events, index, event{c.nowMs + delayMs, run})
}

// runUntil reports whether isDone became true within timeoutMs.
func (c *cluster) runUntil(timeoutMs int, isDone func() bool) bool {
	deadlineMs := c.nowMs + timeoutMs
	for !isDone() {
		if len(c.events) == 0 || c.events[len(c.events)-1].timeMs > deadlineMs {
			c.nowMs = deadlineMs
			return false
		}
		next := c.events[len(c.events)-1]
		c.events, c.nowMs = c.events[:len(c.events)-1], next.timeMs
		next.run()
	}
	return true
}

func (c *cluster) runFor(durationMs int) { c.runUntil(durationMs, func() bool { return false }) }

// sendPacket calls receive on the recipient's process, unless the packet is lost or no process runs.
func (c *cluster) sendPacket(from, to, extraDelayMs int, receive func(*process)) {
	if c.isCut[from][to] || c.random.IntN(100) < c.lossPercent {
		return
	}
	if c.random.IntN(100) < c.longDelayPercent {
		extraDelayMs += c.random.IntN(8000)
	}
	c.scheduleEvent(c.delayMs[from][to]+extraDelayMs, func() {
		if recipient := c.replicas[to].process; recipient != nil {
			recipient.runTask(func() { receive(recipient) })
		}
	})
}

func (c *cluster) sendMessage(message *raftpb.Message) {
	extraDelayMs := 0
	if slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return len(entry.Data) > 0 }) {
		extraDelayMs = c.transferMs
	}
	from, to := int(message.GetFrom()-1), int(message.GetTo()-1)
	if message.GetType() == raftpb.MsgApp {
		c.transferEndMs[from][to] = max(c.transferEndMs[from][to], c.nowMs+extraDelayMs)
		extraDelayMs = c.transferEndMs[from][to] - c.nowMs
	}
	c.sendPacket(from, to, extraDelayMs, func(p *process) { p.receiveMessage(message) })
}

func (c *cluster) recordPublication(replicaIndex int, applied block) {
	if c.isMajorityRestored {
		return
	}
	if int(applied.position.Index) == len(c.published)+1 {
		c.published = append(c.published, applied)
	}
	if expected := c.published[applied.position.Index-1]; applied.position != expected.position || applied.command != expected.command {
		c.t.Fatalf("published block replaced: replica %d applied %+v, expected %+v", replicaIndex, applied, expected)
	}
}

func (c *cluster) recordLeader(term uint64, replicaIndex int) {
	if previous, found := c.leaderByTerm[term]; found && previous != replicaIndex {
		c.t.Fatalf("two leaders: replicas %d and %d both lead term %d", previous, replicaIndex, term)
	}
	c.leaderByTerm[term] = replicaIndex
}

// findLeader returns a replica that serves as the leader, or nil.
func (c *cluster) findLeader() *replica {
	for _, r := range c.replicas {
		if r.process != nil && r.process.getLeaderTerm() > 0 {
			return r
		}
	}
	return nil
}

// waitForProgress reports whether every running member applies a new block within timeoutMs.
func (c *cluster) waitForProgress(timeoutMs int) bool {
	startMs := uint64(c.nowMs)
	isBehind := func(r *replica) bool {
		return r.process != nil && c.isMember(r) && (r.process.node == nil || r.disk.getHead().TimestampMs <= startMs)
	}
	return c.runUntil(timeoutMs, func() bool { return c.findLeader() != nil && !slices.ContainsFunc(c.replicas, isBehind) })
}

func (c *cluster) expectProgress(condition string) {
	c.t.Helper()
	const progressTimeoutMs = 60_000
	if !c.waitForProgress(progressTimeoutMs) {
		if !*checksProgress {
			c.t.SkipNow()
		}
		for _, r := range c.replicas {
			if r.process != nil {
				c.t.Logf("%+v, last join error: %v", r.process.storage.GetStatus(), r.process.joinErr)
			}
		}
		c.t.Fatalf("no progress within %d ms although %s", progressTimeoutMs, condition)
	}
}
