package payout

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	testGenesis = &protocol.Genesis{
		ChainID: "test", Catalog: protocol.NewDefaultCatalog(), Custody: protocol.Custody{Sequence: 3},
	}
	testAuthority = &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: ledger.PublicKey{1}, Weight: 1}}}
	nextAuthority = &ledger.Authority{Threshold: 2, Keys: []ledger.WeightedKey{{Key: ledger.PublicKey{2}, Weight: 2}}}
)

// harness drives an Outbox the way the state machine and a ledger with a transfer cap do.
type harness struct {
	*Outbox
	height                uint64
	payoutCount           int
	minPayoutRunLength    int
	excessPayoutRunLength int
	paid                  []Payout
	// isVersion3 and isVersion5 select that rules version instead of the newest.
	isVersion3, isVersion5 bool
	// bidCount bids, each of another trader, stay open.
	bidCount int
	profile  ledger.Profile
	// isUnpaced seals limit refunds as the newest rules do once their deadline is near.
	isUnpaced bool
	// signingBlocks is the number of blocks that every batch misses.
	signingBlocks uint64
}

func newHarness() *harness { return &harness{Outbox: NewOutbox(testGenesis)} }

// blockInput describes one block. Unless isOutage is set, the ledger includes every batch that fits.
type blockInput struct {
	areOutcomesDue   bool
	isOutage, rotate bool
	keepsCollateral  bool
	payouts          []Payout
	// depositCount transfers of other accounts compete for the slots that custody leaves.
	depositCount int
}

// newPayouts returns count payouts whose owners cycle through ownerCount addresses from firstOwner.
func (h *harness) newPayouts(kind protocol.PayoutKind, count, firstOwner, ownerCount int, amount uint64) []Payout {
	payouts := make([]Payout, count)
	for index := range payouts {
		h.payoutCount++
		number := firstOwner + index%ownerCount
		owner := ledger.Address{byte(number >> 8), byte(number)}
		id := protocol.ComputePayoutID("test", ledger.Hash{}, h.payoutCount)
		payouts[index] = Payout{ID: id, Kind: kind, Owner: owner, To: owner, Amount: amount, CauseHeight: h.height + 1}
	}
	return payouts
}

func (h *harness) getRules() *protocol.Rules {
	if h.isVersion3 {
		return protocol.GetRules(3)
	}
	if h.isVersion5 {
		return protocol.GetRules(5)
	}
	rules := *protocol.GetRules(protocol.SupportedRulesVersion)
	rules.PacesRefunds = !h.isUnpaced
	return &rules
}

// applyBlock returns the block's undo record and the number of transfers that it paid.
func (h *harness) applyBlock(input blockInput) (*Undo, int) {
	h.height++
	undo, paidCount := h.BeginBlock(), 0
	for !input.isOutage && len(h.outstanding) > 0 && paidCount+len(h.outstanding[0].Payouts) <= ledger.TransfersPerBlockMax &&
		h.outstanding[0].Transaction.Anchor.Height+h.signingBlocks < h.height {
		batch, _ := h.MatchExecuted(h.outstanding[0].ID)
		h.paid, paidCount = append(h.paid, batch.Payouts...), paidCount+len(batch.Payouts)
	}
	var refunds []Payout
	for _, payout := range input.payouts {
		if payout.Kind == protocol.LimitRefund {
			refunds = append(refunds, payout)
		} else {
			h.Enqueue(payout)
		}
	}
	h.enqueueRefunds(refunds)
	request := SealRequest{Anchor: ledger.BlockRef{Height: h.height, Hash: ledger.Hash{1}}, Authority: testAuthority, Profile: h.profile, HoldingCount: h.bidCount}
	if h.minPayoutRunLength++; paidCount < BusyBlockPayoutsMin {
		h.minPayoutRunLength = 0
	}
	if h.excessPayoutRunLength++; paidCount <= BusyBlockPayoutsMin {
		h.excessPayoutRunLength = 0
	}
	request.MinPayoutRunLength, request.ExcessPayoutRunLength, request.Rules = h.minPayoutRunLength, h.excessPayoutRunLength, h.getRules()
	request.AnchorTransactions = []ledger.IncludedTransaction{
		newTransferTransaction(h.custody, paidCount),
		newTransferTransaction(ledger.Address{1}, min(input.depositCount, ledger.TransfersPerBlockMax-paidCount)),
	}
	if input.areOutcomesDue {
		request.Checkpoint.Height, request.Outcomes.Chain, request.AreOutcomesDue = h.height, ledger.Hash{1}, true
	}
	if input.rotate {
		request.NextAuthority, request.LowersCollateral = nextAuthority, !input.keepsCollateral
	}
	h.Seal(request)
	return undo, paidCount
}

