package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var testLimits = Limits{ClientPerSecondMax: 4e6, ClientBurstMax: 2e6, TotalPerSecondMin: 32_000, DelayTarget: 62 * time.Millisecond}

// modelClient offers transactions of sizeBytes at random times, and sends them while it has credit.
type modelClient struct {
	key                  string
	perSecond, sizeBytes float64
	backlogCount         int
	isWaiting            bool
	// transitBytes have credit, but have not reached the node.
	transitBytes float64
	sentBytes    float64
}

// nodeModel is a Share in front of a queue that drains at bytesPerSecond. A transaction reaches the queue lagSteps after its credit.
type nodeModel struct {
	*Share
	random                                   *rand.Rand
	clients                                  []*modelClient
	now                                      time.Time
	bytesPerSecond, queuedBytes, servedBytes float64
	inTransit                                [][]*modelClient
	delays                                   []time.Duration
}

func newNodeModel(bytesPerSecond float64, lagSteps int) *nodeModel {
	return &nodeModel{
		Share: NewShare(testLimits, time.Time{}), random: rand.New(rand.NewPCG(1, 0)), bytesPerSecond: bytesPerSecond, inTransit: make([][]*modelClient, lagSteps),
	}
}

func (m *nodeModel) addClients(count int, perSecond, sizeBytes float64) []*modelClient {
	for range count {
		m.clients = append(m.clients, &modelClient{key: strconv.Itoa(len(m.clients)), perSecond: perSecond, sizeBytes: sizeBytes})
	}
	return m.clients[len(m.clients)-count:]
}

// run returns the used part of the capacity, and the 99th percentile of the delay.
func (m *nodeModel) run(duration time.Duration) (utilization float64, delayP99 time.Duration) {
	m.servedBytes, m.delays = 0, nil
	for _, client := range m.clients {
		client.sentBytes = 0
	}
	for range duration / sampleInterval {
		m.now = m.now.Add(sampleInterval)
		m.delays = append(m.delays, time.Duration(m.queuedBytes/m.bytesPerSecond*float64(time.Second)))
		m.Advance(m.now, m.delays[len(m.delays)-1])
		var senders []*modelClient
		for _, client := range m.clients {
			senders = m.stepClient(client, senders)
		}
		for _, client := range m.inTransit[0] {
			m.Charge(client.key, client.sizeBytes)
			m.queuedBytes, client.transitBytes = m.queuedBytes+client.sizeBytes, client.transitBytes-client.sizeBytes
			client.sentBytes += client.sizeBytes
		}
		m.inTransit = append(m.inTransit[1:], senders)
		served := min(m.queuedBytes, m.bytesPerSecond*sampleInterval.Seconds())
		m.queuedBytes, m.servedBytes = m.queuedBytes-served, m.servedBytes+served
	}
	slices.Sort(m.delays)
	return m.servedBytes / m.bytesPerSecond / duration.Seconds(), m.delays[len(m.delays)*99/100]
}

// stepClient appends client to senders for each transaction that it sends.
func (m *nodeModel) stepClient(client *modelClient, senders []*modelClient) []*modelClient {
	client.backlogCount += int(client.perSecond*sampleInterval.Seconds() + m.random.Float64())
	for ; client.backlogCount > 0 && !client.isWaiting; client.backlogCount-- {
		if balance := m.GetBalance(client.key); balance <= client.transitBytes {
			client.isWaiting = balance <= 0
			m.AwaitBalance(client.key, func() { client.isWaiting = false })
			break
		}
		senders, client.transitBytes = append(senders, client), client.transitBytes+client.sizeBytes
	}
	return senders
}

func TestThreeTimesTheCapacityKeepsThroughputAndAShortQueue(t *testing.T) {
	const capacityBytes = 400_000
	for name, addClients := range map[string]func(*nodeModel){
		"traders": func(m *nodeModel) { m.addClients(5000, 1.5, 160) },
		"makers":  func(m *nodeModel) { m.addClients(5, 300, 800) },
		"both":    func(m *nodeModel) { m.addClients(2000, 0.5, 160); m.addClients(5, 260, 800) },
	} {
		for _, lagSteps := range []int{1, 15} {
			m := newNodeModel(capacityBytes, lagSteps)
			addClients(m)
			m.run(6 * time.Second)
			utilization, delay := m.run(10 * time.Second)
			if utilization < 0.95 || delay > 250*time.Millisecond {
				t.Errorf("%s with a lag of %d steps: utilization is %.3f and the delay %s, expected 0.95 and 250ms", name, lagSteps, utilization, delay)
			}
		}
	}
}

