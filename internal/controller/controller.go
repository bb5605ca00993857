package controller

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/distance"
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Config is the fixed input of a Controller.
type Config struct {
	Genesis *protocol.Genesis
	// Keys are the node's signing keys, newest first. During a key replacement the previous key signs
	// the batches of the old authority. A controller without keys only observes.
	Keys []*ledger.PrivateKey
	// Endpoint, unless empty, is published whenever the chain has another one for this operator.
	Endpoint string
	// Location is published whenever the chain has another one for this operator.
	Location protocol.Location
	// WaitForFinality delays each signature until the sealing block is final. Turn it on for a ledger
	// that does not enforce anchors, where it is the only protection against paying for an orphaned
	// cause. It is off because it adds 2 blocks to every payout, which breaks the 40-block refund
	// deadline. See journal/simulation.md.
	WaitForFinality bool
	// SavedHeads is the result of GetHeads in an earlier run.
	SavedHeads resumption.Heads
	// EpochMin is the earliest epoch of the ledger in which a peer's head counts.
	EpochMin uint64
}

// Controller is the state of one node. Methods named Get, List, Sign or Chain change nothing and may
// run concurrently with each other; every other method needs exclusive access.
type Controller struct {
	config Config
	chain  *replay.Chain
	state  State
	nowMs  uint64
	// ledgerHeight is the highest head that any route has shown in ledgerEpoch, once isLedgerHeightKnown.
	ledgerEpoch, ledgerHeight uint64
	isLedgerHeightKnown       bool
	// ledgerHeightAtMs is when ledgerHeight last rose.
	ledgerHeightAtMs uint64
	// wasCaughtUp is set if the controller then lacked at most the new block.
	wasCaughtUp bool
	// startHeight is ledgerHeight when the controller began to sync.
	startHeight uint64
	// isStartHeightOpen is set from OpenStartHeight to FixStartHeight.
	isStartHeightOpen bool
	// awaitsLivePeer is set from AwaitLivePeer to the next OpenStartHeight.
	awaitsLivePeer bool
	routeProgress  routeProgress

	// appliedHeads ends with the last applied block, and highestHeads with the highest of any run.
	appliedHeads, highestHeads resumption.Heads
	// epochProof and outdatedPeers are those of the last delivery.Report.
	epochProof    delivery.EpochProof
	outdatedPeers []ledger.PublicKey

	nonFinalBlocks replay.FinalityQueue
	checkpoints    map[uint64]protocol.Checkpoint
	sources        map[ledger.PublicKey]deliverySource
	// pacedLedgerHeight is ledgerHeight at the last block that could open a recovery round.
	pacedLedgerHeight uint64
	// excusedHeight is the last block that could not have included the oldest outstanding batch, and
	// missedBlocks the number of blocks after it.
	excusedHeight uint64
	missedBlocks  uint64
	// chainExcusedHeights holds, by height modulo its length, the excusedHeight that the chain up to that block implies.
	chainExcusedHeights [ledger.FinalityDepth + 2]heightRange
	// restored is nil on an EVM chain, whose headers show no fork.
	restored *restoredState

	// suspectedHalt is the mismatch that a local replay is checking, and halt the confirmed one.
	suspectedHalt *Halt
	halt          *Halt
	// disputedHeight, unless 0, is a block at which a replay confirmed the own state against a majority that
	// lacks the threshold.
	disputedHeight uint64
	// isChainObsolete is set from the request for that replay until ReplaceChain.
	isChainObsolete bool
	// upgradeError is set while the child of the head needs rules that this software lacks.
	upgradeError error

	// unsampledBlock is the head block until the price feed has it, or nil.
	unsampledBlock *event.Block
	// priceStepHeight is the head at which the price feed's latest step is due.
	priceStepHeight uint64
	// isPriceStepNear is set if a step is due before the next regular check.
	isPriceStepNear  bool
	priceSourceState PriceSourceState
	// wasPriceConfigured marks the configured markets of an expired report. The report that abstains in them removes their marks from the state.
	wasPriceConfigured [protocol.PrimaryMarketsMax]bool

	pool        *cosign.Pool
	relay       *relay.Relay
	distances   *distance.Tracker
	feed        *pricefeed.Feed
	peers       peerSet
	attestation attestationSender
	heartbeat   heartbeatSender
	// replacedKeySenders is indexed like Config.Keys.
	replacedKeySenders []replacedKeySender
	poster             poster
	output             Output
	counters           Counters
}