// drainBacklog applies empty blocks until everything is paid and returns each block's transfer count.
func (h *harness) drainBacklog() (paidCounts []int) {
	for h.Unpaid()[0] > 0 && len(paidCounts) < 1000 {
		_, paidCount := h.applyBlock(blockInput{})
		paidCounts = append(paidCounts, paidCount)
	}
	return paidCounts
}

func TestTwentyThousandRefundsTakeFortyBlocksDespiteWithdrawals(t *testing.T) {
	h := newHarness()
	refunds := h.newPayouts(protocol.LimitRefund, 20_000, 0, 20_000, 5)
	refunds[12_345].Amount = 6
	h.applyBlock(blockInput{payouts: refunds, rotate: true})
	if stats := h.GetStats(); stats.UnpaidLimitRefunds != 20_000 || stats.OldestLimitRefundHeight != 1 {
		t.Errorf("stats after the eviction: %+v", stats)
	}
	for range 40 {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 30, 0, 30, 1000)})
	}
	if unpaid := h.GetStats().UnpaidLimitRefunds; unpaid != 0 || h.paid[0] != refunds[12_345] {
		t.Errorf("%d refunds are unpaid and the first has amount %d, expected 0 and 6", unpaid, h.paid[0].Amount)
	}
}

func TestTwentyThousandRefundsTakeFortyBlocksDespiteForcedBatches(t *testing.T) {
	h := newHarness()
	h.applyBlock(blockInput{areOutcomesDue: true})
	h.applyBlock(blockInput{areOutcomesDue: true, isOutage: true, payouts: h.newPayouts(protocol.LimitRefund, 20_000, 0, 20_000, 5)})
	for range 40 {
		if _, paidCount := h.applyBlock(blockInput{areOutcomesDue: true}); paidCount != 500 || h.countCheckpointBatches() != 1 {
			t.Fatalf("block %d paid %d refunds and left %d forced batches, expected 500 and 1", h.height, paidCount, h.countCheckpointBatches())
		}
	}
}

func TestBacklogFillsEveryBlockUpToItsReserveAfterOutage(t *testing.T) {
	for _, withdrawalsPerBlock := range []int{1, 7, 120, 251, 300, 499, 700} {
		h := newHarness()
		for range 60 {
			h.applyBlock(blockInput{
				isOutage: true, payouts: h.newPayouts(protocol.Withdrawal, withdrawalsPerBlock, 0, 900, 1),
			})
		}
		if stats := h.GetStats(); stats.OutstandingTransfers > 2000 || stats.OutstandingBatches > 36 {
			t.Errorf("%d withdrawals a block: outstanding work is unbounded: %+v", withdrawalsPerBlock, stats)
		}
		// A backlog smaller than one block takes two: its queued part is sealed once the first part is paid.
		expected := max(2, (60*withdrawalsPerBlock+499)/500)
		if expected > 4 {
			// Four blocks of 500 precede three of 400, which were sealed while those left no slot to show a demand.
			// Then four blocks of 495 and one of 400 repeat.
			const cyclePayouts = 4*495 + 400
			remainingCount := 60*withdrawalsPerBlock - 3200
			expected = 7 + remainingCount/cyclePayouts*5 + (remainingCount%cyclePayouts+494)/495
		}
		if paidCounts := h.drainBacklog(); len(paidCounts) != expected {
			t.Errorf("%d withdrawals a block drain in %d blocks, expected %d: %v",
				withdrawalsPerBlock, len(paidCounts), expected, paidCounts)
		}
	}
}

func TestDustDoesNotDelayAnotherWithdrawal(t *testing.T) {
	for _, test := range []struct {
		dustOwnerCount int
		amount         uint64
	}{{dustOwnerCount: 1, amount: 1}, {dustOwnerCount: 5000, amount: 2}} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.DepositRefund, 5000, 1, test.dustOwnerCount, 1)})
		withdrawal := h.newPayouts(protocol.Withdrawal, 1, 0, 1, test.amount)
		h.applyBlock(blockInput{payouts: withdrawal})
		h.applyBlock(blockInput{})
		if !slices.Contains(h.paid, withdrawal[0]) {
			t.Errorf("%+v: the withdrawal is not paid in the next block", test)
		}
	}
}

func TestSmallWithdrawalsDoNotStarveUnderOverload(t *testing.T) {
	h := newHarness()
	small := h.newPayouts(protocol.Withdrawal, 2, 0, 1, 1)
	h.applyBlock(blockInput{payouts: append(h.newPayouts(protocol.Withdrawal, 600, 1, 600, 9), small...)})
	for block := 1; block <= 4; block++ {
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 600, 1+600*block, 600, 9)})
	}
	if !slices.Contains(h.paid, small[0]) || !slices.Contains(h.paid, small[1]) {
		t.Error("larger withdrawals from new owners starve the small ones")
	}
}

