// Command broadcast times three ways to deliver a block from three replicas to the nodes of their regions: whole
// copies, a pipelined binary tree, and the production shard engine. Each host runs one process with the same
// flags but -index; run-local does so in network namespaces. Every node prints one line for each block.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const regionCount = 3

var startBlock = ledger.BlockRef{Hash: ledger.Hash{1}}

var oneWayDelaysMs = [regionCount][regionCount]time.Duration{{0, 40, 75}, {40, 0, 110}, {75, 110, 0}}

// strategy is one host's part in a phase.
type strategy interface {
	// prepareBlock runs on a replica, untimed, and returns the function that publishes the block.
	prepareBlock(encoded []byte) (publish func())
	handleMessage(from int, payload []byte)
}

type host struct {
	index, nodeCount int
	// events runs everything but socket I/O on one goroutine.
	events   chan func()
	outboxes []chan []byte
	phase    byte
	strategy strategy
	// reportBlock records that this node has the block at height.
	reportBlock func(height uint64)
}

// getRegion divides the nodes 36:35:29. The replicas follow the nodes.
func (h *host) getRegion(index int) int {
	if index >= h.nodeCount {
		return index - h.nodeCount
	}
	percent := index * 100 / h.nodeCount
	return min(percent/36, 1) + percent/71
}

func (h *host) listRegionNodes() (indexes []int) {
	for index := range h.nodeCount {
		if h.getRegion(index) == h.getRegion(h.index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (h *host) sendMessage(to int, payload []byte) {
	h.outboxes[to] <- peer.AppendFrame(nil, append([]byte{h.phase, byte(h.index)}, payload...))
}

// scheduleEvent runs event after delay unless the phase has ended.
func (h *host) scheduleEvent(phase byte, delay time.Duration, event func()) {
	time.AfterFunc(delay, func() {
		h.events <- func() {
			if h.phase == phase {
				event()
			}
		}
	})
}

func (h *host) readMessages(socket net.Conn, addsDelay bool) {
	type arrival struct {
		time  time.Time
		frame []byte
	}
	arrivals := make(chan arrival, 1<<10)
	defer close(arrivals)
	go func() {
		for next := range arrivals {
			from := int(next.frame[1])
			if addsDelay {
				time.Sleep(time.Until(next.time.Add(oneWayDelaysMs[h.getRegion(from)][h.getRegion(h.index)] * time.Millisecond)))
			}
			h.events <- func() {
				if h.strategy != nil && next.frame[0] == h.phase {
					h.strategy.handleMessage(from, next.frame[2:])
				}
			}
		}
	}()
	for {
		frame, err := peer.ReadFrame(socket, 2*ledger.BlockBytesMax)
		if err != nil {
			return
		}
		arrivals <- arrival{time.Now(), frame}
	}
}

func writeMessages(address string, outbox <-chan []byte) {
	socket, err := net.Dial("tcp", address)
	for ; err != nil; socket, err = net.Dial("tcp", address) {
		time.Sleep(500 * time.Millisecond)
	}
	for frame := range outbox {
		if _, err := socket.Write(frame); err != nil {
			log.Printf("write to %s: %v", address, err)
		}
	}
}

func buildBlock(parent ledger.BlockRef, sizeBytes int) (ledger.BlockRef, []byte) {
	block, random := ledger.Block{Header: ledger.Header{Height: parent.Height + 1, Parent: parent.Hash}}, rand.NewChaCha8(parent.Hash)
	for range sizeBytes / ledger.DataBytesMax {
		data := make([]byte, ledger.DataBytesMax)
		_, _ = random.Read(data)
		block.Transactions = append(block.Transactions, ledger.IncludedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: data}}}})
	}
	encoded := block.Sign(replaytest.ChainID, replaytest.ProducerKey())
	return ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(replaytest.ChainID)}, encoded
}

// runPhase returns the phase's end. A dead node keeps its connections and stops just before the first block.
func (h *host) runPhase(phase byte, text string, start time.Time) time.Time {
	var mode string
	var blockKiB, deadCount, blockCount, intervalMs int
	require.Value(fmt.Sscan(strings.ReplaceAll(text, ":", " "), &mode, &blockKiB, &deadCount, &blockCount, &intervalMs))
	getBlockTime := func(height uint64) time.Time {
		return start.Add(2*time.Second + time.Duration(int(height-1)*intervalMs)*time.Millisecond)
	}
	time.Sleep(time.Until(start))
	h.events <- func() {
		h.phase = phase
		h.reportBlock = func(height uint64) { fmt.Println(phase, text, height, time.Since(getBlockTime(height)).Milliseconds()) }
		h.strategy = map[string]func(*host) strategy{"whole": newWhole, "tree": newTree, "shards": newShards}[mode](h)
	}
	if h.index < h.nodeCount && (h.index+1)*deadCount/h.nodeCount > h.index*deadCount/h.nodeCount {
		h.scheduleEvent(phase, 1900*time.Millisecond, func() { h.strategy = nil })
	}
	for head := startBlock; h.index >= h.nodeCount && head.Height < uint64(blockCount); {
		var encoded []byte
		head, encoded = buildBlock(head, blockKiB<<10)
		blockTime := getBlockTime(head.Height)
		time.Sleep(time.Until(blockTime) - 500*time.Millisecond)
		h.events <- func() {
			publish := h.strategy.prepareBlock(encoded)
			h.scheduleEvent(phase, time.Until(blockTime), publish)
		}
	}
	return getBlockTime(uint64(blockCount) + 1)
}

func main() {
	hosts := flag.String("hosts", "", "comma-separated host:port of every node, and then of the three replicas")
	index := flag.Int("index", 0, "index of this process in -hosts")
	startUnix := flag.Int64("start", 0, "Unix time of the first phase; the hosts' clocks must agree")
	phases := flag.String("phases", "shards:4096:0:6:3000", "comma-separated MODE:BLOCK_KIB:DEAD_NODES:BLOCKS:INTERVAL_MS; MODE is whole, tree or shards")
	addsDelay := flag.Bool("add-delay", false, "delay received messages as between three regions, on a network that has no delay")
	flag.Parse()
	addresses := strings.Split(*hosts, ",")
	h := &host{index: *index, nodeCount: len(addresses) - regionCount, events: make(chan func(), 1<<14)}
	listener := require.Value(net.Listen("tcp", addresses[h.index]))
	go func() {
		for {
			go h.readMessages(require.Value(listener.Accept()), *addsDelay)
		}
	}()
	for peerIndex, address := range addresses {
		h.outboxes = append(h.outboxes, make(chan []byte, 1<<11))
		go writeMessages(address, h.outboxes[peerIndex])
	}
	go func() {
		for runEvent := range h.events {
			runEvent()
		}
	}()
	start := time.Unix(*startUnix, 0)
	for phaseIndex, text := range strings.Split(*phases, ",") {
		start = h.runPhase(byte(phaseIndex+1), text, start)
	}
	time.Sleep(time.Until(start))
}

// whole sends one copy from the replica to each node of its region.
type whole struct{ *host }

func newWhole(h *host) strategy { return whole{h} }

func (w whole) prepareBlock(encoded []byte) func() {
	return func() {
		for _, index := range w.listRegionNodes() {
			w.sendMessage(index, encoded)
		}
	}
}

func (w whole) handleMessage(_ int, payload []byte) {
	w.reportBlock(require.Value(ledger.DecodeBlock(payload)).Height)
}

func encodeUints(values ...int) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(value))
	}
	return encoded
}