// New returns a Syncing controller that owns chain.
func New(config Config, chain *replay.Chain) *Controller {
	r := &Controller{
		config:       config,
		state:        Syncing,
		highestHeads: config.SavedHeads,
		pool:         cosign.NewPool(config.Genesis.ChainID, config.Keys),
		peers:        peerSet{byKey: map[ledger.PublicKey]*peer{}},
	}
	// Nodes connect in much the same order, so each starts its round robins at an index of its own.
	if len(config.Keys) > 0 {
		r.attestation.nextPeerIndex = int(computeKeyOffset(config.Keys[0]))
	}
	r.distances = distance.New(relayHost{r}.IsElected)
	r.pool.IsNearLeader = r.isNearLeader
	r.relay = relay.New(relayHost{r}, r.pool, r.attestation.nextPeerIndex)
	r.ReplaceChain(chain)
	return r
}

// ReplaceChain continues from another chain: a fetched snapshot, or an earlier state after
// Output.ReplayRequired. A Live controller stays Live.
func (c *Controller) ReplaceChain(chain *replay.Chain) {
	c.chain = chain
	c.isChainObsolete = false
	c.nonFinalBlocks = replay.FinalityQueue{}
	c.excusedHeight = chain.Head().Height
	c.resetChainExcusedHeights()
	c.checkpoints = map[uint64]protocol.Checkpoint{chain.Head().Height: chain.Head()}
	c.feed = pricefeed.New(c.config.Genesis)
	c.unsampledBlock = nil
	c.sources = map[ledger.PublicKey]deliverySource{}
	c.updateSources()
	c.updatePeerOwners()
	c.updatePool()
}

// Chain returns the chain, which the caller must only read.
func (c *Controller) Chain() *replay.Chain { return c.chain }

// AdvanceTime sets the time, in milliseconds of any monotonic clock. Time only paces retries and
// attestations; nothing that is signed depends on it.
func (c *Controller) AdvanceTime(nowMs uint64) { c.nowMs = max(c.nowMs, nowMs) }

// ObserveLedgerHeight reports a head of the ledger in the newest known epoch, applied or not.
// It must come from a header that the producer signed: a false one would keep the controller syncing.
func (c *Controller) ObserveLedgerHeight(height uint64) {
	if !c.isLedgerHeightKnown {
		c.isLedgerHeightKnown = true
		c.startHeight = height
	}
	if height > c.ledgerHeight {
		c.ledgerHeight = height
		c.ledgerHeightAtMs = c.nowMs
		c.wasCaughtUp = c.chain.Head().Height+1 >= height
		c.attestation.flushAtMs = c.nowMs + attestationDelayMs
	}
}

// OpenStartHeight keeps a Syncing controller so until FixStartHeight. Otherwise the first height decides when it
// starts to sign, and that may be the head of a peer that is catching up itself.
func (c *Controller) OpenStartHeight() { c.isStartHeightOpen, c.awaitsLivePeer = true, false }

// AwaitLivePeer reports that no ledger endpoint answers. It replaces FixStartHeight, which follows once a route has shown
// that it follows the ledger's head.
func (c *Controller) AwaitLivePeer() { c.awaitsLivePeer = true }

// Shares of the timeout base.
const (
	// routeIdlePercent is the time without a new head after which the routes count as caught up.
	routeIdlePercent = 50
	// routeCatchUpPercentMax bounds the wait for that, because the interval may be below intervalMsMin.
	routeCatchUpPercentMax = 10_000
)

// routeProgress is what hasCurrentRoute has observed.
type routeProgress struct {
	hasCurrentBlock bool
	// initialHeight, unless 0, is ledgerHeight when a route was first known to be live.
	initialHeight uint64
	// deadlineMs is 0 until ledgerHeight exceeds initialHeight.
	deadlineMs uint64
	// nextQueryAtMs is when the routes are asked for the ledger's height again. It is 0 until one has been asked.
	nextQueryAtMs uint64
	// reportedHeight, unless nil, is the lowest answer. Every true one is at least the ledger's height at the node's start.
	reportedHeight *uint64
}

