package prover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// Bounds on the memory of Inclusions.
const (
	cachedBlocksMax  = 256
	cachedBytesMax   = 64 << 20
	cachedHeadersMax = 1024
	downloadsMax     = 2
	// indexEntryBytes estimates one entry of openedBlock.indexes.
	indexEntryBytes = 64
)

var (
	// ErrHeaderVersion means that the block has no Merkle root, so no node can ever prove its transactions.
	ErrHeaderVersion = errors.New("the block has header version 1, which has no receipts")
	// ErrBusy means that the context ended during the downloads of other blocks.
	ErrBusy = errors.New("too many receipts wait for a block from the ledger")
	// ErrOtherBranch means that a fork or a lagging ledger endpoint got in the way, and that a later attempt can succeed.
	ErrOtherBranch = errors.New("the block is not final at the ledger's endpoint, or does not hold the transaction")
)

// Location names a transaction in the block at Height.
type Location struct {
	Height uint64
	ID     ledger.Hash
}

// Archive is the ledger, as the source of blocks that have left RecentBlocks. Inclusions verifies its answers.
type Archive interface {
	GetHeads(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error)
	GetBlock(ctx context.Context, height uint64) ([]byte, error)
}

// Inclusions builds inclusion proofs. It hashes a block at the first request for one of its transactions, so a node
// without clients spends nothing on them. It is safe for concurrent use.
type Inclusions struct {
	network *protocol.Network
	recent  *RecentBlocks
	// finalHeaders holds, by height, a final block's signed header and those of its descendants.
	finalHeaders *lru.Cache[uint64, [][]byte]
	opening      singleflight.Group
	downloads    *semaphore.Weighted
	// opened is keyed by signed header. mutex guards its additions and openedBytes.
	opened      *lru.Cache[string, *openedBlock]
	mutex       sync.Mutex
	openedBytes int
}

// openedBlock is immutable.
type openedBlock struct {
	tree      *ledger.BodyTree
	indexes   map[ledger.Hash]int
	sizeBytes int
}

// NewInclusions returns an Inclusions that prefers the blocks of recent.
func NewInclusions(network *protocol.Network, recent *RecentBlocks) *Inclusions {
	p := &Inclusions{network: network, recent: recent, downloads: semaphore.NewWeighted(downloadsMax)}
	// The constructors fail only for a size below 1.
	p.finalHeaders, _ = lru.New[uint64, [][]byte](cachedHeadersMax)
	p.opened, _ = lru.NewWithEvict(cachedBlocksMax, func(_ string, evicted *openedBlock) { p.openedBytes -= evicted.sizeBytes })
	return p
}

// ProveFinal returns the proof that a final block holds the transaction at location, and its index in that block.
func (p *Inclusions) ProveFinal(ctx context.Context, archive Archive, location Location) (*api.InclusionProof, int, error) {
	return p.buildProof(ctx, archive, location, ledgerapi.SignedHeadsMax)
}

// ProveIncluded is ProveFinal without the descendants' headers, so the block need not be final.
func (p *Inclusions) ProveIncluded(ctx context.Context, archive Archive, location Location) (*api.InclusionProof, int, error) {
	return p.buildProof(ctx, archive, location, 1)
}

func (p *Inclusions) buildProof(ctx context.Context, archive Archive, location Location, headerCount int) (*api.InclusionProof, int, error) {
	branch := p.recent.GetBranch()
	signedHeaders := branch.listSignedHeaders(location.Height, headerCount)
	if signedHeaders == nil {
		finalHeaders, err := p.loadFinalHeaders(ctx, archive, location.Height)
		if err != nil {
			return nil, 0, err
		}
		signedHeaders = finalHeaders[:headerCount]
	} else if headerCount == ledgerapi.SignedHeadsMax {
		p.finalHeaders.Add(location.Height, signedHeaders)
	}
	if header, _ := ledger.DecodeHeader(signedHeaders[0]); header.Version() == ledger.Version1 { // Both sources have decoded it.
		return nil, 0, ErrHeaderVersion
	}
	block, err := p.getOpenedBlock(ctx, archive, branch.GetBlock(location.Height), location.Height, signedHeaders[0])
	if err != nil {
		return nil, 0, err
	}
	index, found := block.indexes[location.ID]
	if !found {
		return nil, 0, ErrOtherBranch
	}
	leaf, path := block.tree.BuildPath(index)
	return &api.InclusionProof{Headers: signedHeaders, Leaf: leaf, Path: path}, index, nil
}

func (p *Inclusions) loadFinalHeaders(ctx context.Context, archive Archive, height uint64) ([][]byte, error) {
	if cached, found := p.finalHeaders.Get(height); found {
		return cached, nil
	}
	heads, err := archive.GetHeads(ctx, height+ledger.FinalityDepth)
	if err != nil {
		return nil, err
	}
	headers, err := heads.Verify(p.network.ChainID, p.network.ProducerKey)
	if err != nil {
		return nil, fmt.Errorf("the ledger's headers from block %d are invalid: %w", height, err)
	}
	if len(headers) < ledgerapi.SignedHeadsMax || headers[0].Height != height {
		return nil, ErrOtherBranch
	}
	for index, encoded := range heads.Headers {
		heads.Headers[index] = ledger.TrimSignedHeader(encoded)
	}
	p.finalHeaders.Add(height, heads.Headers)
	return heads.Headers, nil
}

// getOpenedBlock returns the block with signedHeader. applied is the node's own block at height, or nil.
func (p *Inclusions) getOpenedBlock(
	ctx context.Context, archive Archive, applied *RecentBlock, height uint64, signedHeader []byte,
) (*openedBlock, error) {
	key := string(signedHeader)
	// A block's requests arrive together, and share one attempt. If its first client leaves, the others repeat theirs.
	opened, err, _ := p.opening.Do(key, func() (any, error) {
		if cached, found := p.opened.Get(key); found {
			return cached, nil
		}
		if applied != nil && bytes.Equal(applied.SignedHeader, signedHeader) {
			return p.openBlock(applied.Encode(), key)
		}
		if p.downloads.Acquire(ctx, 1) != nil {
			return nil, ErrBusy
		}
		defer p.downloads.Release(1)
		encoded, err := archive.GetBlock(ctx, height)
		if err != nil {
			return nil, err
		}
		return p.openBlock(encoded, key)
	})
	if err != nil {
		return nil, err
	}
	return opened.(*openedBlock), nil
}

func (p *Inclusions) openBlock(encoded []byte, expectedHeader string) (*openedBlock, error) {
	if string(ledger.TrimSignedHeader(encoded)) != expectedHeader {
		return nil, ErrOtherBranch
	}
	tree, err := ledger.OpenBodyTree(encoded)
	if err != nil {
		return nil, err
	}
	entries := tree.ListEntries()
	block := &openedBlock{tree: tree, indexes: make(map[ledger.Hash]int, len(entries)), sizeBytes: cap(encoded) + indexEntryBytes*len(entries)}
	for _, entry := range entries {
		block.indexes[ledger.ComputeTransactionID(p.network.ChainID, entry.Encoded)] = entry.Index
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openedBytes += block.sizeBytes
	p.opened.Add(expectedHeader, block)
	for p.openedBytes > cachedBytesMax && p.opened.Len() > 1 {
		p.opened.RemoveOldest()
	}
	return block, nil
}
