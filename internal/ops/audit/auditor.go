package audit

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// amounts holds base units of the primary assets, and allAmounts those of every asset. Both are indexed by protocol.AssetID.
type (
	amounts    = [protocol.PrimaryAssetsMax]uint64
	allAmounts = [protocol.AssetsMax]uint64
)

// Auditor audits one exchange block by block. It performs no I/O and is not safe for concurrent use.
type Auditor struct {
	genesis *protocol.Genesis
	chain   *replay.Chain
	books
	// pinnedCheckpoints has a key for each height that a node has published. A compaction stores that block's checkpoint there.
	pinnedCheckpoints map[uint64]*protocol.Checkpoint
	// tokenTransfers sums the base units that a tokenLogCheck has yet to compare. It is nil without one.
	tokenTransfers map[tokenTransfer]uint64
}

// books is all that the audit has computed by itself. The exported fields of it and its parts are
// the saved state; the others are rebuilt.
type books struct {
	Log        *violationLog
	Balances   balanceSheet
	Bids       bidBook
	Custody    custodyAccount
	Payouts    payoutRegister
	Deferrals  deferralBook
	Agreement  agreementLog
	Governance ballotBook
	Listings   listingBook
	Closing    closingBook
	TradeKeys  tradeKeyBook
	// FeeAllowances holds the relay fees that each grant on an EVM chain may still cost.
	FeeAllowances map[tradeKey]uint64
	Expiries      expiryBook
	Stops         stopBook
	Prices        bondPrices
	Pause         matchingPause
	// Remainders holds the token's units below one base unit that each sender has deposited, by a key without a height.
	Remainders map[tokenTransfer]uint64
	// OutcomeChains holds the outcome chain's value after the head's parent and after the head.
	OutcomeChains [ledger.FinalityDepth]ledger.Hash
	// Parameters holds the parameters of the latest audited block.
	Parameters protocol.Parameters

	// Blocks has one entry for each height from the start block, or the last compacted one, to the head.
	Blocks     []blockSummary
	Rejections map[string]int
	Evidence   Evidence
	// Compacted covers the blocks up to Blocks[0], as judged under Declared.
	Compacted totals
	Declared  declarations
}

func newEmptyBooks() books {
	return books{
		Log:           newViolationLog(),
		Balances:      balanceSheet{Accounts: map[ledger.Address]*traderAccount{}},
		Bids:          bidBook{HeldBySequence: map[uint64]uint64{}},
		Payouts:       payoutRegister{byID: map[protocol.PayoutID]*PayoutRecord{}},
		Agreement:     newAgreementLog(),
		TradeKeys:     tradeKeyBook{},
		FeeAllowances: map[tradeKey]uint64{},
		Remainders:    map[tokenTransfer]uint64{},
		Expiries:      newExpiryBook(),
		Stops:         newStopBook(),
		Governance:    newBallotBook(),
		Listings:      newListingBook(),
		Rejections:    map[string]int{},
		Compacted:     newTotals(),
	}
}

// blockSummary is what the audit remembers of one block.
type blockSummary struct {
	BlockRecord
	Checkpoint protocol.Checkpoint
	// FinalOutcomeChain is the outcome chain's value at the block's final height, or zero.
	FinalOutcomeChain ledger.Hash
	// CustodyBalances and AuthorityVersion are custody's after the block.
	CustodyBalances  amounts
	AuthorityVersion uint64
	// NextBatch describes the oldest batch that an earlier block sealed and this one did not execute.
	NextBatch batchSummary
	// LargeAncestorHeight is the last earlier block of at least largeBlockBytesMin, or 0.
	LargeAncestorHeight uint64
	// Branch is the header's. HandoverHeight is the last handover of the producer key up to the block, or 0.
	Branch, HandoverHeight uint64
	// PostedWeight is the weight of the valid signatures of that batch on the ledger.
	PostedWeight uint64
	// PaidPriorityHeights has an entry for each payout that the block executed. The payout rightly goes
	// before the refunds of every eviction above that height.
	PaidPriorityHeights []uint64
}

