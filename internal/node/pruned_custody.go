package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	prunedCustodyBackoffInitial = time.Second
	prunedCustodyBackoffMax     = 10 * time.Minute
)

// custodyReader is the part of a ledger's client that CheckPrunedCustody needs.
type custodyReader interface {
	ledger.BlockFollower
	GetDetails(ctx context.Context) (ledgerapi.Details, error)
	GetAccountAt(ctx context.Context, address ledger.Address, height uint64) (ledger.Account, error)
}

// verifyPrunedCustody repeats CheckPrunedCustody until that decides or the node stops. The node runs meanwhile, because the blocks
// come from an archive, whose outage must not keep a signer from starting.
func (p *process) verifyPrunedCustody() error {
	if p.genesis.ChainID.IsEVM() {
		return nil
	}
	for delay := time.Duration(0); wait.Sleep(p.ctx, delay); delay = backoff.ComputeNext(delay, prunedCustodyBackoffInitial, prunedCustodyBackoffMax) {
		switch err := CheckPrunedCustody(p.ctx, p.ledger, p.genesis); {
		case errors.Is(err, errGenesisMismatch):
			return fmt.Errorf("%w; check genesis_file", err)
		case err == nil || p.ctx.Err() != nil:
			return nil
		default:
			p.Logger.Warn("cannot check custody's authority at the start block yet", "error", err)
		}
	}
	return nil
}

// CheckPrunedCustody compares genesis with custody's last authority change up to the start block, if the ledger has pruned the record
// that CheckGenesis reads. That change is usually in the start block, so the search goes backward in ranges of doubling length.
func CheckPrunedCustody(ctx context.Context, base custodyReader, genesis *protocol.Genesis) error {
	if _, err := base.GetAccountAt(ctx, genesis.Custody.Address, genesis.Start.Height); !errors.Is(err, ledgerapi.ErrPruned) {
		return err
	}
	for last, blockCount := genesis.Start, uint64(1); last.Height > 0; blockCount *= 2 {
		authority, version, parent, err := findAuthorityChange(ctx, base, genesis, last, min(blockCount, last.Height))
		if err != nil {
			return err
		} else if authority != nil {
			return compareAuthority(genesis, authority, version)
		}
		last = parent
	}
	details, err := base.GetDetails(ctx)
	if err != nil {
		return err
	}
	return compareAuthority(genesis, details.GenesisAuthorities[genesis.Custody.Address], 0)
}

// findAuthorityChange returns the last authority that custody set in the blockCount blocks that end with last, or nil, and the parent
// of those blocks. It verifies their hashes, so a false endpoint cannot stop the node.
func findAuthorityChange(
	ctx context.Context, base ledger.BlockFollower, genesis *protocol.Genesis, last ledger.BlockRef, blockCount uint64,
) (authority *ledger.Authority, version uint64, parent ledger.BlockRef, _ error) {
	var previous ledger.BlockRef
	err := ledger.FollowBlockRange(ctx, base, last.Height+1-blockCount, last.Height, func(_ *ledger.Header, encoded []byte) error {
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return err
		}
		if previous.Hash.IsZero() {
			parent = ledger.BlockRef{Height: block.Height - 1, Hash: block.Parent}
		} else if block.Parent != previous.Hash {
			return fmt.Errorf("the endpoint's block %d does not follow its block %d", block.Height, previous.Height)
		}
		previous = ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(genesis.ChainID)}
		for _, included := range block.Transactions {
			for _, operation := range included.Operations {
				if included.Sender == genesis.Custody.Address && operation.Authority != nil {
					authority, version = operation.Authority, included.AuthorityVersion+1
				}
			}
		}
		return nil
	})
	if err == nil && previous != last {
		err = fmt.Errorf("the endpoint's block %d has hash %s, expected %s", last.Height, previous.Hash, last.Hash)
	}
	return authority, version, parent, err
}
