package audit

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// amounts holds base units, indexed by protocol.AssetID.
type amounts = [protocol.AssetsMax]uint64

// Auditor audits one exchange block by block. It performs no I/O and is not safe for concurrent use.
type Auditor struct {
	genesis *protocol.Genesis
	chain   *replay.Chain
	log     *violationLog

	balances  balanceSheet
	bids      bidBook
	custody   custodyAccount
	payouts   payoutRegister
	agreement agreementLog

	// blocks has one entry for each height from the genesis start block on.
	blocks     []blockSummary
	rejections map[string]int
	evidence   Evidence
}

// blockSummary is what the audit remembers of one block.
type blockSummary struct {
	BlockRecord
	checkpoint protocol.Checkpoint
	// custodyBalances and authority are custody's after the block.
	custodyBalances amounts
	authority       *ledger.Authority
	// nextBatch describes the oldest batch that an earlier block sealed and this one did not execute.
	nextBatch sealedBatch
	// paidPayouts lists the payouts that the block executed.
	paidPayouts []*PayoutRecord
}

// New returns an auditor at the start block of genesis.
func New(genesis *protocol.Genesis) (*Auditor, error) {
	chain, err := replay.New(genesis)
	if err != nil {
		return nil, err
	}
	auditor := &Auditor{
		genesis:    genesis,
		chain:      chain,
		log:        newViolationLog(),
		balances:   newBalanceSheet(genesis),
		bids:       bidBook{heldBySequence: map[uint64]uint64{}},
		custody:    newCustodyAccount(genesis),
		payouts:    payoutRegister{byID: map[protocol.PayoutID]*PayoutRecord{}},
		agreement:  newAgreementLog(),
		rejections: map[string]int{},
	}
	for _, market := range genesis.Markets {
		auditor.bids.prices = append(auditor.bids.prices, market.InitialPrice)
	}
	auditor.startBlock(chain.Head())
	auditor.finishBlock()
	return auditor, nil
}

// ApplyBlock audits the next final block. An error means that the block could not be replayed;
// violations go into the report.
func (a *Auditor) ApplyBlock(encoded []byte) error {
	verified, err := a.chain.Verifier().VerifyBlock(encoded)
	if err != nil {
		return err
	}
	return a.applyVerifiedBlock(verified)
}

func (a *Auditor) applyVerifiedBlock(verified *replay.VerifiedBlock) error {
	header := &verified.Source().Header
	if expected := a.getHead().Height + 1; header.Height != expected {
		return fmt.Errorf("the audit received block %d, expected final block %d", header.Height, expected)
	}
	events, err := a.chain.ApplyVerified(verified)
	if err != nil {
		return fmt.Errorf("audit block %d: %w", header.Height, err)
	}
	a.auditEvents(events)
	return nil
}

func (a *Auditor) auditEvents(events *event.Block) {
	a.startBlock(events.Checkpoint)
	a.auditTransactions(events)
	if !a.isFrozen() {
		a.balances.applyTrades(events.Trades)
		a.applyOrders(events.Orders)
		a.recordSealedBatches(events.Sealed)
		a.checkBondsLocked()
		a.checkLimit()
		a.checkChangedBalances()
		a.checkConservation(&events.Exposure)
	}
	a.finishBlock()
}

func (a *Auditor) startBlock(checkpoint protocol.Checkpoint) {
	a.blocks = append(a.blocks, blockSummary{BlockRecord: BlockRecord{Height: checkpoint.Height}, checkpoint: checkpoint})
}

func (a *Auditor) finishBlock() {
	head := a.getHead()
	head.custodyBalances, head.authority = a.custody.balances, a.custody.authority
	head.SignerCount = len(head.authority.Keys)
	a.evidence.P6.UnpaidPayoutCountMax = max(a.evidence.P6.UnpaidPayoutCountMax, a.payouts.unpaidCount)
	a.compareEarlyAttestations()
}

// isFrozen reports whether a theft has frozen the exchange, which then owes and credits nothing more.
func (a *Auditor) isFrozen() bool { return a.chain.State().Theft() != nil }

func (a *Auditor) getHead() *blockSummary { return &a.blocks[len(a.blocks)-1] }

// findBlock returns the summary of the block at height, or nil if it has not been audited.
func (a *Auditor) findBlock(height uint64) *blockSummary {
	if height < a.genesis.Start.Height || height > a.getHead().Height {
		return nil
	}
	return &a.blocks[height-a.genesis.Start.Height]
}

// addViolation records a violation in the block under audit.
func (a *Auditor) addViolation(promise Promise, format string, arguments ...any) {
	a.log.addViolation(promise, a.getHead().Height, format, arguments...)
}

func (a *Auditor) formatAmount(asset protocol.AssetID, amount uint64) string {
	return a.genesis.FormatAmount(asset, amount) + " " + a.genesis.Assets[asset].Symbol
}