// New returns an auditor at the start block of genesis.
func New(genesis *protocol.Genesis) (*Auditor, error) {
	chain, err := replay.New(genesis)
	if err != nil {
		return nil, err
	}
	auditor := &Auditor{genesis: genesis, chain: chain, books: newEmptyBooks()}
	auditor.Balances.applyGenesis(genesis)
	copy(auditor.Listings.Supplies[:], genesis.ComputeSupplies())
	auditor.Custody = newCustodyAccount(genesis)
	for _, market := range genesis.Markets {
		if market.Token == genesis.BondAsset {
			auditor.Prices.ByCoin[market.Coin] = market.InitialPrice
		}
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
	parent := a.getRegistry()
	events, err := a.chain.ApplyVerified(verified)
	if err != nil {
		return fmt.Errorf("audit block %d: %w", header.Height, err)
	}
	a.auditEvents(events, parent)
	return nil
}

func (a *Auditor) recordBlockSize(encodedBytes int) {
	head, parent := a.getHead(), a.findBlock(a.getHead().Height-1)
	head.EncodedBytes, head.LargeAncestorHeight = encodedBytes, parent.LargeAncestorHeight
	if parent.EncodedBytes >= largeBlockBytesMin {
		head.LargeAncestorHeight = parent.Height
	}
}

func (a *Auditor) auditEvents(events *event.Block, parent *registry.Registry) {
	a.startBlock(events.Checkpoint)
	a.recordBlockSize(len(events.Source.Encode()))
	a.getHead().Branch, a.getHead().HandoverHeight = events.Source.Branch, events.Source.Handovers.GetLast().Height
	a.Expiries.startBlock(events.Source.Header)
	a.auditTransactions(events)
	if !a.hasTheft() {
		a.extendOutcomeChain(events)
		a.auditGovernance()
		a.auditListings(parent)
		a.checkSuspensions(parent)
		a.auditRelayCharges(events, parent)
		a.auditClosing(events)
		a.auditLimit(events)
		a.checkMarketLimits(events.Orders)
		a.checkTrades(events.Trades)
		a.checkPause(events)
		a.auditExpiries(events)
		a.auditStops(events)
		a.auditSwaps(events)
		a.auditLadders(events)
		a.Balances.applyTrades(a.getCatalog(), events.Trades)
		a.Balances.applyAccountFees(events.AccountFees)
		a.checkFeeShares(parent, &events.Source.Header)
		a.checkChangedBalances()
		a.checkConservation(&events.Exposure)
		a.deleteFormerOperators()
	}
	a.finishBlock()
}

func (a *Auditor) auditGovernance() {
	// A change that takes effect in this block was voted under the parent's rules.
	if selectRules(a.Parameters).hasGuarantees {
		a.checkParameters(a.Parameters)
	}
	a.tallyBallots()
}

func (a *Auditor) auditLimit(events *event.Block) {
	previous, previousHeld := a.Prices, a.Bids.HeldTotals
	previousCollateral := a.Custody.computeCollateral()
	a.updatePrices()
	a.applyOrders(events.Orders, a.Prices.ByCoin == previous.ByCoin && a.getRules().hasGuarantees)
	a.recordSealedBatches(events.Sealed)
	a.checkBondsLocked()
	a.checkLimit()
	if a.Prices.ByCoin == previous.ByCoin && a.Custody.computeCollateral() >= previousCollateral {
		a.checkNoEviction(events)
	}
	a.checkStake()
	if a.getRules().hasGuarantees {
		a.checkStaleGrowth(&previous, &previousHeld, previousCollateral)
		a.recordControlEvidence()
	}
}

func (a *Auditor) startBlock(checkpoint protocol.Checkpoint) {
	a.Blocks = append(a.Blocks, blockSummary{BlockRecord: BlockRecord{Height: checkpoint.Height}, Checkpoint: checkpoint})
}

func (a *Auditor) finishBlock() {
	head := a.getHead()
	head.CustodyBalances = a.Custody.Balances
	head.AuthorityVersion = a.Custody.AuthorityVersion
	head.SignerCount = len(a.Custody.getActiveSet().Members)
	head.SuspendedCount = a.Custody.getActiveSet().countSuspended()
	a.Evidence.P6.UnpaidPayoutCountMax = max(a.Evidence.P6.UnpaidPayoutCountMax, a.Payouts.UnpaidCount)
	a.Parameters = a.getRegistry().Parameters()
	a.compareEarlyAttestations()
}

// hasTheft reports whether a theft has frozen the exchange, which then owes and credits nothing more.
func (a *Auditor) hasTheft() bool { return a.chain.State().Theft() != nil }

func (a *Auditor) getRegistry() *registry.Registry { return a.chain.State().Signers() }

func (a *Auditor) getHead() *blockSummary { return &a.Blocks[len(a.Blocks)-1] }

// findBlock returns the summary of the block at height, or nil if it is compacted or not yet audited.
func (a *Auditor) findBlock(height uint64) *blockSummary {
	if height < a.Blocks[0].Height || height > a.getHead().Height {
		return nil
	}
	return &a.Blocks[height-a.Blocks[0].Height]
}

// findCheckpoint returns the checkpoint at height, or nil unless its block is retained or pinned.
func (a *Auditor) findCheckpoint(height uint64) *protocol.Checkpoint {
	if block := a.findBlock(height); block != nil {
		return &block.Checkpoint
	}
	return a.pinnedCheckpoints[height]
}

// addViolation records a violation in the block under audit.
func (a *Auditor) addViolation(promise Promise, format string, arguments ...any) {
	a.Log.addViolation(promise, a.getHead().Height, format, arguments...)
}

func (a *Auditor) formatAmount(asset protocol.AssetID, amount uint64) string {
	return a.getCatalog().FormatAmount(asset, amount) + " " + a.getCatalog().Assets[asset].Symbol
}