// ObserveCurrentBlock reports a block that the node's clock dates after its start.
func (c *Controller) ObserveCurrentBlock() { c.routeProgress.hasCurrentBlock = true }

// hasCurrentRoute reports whether ledgerHeight is the ledger's present height. A peer stays live while it is cut off
// from the ledger, and while it catches up afterwards. So ledgerHeight must reach the height that the routes report.
// Unless ObserveCurrentBlock was called, which a wrong clock prevents, it must also rise and stop rising.
func (c *Controller) hasCurrentRoute() bool {
	if !c.hasLiveRoute() {
		return false
	}
	progress := &c.routeProgress
	if progress.hasCurrentBlock && c.checkReportedHeight() {
		return true
	}
	progress.initialHeight = cmp.Or(progress.initialHeight, c.ledgerHeight)
	if c.ledgerHeight == progress.initialHeight {
		return false
	}
	progress.deadlineMs = cmp.Or(progress.deadlineMs, c.nowMs+c.computeTimeoutMs(routeCatchUpPercentMax))
	currentAtMs := progress.deadlineMs
	if c.checkReportedHeight() {
		currentAtMs = min(currentAtMs, c.ledgerHeightAtMs+c.computeTimeoutMs(routeIdlePercent))
	}
	c.scheduleWake(currentAtMs)
	return c.nowMs >= currentAtMs
}

// checkReportedHeight reports whether ledgerHeight has reached the height that the ledger reports through the elected routes,
// or there is no such route. Until then it repeats the query. An answer cannot be verified, so it only delays the start.
func (c *Controller) checkReportedHeight() (isReached bool) {
	progress := &c.routeProgress
	if progress.reportedHeight != nil && c.ledgerHeight >= *progress.reportedHeight {
		return true
	}
	if c.nowMs >= progress.nextQueryAtMs {
		routeCount := c.relay.QueryLedgerHeight(c.config.Genesis.Custody.Address, func(height uint64) {
			if progress.reportedHeight == nil || height < *progress.reportedHeight {
				progress.reportedHeight = &height
			}
		})
		if routeCount > 0 {
			progress.nextQueryAtMs = c.nowMs + c.computeTimeoutMs(routeIdlePercent)
		}
	}
	c.scheduleWake(progress.nextQueryAtMs)
	return progress.nextQueryAtMs == 0
}

// hasLiveRoute relies on attestations, which a syncing peer does not send. One counts once a signed header has confirmed its height.
func (c *Controller) hasLiveRoute() bool {
	return slices.ContainsFunc(c.peers.ordered, func(known *peer) bool {
		return known.Latest.Height > 0 && known.Latest.Height <= ledger.ComputeFinalHeight(c.ledgerHeight) && c.relay.IsRoute(known.Key)
	})
}

// FixStartHeight makes a Syncing controller sign from the highest head that it has observed.
func (c *Controller) FixStartHeight() { c.isStartHeightOpen, c.startHeight = false, c.ledgerHeight }

// HandleLedgerConnect reports a new connection to the ledger, which may have lost its mempool.
func (c *Controller) HandleLedgerConnect() { c.pool.HandleLedgerConnect() }

// GetIdentityKey returns the key that identifies the operator: the newest that the chain knows, or else the
// newest. It returns nil for an observer.
func (c *Controller) GetIdentityKey() *ledger.PrivateKey {
	for _, key := range c.config.Keys {
		if _, found := c.getRegistry().FindOperatorByKey(key.PublicKey()); found {
			return key
		}
	}
	if len(c.config.Keys) == 0 {
		return nil
	}
	return c.config.Keys[0]
}

func (c *Controller) getRegistry() *registry.Registry { return c.chain.State().Signers() }

// hasReachedStartHeight is the condition for signing. The target is fixed, so a controller that is slower
// than the ledger reaches it too, and then signs like any live controller that lags.
func (c *Controller) hasReachedStartHeight() bool {
	return c.isLedgerHeightKnown && !c.isStartHeightOpen && c.chain.Head().Height >= c.startHeight
}

func (c *Controller) isCaughtUp() bool {
	return c.isLedgerHeightKnown && c.chain.Head().Height >= c.ledgerHeight
}
