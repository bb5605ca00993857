package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// State is the exchange after one block. Apply and Rollback need exclusive access; any number of
// calls of the other methods may run concurrently.
type State struct {
	chainID     ledger.ChainID
	genesisHash ledger.Hash
	custody     ledger.Address
	// predecessors is protocol.Genesis.Predecessors.
	predecessors []ledger.Address
	workLimits   workLimits

	summary
	accounts *accountTable
	controls *controlTable
	book     *book.Book
	outbox   *payout.Outbox
	// undoRecords holds the record of each non-final height h at index h % FinalityDepth.
	undoRecords [ledger.FinalityDepth]undoRecord
	undoDepth   int
	// previousOrderEventCount is that of the last applied block. It only sizes a buffer.
	previousOrderEventCount int
	// spareEvents holds empty lists for the next block.
	spareEvents eventBuffers
	// markFilters accept no order whose bit in book.GetSizeMarks is clear. No result depends on them.
	markFilters trimFilters
	// serveReads is the argument of InterleaveReads, or nil.
	serveReads func(AccountReader)
}

// summary is the part of the state that an undoRecord copies whole. Its pointees are immutable
// between blocks.
type summary struct {
	checkpoint protocol.Checkpoint
	// timestampMs is that of the block, or 0 under rules without deadlines.
	timestampMs uint64
	// pauseLastHeight is the last block of the latest pause after a halt, or 0.
	pauseLastHeight uint64
	// orderCount and tradeCount are also the latest sequence numbers.
	orderCount     uint64
	tradeCount     uint64
	operationCount uint64
	registry       *registry.Registry
	// catalog is that of registry, and markets is derived from it.
	catalog        *protocol.Catalog
	markets        []market
	theft          *event.Theft
	restrictions   restrictions
	outcomes       outcomeChain
	stopWatches    stopWatches
	expectedTotals ledgerTotals
}

// restrictions are the temporary conditions of admission.
type restrictions struct {
	restrictionsV2
	// staleValueEnd is the least held value that is refused while the price is stale, and otherwise 0.
	staleValueEnd uint64
	// earlierBids are the bids that were placed before the latest block.
	earlierBids restingBidTotals
}

func (r restrictions) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(r.restrictionsV2.appendTo(buffer), r.staleValueEnd)
	return r.earlierBids.appendTo(buffer)
}

func readRestrictions(reader *codec.Reader) restrictions {
	return restrictions{restrictionsV2: readRestrictionsV2(reader), staleValueEnd: reader.ReadUint(), earlierBids: readRestingBidTotals(reader)}
}

// appendExtension appends the fields that the encoding of rules version 1 lacks.
func (s *summary) appendExtension(buffer []byte) []byte {
	buffer = s.restrictions.appendTo(buffer)
	if s.getRules().HasDeadlines {
		buffer = codec.AppendUint(buffer, s.timestampMs)
	}
	if s.getRules().HasOutcomeChain {
		buffer = s.outcomes.appendTo(buffer)
	}
	if s.getRules().PausesAfterHalt {
		buffer = codec.AppendUint(buffer, s.pauseLastHeight)
	}
	if s.getRules().HasListings {
		buffer = s.restrictions.earlierBids.appendLaterAmounts(buffer, len(s.markets))
	}
	if s.getRules().HasStops {
		buffer = s.stopWatches.appendTo(buffer)
	}
	return buffer
}

func (s *summary) readExtension(reader *codec.Reader) {
	s.restrictions = readRestrictions(reader)
	if s.getRules().HasDeadlines {
		s.timestampMs = reader.ReadUint()
	}
	if s.getRules().HasOutcomeChain {
		s.outcomes.readFrom(reader)
	}
	if s.getRules().PausesAfterHalt {
		s.pauseLastHeight = reader.ReadUint()
	}
	if s.getRules().HasListings {
		s.restrictions.earlierBids.readLaterAmounts(reader, len(s.markets))
	}
	if s.getRules().HasStops {
		s.stopWatches = readStopWatches(reader, s.countWindowBlocks())
	}
}

// undoRecord reverses one block.
type undoRecord struct {
	summary      summary
	accountCount int
	balances     balanceLog
	controls     controlLog
	orders       book.UndoLog
	outbox       *payout.Undo
}

// New returns the state at the start block of a valid genesis.
func New(genesis *protocol.Genesis) *State {
	s := newEmptyState(genesis)
	s.checkpoint = protocol.Checkpoint{Height: genesis.Start.Height, BlockHash: genesis.Start.Hash}
	s.registry = registry.NewRegistry(genesis)
	s.adoptCatalog()
	s.book = book.New(len(s.markets))
	s.outbox = payout.NewOutbox(genesis)
	s.accounts.idByOwner.Reserve(genesis.CountAllocations())
	var balances []storedBalance
	for allocation := range genesis.AllAllocations() {
		balances = balances[:0]
		for asset, amount := range allocation.Balances {
			if amount > 0 {
				balances = append(balances, storedBalance{Balance: Balance{Available: amount}, asset: protocol.AssetID(asset)})
			}
		}
		s.accounts.initializeBalances(s.accounts.create(allocation.Owner), balances)
	}
	s.initializeTotals()
	s.checkpoint.StateHash = s.computeHash()
	return s
}

func newEmptyState(genesis *protocol.Genesis) *State {
	return &State{
		chainID:      genesis.ChainID,
		genesisHash:  genesis.ComputeHash(),
		custody:      genesis.Custody.Address,
		predecessors: genesis.Predecessors,
		workLimits:   blockWorkLimits,
		controls:     newControlTable(),
		accounts:     newAccountTable(genesis.CountPrimaryAssets()),
	}
}

func (s *State) getUndoRecord(height uint64) *undoRecord {
	return &s.undoRecords[height%ledger.FinalityDepth]
}

// startUndoRecord begins the record of the next block. It reuses the memory of the record whose
// block the next one makes final.
func (s *State) startUndoRecord() *undoRecord {
	record := s.getUndoRecord(s.checkpoint.Height + 1)
	record.summary = s.summary
	record.accountCount = s.accounts.count()
	record.outbox = s.outbox.BeginBlock()
	s.controls.startUndoLog(&record.controls)
	s.accounts.startUndoLog(&record.balances)
	s.book.StartUndoLog(&record.orders)
	s.undoDepth = min(s.undoDepth+1, ledger.FinalityDepth)
	return record
}

// Rollback restores the state before the latest block, which must be above FinalHeight.
func (s *State) Rollback() {
	if s.undoDepth == 0 {
		panic("exchange: Rollback of a final block")
	}
	s.undoDepth--
	record := s.getUndoRecord(s.checkpoint.Height)
	dense.RunTasks(record.orders.Len()+record.balances.Len()+record.controls.Len(),
		func() {
			s.book.Revert(&record.orders, 0)
			s.book.FinishModifications()
		},
		func() { s.outbox.Rollback(record.outbox) },
		func() { s.accounts.revert(&record.balances, 0, record.accountCount) },
		func() { s.controls.revert(&record.controls) })
	s.summary = record.summary
}

// FinalHeight returns the height of the latest block that Rollback cannot undo. It never decreases.
func (s *State) FinalHeight() uint64 { return s.checkpoint.Height - uint64(s.undoDepth) }