func TestOverloadSlowsOnlyTheBusiestClientsAndEndsWithItsCause(t *testing.T) {
	m := newNodeModel(400_000, 1)
	traders, makers := m.addClients(500, 1, 160), m.addClients(2, 1000, 800)
	m.run(10 * time.Second)
	for _, trader := range traders {
		require.Equal(t, 0, trader.backlogCount)
	}
	m.run(5 * time.Second)
	if ratio := makers[0].sentBytes / makers[1].sentBytes; math.Abs(ratio-1) > 0.05 {
		t.Errorf("the ratio of the makers' bytes is %.2f, expected 1", ratio)
	}
	m.bytesPerSecond *= 100
	m.run(1500 * time.Millisecond)
	require.Equal(t, 1, m.GetFraction())
}

func TestDebtsOfACrowdDoNotLeaveTheNodeIdle(t *testing.T) {
	const capacityBytes = 400_000
	for _, lagSteps := range []int{1, 15} {
		m := newNodeModel(capacityBytes/20, lagSteps)
		m.addClients(1000, 7.5, orderBytes)
		m.addClients(2000, 0, orderBytes) // They have moved to another node.
		for clients := range slices.Chunk(m.clients, 30) {
			for _, client := range clients {
				m.Charge(client.key, 3*orderBytes) // Repeated transactions need no credit.
			}
			m.queuedBytes = m.bytesPerSecond
			m.run(controlPeriod)
		}
		for range 30 {
			m.queuedBytes = m.bytesPerSecond // Connections and heartbeats take the processor.
			m.run(controlPeriod)
		}
		m.bytesPerSecond = capacityBytes
		_, firstDelay := m.run(5 * time.Second)
		utilization, delay := m.run(5 * time.Second)
		if delay = max(delay, firstDelay); utilization < 0.95 || delay > 500*time.Millisecond {
			t.Errorf("with a lag of %d steps, utilization is %.3f and the delay %s, expected 0.95 and 500ms", lagSteps, utilization, delay)
		}
	}
}

func TestShortStallSlowsNoClient(t *testing.T) {
	m := newNodeModel(400_000, 1)
	m.addClients(1000, 1.5, 160)
	m.run(2 * time.Second)
	m.queuedBytes += 0.12 * m.bytesPerSecond
	for range 20 {
		m.run(controlPeriod)
		require.Equal(t, 0, m.CountExhausted())
	}
}

func TestLightTrafficPassesAtAnyDelay(t *testing.T) {
	share, now := NewShare(testLimits, time.Time{}), time.Time{}
	for step := range 1000 {
		now = now.Add(sampleInterval)
		share.Advance(now, time.Hour)
		client := strconv.Itoa(step % 7)
		if balance := share.GetBalance(client); balance <= 0 {
			t.Fatalf("the balance at step %d is %f", step, balance)
		}
		share.Charge(client, orderBytes)
	}
}

func TestLimitTotalCapsAnIdleNode(t *testing.T) {
	m := newNodeModel(1e9, 1)
	m.addClients(300, 10, 160)
	m.addClients(3, 500, 800)
	m.LimitTotal(200_000)
	m.run(2 * time.Second)
	if utilization, _ := m.run(5 * time.Second); math.Abs(utilization*1e9/200_000-1) > 0.1 {
		t.Errorf("the total is %.0f bytes a second, expected 200000", utilization*1e9)
	}
}

func TestWindowRecoversFromOneOmittedOrder(t *testing.T) {
	window := NewWindow(ledger.ProfileStandard)
	initialRoom := window.GetRoom(0)
	window.RecordBlock(10, orderBytes, orderBytes, 1)
	require.Equal(t, orderBytes/2, window.GetRoom(0))
	window.RecordBlock(10+recoveryBlockCount, 0, 0, 0)
	require.Equal(t, initialRoom, window.GetRoom(0))
}

