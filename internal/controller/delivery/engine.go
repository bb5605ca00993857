package delivery

import (
	"cmp"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// Verifier is the part of replay.Verifier that an Engine uses.
type Verifier interface {
	VerifyHeader(encoded []byte) (ledger.Header, error)
	VerifyManifest(manifest *shard.Manifest) (ledger.Header, error)
	VerifyBlock(encoded []byte) (*replay.VerifiedBlock, error)
}

// Config is the fixed input of an Engine.
type Config struct {
	ChainID  ledger.ChainID
	Profile  ledger.Profile
	Verifier Verifier
	// Keys are the node's signing keys, whose shards it forwards.
	Keys []ledger.PublicKey
}

// View is what an Engine needs from the replayed state. It is immutable.
type View struct {
	Final ledger.BlockRef
	// Sources maps each key of an elected operator to all of that operator's keys, as shard owners.
	Sources map[ledger.PublicKey][]shard.OwnerID
	// TimeoutMs is the time without progress after which a block is requested by another route.
	TimeoutMs uint64
	// IntervalMs is the block interval, or 0 for the default.
	IntervalMs uint64
	// EpochMin is the earliest epoch in which the head of a peer counts.
	EpochMin uint64
}

// Output is what the runtime must do after some inputs.
type Output struct {
	// Messages are for the peers' HandleMessage. They are paced, so the runtime sends them at once.
	Messages []Message
	// Fetches lists the calls that should be running. The runtime starts those whose pointer is new, and cancels those that are gone.
	Fetches []*Fetch
	// Report, unless nil, replaces the previous one for the controller.
	Report *Report
	// WakeAtMs, unless 0, is the time at which to call AdvanceTime and TakeOutput if no input arrives.
	WakeAtMs uint64
}

// FetchKind names the call to the ledger that a Fetch stands for.
type FetchKind uint8

const (
	// FetchShards is shard.Source.FetchShards. Its results go to HandleFetchedUpdate and FinishFetch.
	FetchShards FetchKind = iota
	// FetchBlock is ledger.Client.GetBlock for Block.Height. Its result goes to FinishBlockFetch.
	FetchBlock
)

// Fetch is one call to the ledger.
type Fetch struct {
	Kind FetchKind
	shard.Request
}

// Message is a payload for the peer that authenticated with the key To.
type Message struct {
	To      ledger.PublicKey
	Payload []byte
}

// Counters counts the work of an Engine since its creation. Sizes are those of block and shard data.
type Counters struct {
	// StreamBytes and FetchedBytes came from the ledger, and PeerBytes from peers. They include duplicates.
	StreamBytes, FetchedBytes, PeerBytes uint64
	// ForwardedBytes are own shards sent to peers, and ServedBytes the answers to their requests.
	ForwardedBytes, ServedBytes uint64
	// PeerRequests and LedgerRequests count the requests for missing shards or blocks.
	PeerRequests, LedgerRequests uint64
	// BannedPeers counts the peers that sent data that the producer did not sign.
	BannedPeers uint64
}

// Engine is one node's part in block delivery. It is not thread-safe.
type Engine struct {
	config Config
	view   View
	nowMs  uint64

	store      store
	stream     streamState
	epochProof EpochProof
	// endpointHeight is the highest head in the epoch of epochProof that a ledger endpoint has shown.
	endpointHeight uint64
	// peers holds the connected peers in the order of compareRingPositions.
	peers      []*peer
	peersByKey map[ledger.PublicKey]*peer

	announcer   announcer
	uploader    uploader
	repair      repairState
	fallback    fallbackState
	passthrough passthroughLimits

	report   Report
	output   Output
	counters Counters
}

// New returns an Engine that delivers the blocks after view.Final.
func New(config Config, view View) *Engine {
	e := &Engine{config: config, peersByKey: map[ledger.PublicKey]*peer{}}
	e.passthrough.fetchedHeights = map[ledger.PublicKey]uint64{}
	e.Restart(view)
	return e
}

// Restart continues after view.Final, with the stored blocks if they descend from it. The runtime must open a new stream.
func (e *Engine) Restart(view View) {
	e.SetView(view)
	if hash, isStored := e.store.chain[view.Final.Height]; isStored && hash == view.Final.Hash {
		e.store.takenHeight, e.store.finalHeight = view.Final.Height, max(e.store.finalHeight, view.Final.Height)
		for height := e.store.oldestHeight; height <= view.Final.Height; height++ {
			e.store.findChainEntry(height).decoded = nil
		}
		e.openHeights()
		return
	}
	e.store = newStore(view.Final)
	e.stream = streamState{height: view.Final.Height, progressAtMs: e.nowMs}
	e.repair = repairState{progressAtMs: e.nowMs}
	e.announcer.generation++
	e.announcer.isOutdated = true
}

// SetView follows each applied block.
func (e *Engine) SetView(view View) {
	e.view = view
	e.view.IntervalMs = cmp.Or(view.IntervalMs, ledger.DefaultIntervalMs)
	for key, known := range e.peersByKey {
		known.isElected = view.Sources[key] != nil
	}
	e.discardOutdatedHeads()
}

// AdvanceTime sets the time, in milliseconds of any monotonic clock.
func (e *Engine) AdvanceTime(nowMs uint64) { e.nowMs = max(e.nowMs, nowMs) }

// TakeOutput returns the work that the inputs since the last call have caused.
func (e *Engine) TakeOutput() Output {
	e.updateFallback()
	e.updateReport()
	e.announceStatus()
	e.repairBlocks()
	e.backfillStore()
	e.uploadData()
	e.fetchPassthroughBlocks()
	output := e.output
	e.output = Output{}
	return output
}

// GetCounters returns the counters.
func (e *Engine) GetCounters() Counters { return e.counters }

func (e *Engine) sendMessage(to *peer, payload []byte) {
	e.output.Messages = append(e.output.Messages, Message{To: to.key, Payload: payload})
}

// checkDeadline reports whether deadlineMs has passed, and otherwise asks to be woken then.
func (e *Engine) checkDeadline(deadlineMs uint64) (hasPassed bool) {
	if deadlineMs > e.nowMs && (e.output.WakeAtMs == 0 || deadlineMs < e.output.WakeAtMs) {
		e.output.WakeAtMs = deadlineMs
	}
	return deadlineMs <= e.nowMs
}
