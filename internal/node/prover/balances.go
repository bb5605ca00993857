package prover

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// pendingCountMax bounds the copies that wait for a certificate. It allows a checkpoint in every block.
	pendingCountMax = certificationBlocks + 1
	// certificationBlocks is the least distance from a checkpoint to the head that makes its batch final.
	certificationBlocks = 2 + ledger.FinalityDepth
)

// Balances proves balances at the newest certified checkpoint height. The zero value is ready for concurrent use,
// and its readers take no lock.
type Balances struct {
	newest atomic.Pointer[CertifiedState]

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending is in the order of capture, and lastCopy is the newest capture, certified or not.
	pending  []*exchange.AccountProver
	lastCopy *merkle.Prover
}

// CertifiedState is the accounts at a checkpoint that a final block holds. It is immutable.
type CertifiedState struct {
	*exchange.AccountProver
	// certificates also has that of the previous state, for a client that received its proof just before.
	certificates map[uint64]Certificate
}

// CaptureState copies the accounts of state if it is at a checkpoint height.
func (b *Balances) CaptureState(state *exchange.State) {
	if !state.IsCheckpointHeight() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	captured := state.CaptureAccountProver(b.lastCopy)
	b.lastCopy = captured.Accounts
	if len(b.pending) == pendingCountMax {
		b.pending = slices.Delete(b.pending, 0, 1)
	}
	b.pending = append(b.pending, captured)
}

// ObserveBlock must follow each block. state is the state after it, and certificate the Certifier's result for it.
func (b *Balances) ObserveBlock(state *exchange.State, block *event.Block, certificate Certificate, ledgerHeight uint64) {
	if block.Theft != nil { // The balances are no longer backed.
		b.newest.Store(nil)
		return
	}
	b.resolvePending(block, certificate)
	// While catching up, skip a copy that a later one will replace.
	intervalBlocks := state.Signers().Parameters()[protocol.CheckpointIntervalBlocks]
	if block.Height+2*intervalBlocks+certificationBlocks > ledgerHeight {
		b.CaptureState(state)
	}
}

// resolvePending publishes the copies that certificate covers, and drops those that can get no certificate.
func (b *Balances) resolvePending(block *event.Block, certificate Certificate) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var publishedHeight uint64
	for _, captured := range b.pending {
		if slices.Contains(certificate.Checkpoints, captured.Checkpoint) {
			b.publishState(captured, certificate)
			publishedHeight = captured.Checkpoint.Height
		}
	}
	b.pending = slices.DeleteFunc(b.pending, func(captured *exchange.AccountProver) bool {
		height := captured.Checkpoint.Height
		return height <= publishedHeight || (height+1 == block.Height && len(block.Sealed) == 0)
	})
}

func (b *Balances) publishState(captured *exchange.AccountProver, certificate Certificate) {
	certificates := map[uint64]Certificate{}
	if previous := b.newest.Load(); previous != nil {
		certificates[previous.Checkpoint.Height] = previous.certificates[previous.Checkpoint.Height]
	}
	certificates[captured.Checkpoint.Height] = certificate
	b.newest.Store(&CertifiedState{AccountProver: captured, certificates: certificates})
}

// GetNewest returns the newest certified state, or nil.
func (b *Balances) GetNewest() *CertifiedState { return b.newest.Load() }

// FindCertificate returns the certificate of the checkpoint at height, if that is s or its predecessor.
func (s *CertifiedState) FindCertificate(height uint64) (Certificate, bool) {
	certificate, found := s.certificates[height]
	return certificate, found
}

// BuildProof returns the proof of owner's balances, if owner had the account accountIndex in s.
func (s *CertifiedState) BuildProof(owner ledger.Address, accountIndex int) (api.BalanceProof, bool) {
	leaf, path := s.Accounts.BuildPath(accountIndex)
	if !bytes.HasPrefix(leaf, owner[:]) {
		return api.BalanceProof{}, false
	}
	return api.BalanceProof{
		Checkpoint: s.Checkpoint, BucketIndex: uint64(path.BucketIndex), Leaves: path.Leaves, Siblings: path.Siblings,
		Scalars: s.Scalars, TrailingFields: s.TrailingFields, Listings: s.encodeListings(),
	}, true
}

func (s *CertifiedState) encodeListings() []byte {
	if !s.Catalog.HasListings() {
		return nil
	}
	return s.Catalog.AppendListings(nil)
}

// BuildListingReceipt returns the receipt of s's listings without its batch, and the location of that.
func (s *CertifiedState) BuildListingReceipt() (api.ListingReceipt, Location) {
	certificate := s.certificates[s.Checkpoint.Height]
	return api.ListingReceipt{
		Listings: s.Catalog.AppendListings(nil), Checkpoint: s.Checkpoint, Fields: append([][]byte{s.Scalars, s.AccountsRoot}, s.TrailingFields...),
	}, Location{Height: certificate.height, ID: certificate.batchIDs[slices.Index(certificate.Checkpoints, s.Checkpoint)]}
}