func TestWindowKeepsFullBlocksFullAndTheMempoolShort(t *testing.T) {
	const blockBytes, transitBlocks = 300_000, 1
	window, mempoolBytes, includedTotal := NewWindow(ledger.ProfileFast), 0, 0
	window.blockWorkBytes = blockBytes
	inTransit := make([]int, transitBlocks+1)
	for height := range 200 {
		pendingBytes := mempoolBytes + inTransit[0] + inTransit[1]
		mempoolBytes += inTransit[0]
		included := min(mempoolBytes, blockBytes)
		mempoolBytes -= included
		window.RecordBlock(uint64(height), pendingBytes, mempoolBytes, float64(included)/blockBytes)
		inTransit = append(inTransit[1:], min(3*blockBytes, window.GetRoom(pendingBytes-included)))
		if height >= 20 {
			if includedTotal += included; mempoolBytes > blockBytes {
				t.Fatalf("block %d leaves %d bytes in the mempool, expected at most %d", height, mempoolBytes, blockBytes)
			}
		}
	}
	if utilization := float64(includedTotal) / (180 * blockBytes); utilization < 0.95 {
		t.Errorf("utilization is %.3f, expected 0.95", utilization)
	}
}

func TestBlockFillsByItsQuotesOrItsBytes(t *testing.T) {
	ladder := protocol.ReplaceLadder{Asks: make([]protocol.Quote, 100)}
	for index := range ladder.Asks {
		ladder.Asks[index] = protocol.Quote{Price: uint64(1 + index), Quantity: 1}
	}
	for expectedPercent, operations := range map[int][]ledger.Operation{75: protocol.WrapOperations(ladder), 65: {{Data: make([]byte, 1000)}}} {
		transactions := slices.Repeat([]ledger.IncludedTransaction{{Transaction: ledger.Transaction{Operations: operations}}}, 1000)
		fill, _ := MeasureFill(&ledger.Block{Transactions: transactions}, ledger.ProfileFast)
		require.Equal(t, expectedPercent, int(100*fill))
	}
}

const (
	// The maker's share of each block is divided by shareDivisor at shareChangeHeight.
	shareDivisor, shareChangeHeight = 10, 50
	// A connection that uses whole blocks has up to three of them pending.
	steadyCancelWaitBlocksMax = 3
)

// listCancelWaitBlocks returns, for each height, how many of its shares a maker that fills its window has sent ahead of a cancel.
func listCancelWaitBlocks() (waitBlocks []float64) {
	const blockBytes = 300_000
	window, mempoolBytes, inTransit := NewWindow(ledger.ProfileFast), 0, make([]int, 2)
	window.blockWorkBytes = blockBytes
	for height := range 200 {
		shareBytes := blockBytes
		if height >= shareChangeHeight {
			shareBytes /= shareDivisor
		}
		pendingBytes := mempoolBytes + inTransit[0] + inTransit[1]
		includedBytes := min(mempoolBytes+inTransit[0], shareBytes)
		mempoolBytes += inTransit[0] - includedBytes
		window.RecordBlock(uint64(height), pendingBytes, mempoolBytes, float64(includedBytes)/float64(shareBytes))
		inTransit = append(inTransit[1:], window.GetRoom(pendingBytes-includedBytes))
		waitBlocks = append(waitBlocks, float64(mempoolBytes+inTransit[0]+inTransit[1])/float64(shareBytes))
	}
	return waitBlocks
}

// A cancel follows the earlier ladders of its lane, so this is the best bound on its wait (STREAM-3).
func TestSmallerShareDelaysACancelOnlyByWhatWasAlreadySent(t *testing.T) {
	for height, waitBlocks := range listCancelWaitBlocks() {
		waitBlocksMax := steadyCancelWaitBlocksMax
		if height >= shareChangeHeight {
			waitBlocksMax = max(waitBlocksMax, shareChangeHeight+steadyCancelWaitBlocksMax*shareDivisor-height)
		}
		if waitBlocks > float64(waitBlocksMax) {
			t.Fatalf("after block %d, a cancel follows %.2f shares, expected at most %d", height, waitBlocks, waitBlocksMax)
		}
	}
}