func TestFullQueueAdmitsOnlyOwnersWithNothingQueued(t *testing.T) {
	h := newHarness()
	payouts := h.newPayouts(protocol.Withdrawal, 510, 1, 1, 1)
	h.applyBlock(blockInput{payouts: payouts})
	if !h.HasCapacity(payouts[0].Owner, 11) || h.HasCapacity(payouts[0].Owner, 10) || !h.HasCapacity(ledger.Address{9}, 10) {
		t.Error("HasCapacity is wrong with 10 payouts queued by one owner")
	}
}

func TestRotationSeparatesAuthorityVersions(t *testing.T) {
	h := newHarness()
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)})
	h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1), isOutage: true, rotate: true})
	for index, expected := range []*ledger.Authority{testAuthority, testAuthority, nextAuthority} {
		batch := h.Outstanding()[index]
		if batch.Authority != expected || batch.IsRotation() != (index == 1) ||
			batch.Transaction.Sequence != uint64(3+index) || batch.Transaction.AuthorityVersion != uint64(index/2) {
			t.Errorf("batch %d is %+v", index, batch)
		}
	}
	if _, matched := h.MatchExecuted(h.Outstanding()[1].ID); matched {
		t.Error("a batch matches before its predecessor")
	}
}

func TestRollbackAndSnapshotPreserveState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness()
		drawBlock := func() blockInput {
			kind := rapid.SampledFrom([]protocol.PayoutKind{protocol.Withdrawal, protocol.LimitRefund}).Draw(t, "kind")
			count := rapid.SampledFrom([]int{0, 1, 3, 20, 540}).Draw(t, "count")
			return blockInput{
				isOutage: rapid.Bool().Draw(t, "isOutage"), rotate: rapid.Bool().Draw(t, "rotate"),
				payouts: h.newPayouts(kind, count, 0, rapid.IntRange(1, 9).Draw(t, "owners"),
					rapid.Uint64Range(1, 3).Draw(t, "amount")),
			}
		}
		expectedCount := 0
		for range 3 {
			hash, encoded := h.ComputeHash(), h.AppendTo(nil)
			paidCount := len(h.paid)
			undo, _ := h.applyBlock(drawBlock())
			h.ComputeHash()
			h.Rollback(undo)
			h.paid = h.paid[:paidCount]
			if h.ComputeHash() != hash || !bytes.Equal(h.AppendTo(nil), encoded) {
				t.Fatal("rollback does not restore the state")
			}
			input := drawBlock()
			h.applyBlock(input)
			expectedCount += len(input.payouts)
		}
		reader := codec.NewReader(h.AppendTo(nil))
		restored := ReadOutbox(reader, testGenesis)
		if err := reader.Finish(); err != nil || restored.ComputeHash() != h.ComputeHash() ||
			restored.Unpaid() != h.Unpaid() {
			t.Fatalf("the restored outbox differs; error %v", err)
		}
		if unpaid := slices.Collect(h.All()); len(unpaid) > 0 {
			position := rapid.IntRange(0, len(unpaid)-1).Draw(t, "position")
			if location, _ := restored.Find(unpaid[position].ID); location.TransfersAhead != position ||
				location.Payout != unpaid[position] {
				t.Fatalf("payout %d is found at %+v", position, location)
			}
		}
		h.Outbox = restored
		h.drainBacklog()
		paidIDs := make(map[protocol.PayoutID]bool)
		for _, payout := range h.paid {
			paidIDs[payout.ID] = true
		}
		if len(paidIDs) != expectedCount || len(h.paid) != expectedCount {
			t.Fatalf("%d payments of %d ids, expected %d of each", len(h.paid), len(paidIDs), expectedCount)
		}
	})
}

// FuzzReadOutbox checks that no input panics, and that none has the seed's hash with other content.
func FuzzReadOutbox(f *testing.F) {
	h := newHarness()
	h.applyBlock(blockInput{rotate: true, payouts: h.newPayouts(protocol.Withdrawal, 2, 0, 2, 1)})
	h.Enqueue(h.newPayouts(protocol.Withdrawal, 1, 0, 1, 1)[0])
	h.enqueueRefunds(h.newPayouts(protocol.LimitRefund, 1, 0, 1, 1))
	seed, seedHash := h.AppendTo(nil), h.ComputeHash()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		outbox := ReadOutbox(reader, testGenesis)
		if reader.Finish() == nil && (outbox.ComputeHash() == seedHash) != bytes.Equal(outbox.AppendTo(nil), seed) {
			t.Fatalf("hash and content of %x disagree on whether it equals the seed", encoded)
		}
	})
}

func (h *harness) enqueueRefunds(refunds []Payout) {
	h.EnqueueLimitRefunds(len(refunds), func(index int) *Payout { return &refunds[index] })
}
