package server

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/gateway"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// Backend is the node behind a Server. Its methods are called concurrently.
type Backend interface {
	// GetStatus is called for every request, so it must not wait for a block that is being applied.
	GetStatus() NodeStatus
	// ReadChain calls read while no block is being applied.
	ReadChain(read func(chain *replay.Chain))
	// ReadAccounts calls read with the last applied block, without waiting for the next.
	ReadAccounts(read func(exchange.AccountReader))
	// SignCheckpoint attests a final checkpoint of the node's own replay. It fails without a key.
	SignCheckpoint(checkpoint protocol.Checkpoint) (protocol.Attestation, bool)
	// LoadChain returns a new chain from the newest snapshot at or below heightMax, or from genesis.
	LoadChain(heightMax uint64) (*replay.Chain, error)
	// FindSnapshotHeight returns the height at which LoadChain would start, without loading anything.
	FindSnapshotHeight(heightMax uint64) uint64
}

// NodeStatus is the node's part of api.Status. It is immutable once returned.
type NodeStatus struct {
	State       api.NodeState
	Head, Final protocol.Checkpoint
	// SignedHead is the signed header of Head, or nil. It covers the time until the first PublishBlock, which follows the status.
	SignedHead []byte
	// Catalog is that of the state at Head, or nil before that is loaded.
	Catalog      *protocol.Catalog
	LedgerHeight uint64
	SigningKey   ledger.PublicKey
	Signing      bool
	Detail       string
	Halt         *api.Halt
	// LacksFrozenState is set if the node has halted, but serves as little as a syncing one for good.
	LacksFrozenState bool
	Settlement       api.Settlement
	// ChainSettlement is Settlement from the blocks alone. It is nil if Settlement stands for it, and has no State while a live node cannot tell.
	ChainSettlement *api.Settlement
	// SummarizeProposals is nil until the node is live.
	SummarizeProposals func() api.ProposalSummary

	Peers map[ledger.PublicKey]PeerStatus
	// IsLedgerUnreachable is set while no ledger endpoint answers, so that LedgerHeight may be old.
	IsLedgerUnreachable bool
	// IsFinalUnconfirmed is set while no ledger endpoint has reached the block of Final.
	IsFinalUnconfirmed bool
	// isCatchingUp is the result of UpdateCatchingUp.
	isCatchingUp bool
	// hasResumed is set from a pause of the process until the node has compared its height with the ledger's.
	hasResumed bool
	isStarved  bool
	// reportedHeight is the value of heightMax when the status was read.
	reportedHeight uint64
	heightMax      *monotonicHeight
	// IsRelayed is set while the node gets its blocks from peers.
	IsRelayed bool
	// IsReplayOnly is set while the rules in force are older than those that this software signs under.
	IsReplayOnly bool
}

// lagBlocksMax is how far a healthy node is behind while it applies the deepest fork.
const lagBlocksMax = ledger.FinalityDepth + 1

// getReportedState returns the state for the status and the probes.
func (s *NodeStatus) getReportedState() api.NodeState {
	if s.LacksFrozenState {
		return api.StateHalted
	}
	return s.State
}

// UpdateCatchingUp must follow each change of Head or LedgerHeight. The stream of a node that has fallen behind carries
// old blocks, so LedgerHeight is as old as the last probe, and the node stays stale until it lacks at most one block.
func (s *NodeStatus) UpdateCatchingUp() {
	hasFallenBehind := s.isCatchingUp || s.IsLedgerUnreachable || s.LedgerHeight > s.Head.Height+lagBlocksMax
	s.isCatchingUp = hasFallenBehind && s.LedgerHeight > s.Head.Height+1
}

// describeStaleness says why a live node's head may not be the ledger's. It returns "" otherwise.
func (s *NodeStatus) describeStaleness() string {
	switch {
	case s.State != api.StateLive:
		return ""
	case s.IsLedgerUnreachable:
		return "no ledger endpoint answers, so later blocks may exist"
	case s.IsFinalUnconfirmed:
		return fmt.Sprintf("no ledger endpoint has this node's final block %d", s.Final.Height)
	case s.isStarved:
		return "the node lacks processor time, so its history and streams wait"
	case s.hasResumed:
		return "the node was paused, so later blocks may exist"
	case s.isCatchingUp || s.LedgerHeight > s.Head.Height+lagBlocksMax:
		return fmt.Sprintf("the ledger is %d blocks ahead", s.LedgerHeight-s.Head.Height)
	default:
		return ""
	}
}

// isCurrent reports whether the node's own blocks can stand in for the ledger.
func (s *NodeStatus) isCurrent() bool { return s.State == api.StateLive && !s.isStale() }

func (s *NodeStatus) isStale() bool { return s.describeStaleness() != "" }

// isHaltedAlone reports whether other nodes may have continued. Only a theft halts every honest node at one block.
func (s *NodeStatus) isHaltedAlone() bool {
	return s.State == api.StateHalted && s.Halt != nil && s.Halt.TransactionID.IsZero()
}

// monotonicHeight is the greatest height that the node has applied or named in a response.
type monotonicHeight struct{ atomic.Uint64 }

func (w *monotonicHeight) raise(height uint64) {
	for current := w.Load(); current < height && !w.CompareAndSwap(current, height); {
		current = w.Load()
	}
}

// newAsOf describes a response that reflects head. The node applies a fork one block at a time, so its height can
// fall. Such a response is stale, and so the height of the others never falls.
func (s *NodeStatus) newAsOf(head protocol.Checkpoint, finalHeight uint64) api.AsOf {
	s.heightMax.raise(head.Height)
	return api.AsOf{
		Height: head.Height, BlockHash: head.BlockHash, FinalHeight: finalHeight, Final: head.Height <= finalHeight,
		Stale: s.isStale() || s.isHaltedAlone() || head.Height < s.reportedHeight,
	}
}

// PeerStatus is what the node knows of the peer with one signing key.
type PeerStatus struct {
	Connected bool
	// AttestedHeight is the last height at which the node compared state hashes with the peer, or 0.
	AttestedHeight uint64
	Agrees         bool
}

// Ledger is the base ledger that a Server reaches for its clients, so that they need only the node's URL.
type Ledger interface {
	gateway.Ledger
	GetDetails(ctx context.Context) (ledgerapi.Details, error)
	GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error)
	GetBlock(ctx context.Context, height uint64) ([]byte, error)
	GetHeads(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error)
	RequestFunds(ctx context.Context, address ledger.Address) (ledger.SubmitResult, error)
	// FollowBlocks feeds the backfill of the history.
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error
}
