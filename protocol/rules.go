package protocol

// SupportedRulesVersion is the newest rules version that this software implements.
const SupportedRulesVersion = 6

// Rules describes one rules version. It is the only thing by which the state machine tells versions apart: code
// tests a field, never a version number.
//
// Each version copies the previous one and sets what it changed, so a new field is off in every released version.
// The function of a released version must never change.
type Rules struct {
	// ParameterCount is the number of parameters that are encoded, hashed and voted on.
	ParameterCount Parameter
	// AcceptsBech32m: a genesis and a deposit's memo may hold Bech32m addresses.
	AcceptsBech32m bool

	// HasControls enables trade keys and the dead-man switch.
	HasControls bool
	// HasCheckpoints: batches carry a checkpoint, and account leaves include the held amounts.
	HasCheckpoints bool
	// HasExtendedEncoding: the state hash and the snapshot include the fields that version 1 lacks.
	HasExtendedEncoding bool
	// CarriesFeeRemainders: the fraction of a fee carries over to the account's next fill.
	CarriesFeeRemainders bool
	// HasDisplacement: at the limit, a bid can displace worse ones.
	HasDisplacement bool
	// BoundsResources bounds the accounts, the payout queue, an eviction's refunds and the visits of failed orders.
	BoundsResources bool
	// BudgetsRemovals: budgets bound a block's fills and closures, and the excess orders become void.
	BudgetsRemovals bool
	// HasThresholdBallots: ballots need custody's threshold and expire, approvals name a bond, and votes have notice and bounds.
	HasThresholdBallots bool
	// RequiresAnnouncedSupport: a vote for a rules version lapses unless the signers have announced support.
	RequiresAnnouncedSupport bool
	// WeighsPriceFeeds: the price is a median by weight, and can be stale.
	WeighsPriceFeeds bool
	// SuspendsSigners: signers post signatures, and late ones are suspended instead of removed.
	SuspendsSigners bool
	// FreezesCustody: matching stops while a batch has been unpaid for FreezeBlocks.
	FreezesCustody bool
	// RotatesBehindRefunds seals every limit refund ahead of a rotation. The next set can have less
	// collateral, so the set whose bonds cover those coins must pay them.
	RotatesBehindRefunds bool

	// TrimsBook: a block ends by closing the orders beyond OrdersMax.
	TrimsBook bool
	// EvictsByReferencePrice: an eviction ranks bids against the reference price, not against the best bid alone.
	EvictsByReferencePrice bool
	// SplitsMarketVotes: a market's halt and its sizes are separate subjects of a vote.
	SplitsMarketVotes bool
	// UnseatsOnlyByExpulsion: BondMin unseats no signer, and expelled signers leave before all others.
	UnseatsOnlyByExpulsion bool
	// ReservesDepositSlots: after a run of busy blocks, batches leave transfer slots to deposits.
	ReservesDepositSlots bool

	// ReducesCrossingBids: a displacement reduces the bid that crosses its market's reserved share, instead of closing it.
	ReducesCrossingBids bool
	// IndexesRecentBids: a displacement that the budget of failed visits cannot pay for continues with the recent bids.
	IndexesRecentBids bool
	// FillsLowerRemainingPriorHeld: a fill makes room for the bids of its own block, as a cancel does.
	FillsLowerRemainingPriorHeld bool
	// CountsRotationRefunds: the refunds that precede an outstanding election count against new bids.
	CountsRotationRefunds bool
	// ReplaceKeepsPrice enables CurrentPrice, and ReplaceKeepsSmallRemainder exempts a kept remainder from the minimum.
	ReplaceKeepsPrice, ReplaceKeepsSmallRemainder bool
	// CreditOpensAccount: a deposit that the payout queue cannot refund is credited even if that costs the opening fee.
	CreditOpensAccount bool
	// FillOrKillIgnoresSharedBudget: other accounts' failed orders do not limit the resting orders that a FOK order may reach.
	FillOrKillIgnoresSharedBudget bool
	// EvictsByStandingQuotes: an eviction counts only the quotes that stood throughout the block.
	EvictsByStandingQuotes bool
	// CountsPayoutBacklog: a batch for a later block has that block's reserve, and yields to an eviction's backlog.
	CountsPayoutBacklog bool
	// HasCrossRates enables SetCrossRates.
	HasCrossRates bool
	// RetainsSuspendedKeys: a suspended key stays in the authority with part of its weight.
	RetainsSuspendedKeys bool
	// TracksReplacedKeys: each seated key has its own heartbeat record, and replaced keys can rotate without an election.
	TracksReplacedKeys bool
	// RequiresLiveMargin: an election and a rules version need live keys with the threshold plus the margin.
	RequiresLiveMargin bool
	// PostponesCandidates: an election that is impossible with the candidates takes place without them.
	PostponesCandidates bool
	// ExpiresWithheldBonds: a leaver's unused approval lapses.
	ExpiresWithheldBonds bool
	// VoidsBallotsPerDecision: each decision of a block on a membership voids ballots, not only the first.
	VoidsBallotsPerDecision bool

	// HeaderVersionMin: a vote for this version lapses if the header of its activation block has a lower version.
	HeaderVersionMin uint8
	// HasProfiles: a genesis may have another profile than ledger.ProfileStandard.
	HasProfiles bool
	// NamesOwners: custody's authority names the owner of each seat, and an owner's substitute key signs for its seat.
	NamesOwners bool
	// HasDeadlines enables Deadline.
	HasDeadlines bool
	// HasOutcomeChain: batches carry an OutcomeCommitment, and a final block with a payment that needs one forces a batch.
	HasOutcomeChain bool
	// HasAmendments enables ReplaceOrder.Keeps.
	HasAmendments bool
	// HasLadders enables ReplaceLadder.
	HasLadders bool
	// HasStops enables StopOrder and OCOOrder, and HasSwaps enables Swap.
	HasStops, HasSwaps bool
	// HasFeeAllowances enables GrantTradeKey.FeeAllowance.
	HasFeeAllowances bool
	// RotationRevokesGrants: a set_authority operation revokes every trade-only key of its sender.
	RotationRevokesGrants bool
	// HasLocations enables SetLocation.
	HasLocations bool
	// PausesAfterHalt: no order trades in the first blocks after a halt of the ledger.
	PausesAfterHalt bool
	// AdmitsBidsWithoutQuorum: while a majority reports at least half of a stale price, bids may grow to half of the limit.
	AdmitsBidsWithoutQuorum bool
	// PacesRefunds: limit refunds leave slots to other transfers while their deadline allows it, and precede
	// a rotation only if it lowers the collateral.
	PacesRefunds bool
	// PaysOnlyHealthySigners: fees go to the healthy signers, and each operator has totals of its earned and missed fees.
	PaysOnlyHealthySigners bool
	// HasListings enables ListingVote, DelistingVote, IssueToken and ListedPriceFeed.
	HasListings bool
	// HasClosing: the state has the progress of a closing, and custody's authority can refuse transfers.
	HasClosing bool

	// HasConditions: an operation may have Conditions.
	HasConditions bool
	// RequiresWalletRecipients: on an EVM chain, an operation pays another account than its sender only with Conditions.NamesWallet.
	RequiresWalletRecipients bool
	// RecordsFalseHeartbeats: an operator keeps the block of its last heartbeat with a false state hash.
	RecordsFalseHeartbeats bool
	// RelaysDepositRefundsUnpaid: the trading fees pay no WithdrawalFee for the refund of a deposit. Anyone can cause one for less
	// gas than that fee covers, and relay it.
	RelaysDepositRefundsUnpaid bool
	// DerivesWithReserves: on an EVM chain, each seat has a reserve in a height's budgets, and a sender's remainders below one
	// base unit add up. A deriver knows no vote, so only the rules of the genesis count.
	DerivesWithReserves bool
	// FillsPacedBatches: paced refunds take the slots that other transfers do not need.
	FillsPacedBatches bool
	// EvictsWithSlack: an eviction prefers large holdings among the distant bids, until its refunds fit half of their deadline.
	EvictsWithSlack bool
	// ExemptsKeptTerms: a changed tick does not apply to a price that an order keeps, nor a changed lot or minimum to the
	// reduction of an order that already misses it.
	ExemptsKeptTerms bool
	// MarketBuysSpendBalance: a market buy trades within the band until its balance ends, not only up to the price at which that pays for all.
	MarketBuysSpendBalance bool
	// CountsOnlyRemainingBids: to displace near bids, the bids that the same displacement closes do not count, and the new bid
	// counts as at most a tenth of the limit. A bid that needs more to count displaces them at the end of its block.
	CountsOnlyRemainingBids bool
	// KeepsTriggeredOrders: no amendment turns the order that a trigger has placed into a stop again.
	KeepsTriggeredOrders bool
	// RefundsLateDeposits: a deposit that arrives once a closing pays is refunded after every other payout, and a genesis may have Predecessors.
	RefundsLateDeposits bool
	// SweepsBesideWithdrawals: queued withdrawals do not keep a closing from queuing its payouts.
	SweepsBesideWithdrawals bool
	// ReplacesScheduledListings: a listing vote replaces the scheduled listing of its token, and a new token enters the catalog only
	// ListingEntryLeadMs before its activation, so that such a vote can correct it until then.
	ReplacesScheduledListings bool
	// ListingKeepsOpenSizes: a listing changes no size of a market that is open at its activation.
	ListingKeepsOpenSizes bool
	// SuspendsOnlyRepeatedlyLateSigners: a suspension by posts takes only signers whose post an earlier block of the shortfall also lacked.
	SuspendsOnlyRepeatedlyLateSigners bool
	// ExcusesSharedLag: on an EVM chain, the lag that every active signer has is the chain's finality delay, and makes none of them lagging.
	ExcusesSharedLag bool
}

func newRulesV1() Rules {
	return Rules{ParameterCount: FeedFreshBlocks + 1, AcceptsBech32m: true}
}

func newRulesV2() Rules {
	rules := newRulesV1()
	rules.ParameterCount = WeightMax + 1
	rules.AcceptsBech32m = false
	rules.HasControls = true
	rules.HasCheckpoints = true
	rules.HasExtendedEncoding = true
	rules.CarriesFeeRemainders = true
	rules.HasDisplacement = true
	rules.BoundsResources = true
	rules.BudgetsRemovals = true
	rules.HasThresholdBallots = true
	rules.RequiresAnnouncedSupport = true
	rules.WeighsPriceFeeds = true
	rules.SuspendsSigners = true
	rules.FreezesCustody = true
	rules.RotatesBehindRefunds = true
	return rules
}

func newRulesV3() Rules {
	rules := newRulesV2()
	rules.BudgetsRemovals = false
	rules.TrimsBook = true
	rules.EvictsByReferencePrice = true
	rules.SplitsMarketVotes = true
	rules.UnseatsOnlyByExpulsion = true
	rules.ReservesDepositSlots = true
	return rules
}

func newRulesV4() Rules {
	rules := newRulesV3()
	rules.ReducesCrossingBids = true
	rules.IndexesRecentBids = true
	rules.FillsLowerRemainingPriorHeld = true
	rules.CountsRotationRefunds = true
	rules.ReplaceKeepsPrice = true
	rules.ReplaceKeepsSmallRemainder = true
	rules.CreditOpensAccount = true
	rules.FillOrKillIgnoresSharedBudget = true
	rules.EvictsByStandingQuotes = true
	rules.CountsPayoutBacklog = true
	rules.HasCrossRates = true
	rules.RetainsSuspendedKeys = true
	rules.TracksReplacedKeys = true
	rules.RequiresLiveMargin = true
	rules.PostponesCandidates = true
	rules.ExpiresWithheldBonds = true
	rules.VoidsBallotsPerDecision = true
	return rules
}

func newRulesV5() Rules {
	rules := newRulesV4()
	rules.ParameterCount = VenueClosed + 1
	rules.HeaderVersionMin = 2
	rules.HasProfiles = true
	rules.HasDeadlines = true
	rules.HasAmendments = true
	rules.HasLadders = true
	rules.HasStops = true
	rules.HasSwaps = true
	rules.HasFeeAllowances = true
	rules.RotationRevokesGrants = true
	rules.HasLocations = true
	rules.PausesAfterHalt = true
	rules.AdmitsBidsWithoutQuorum = true
	rules.PacesRefunds = true
	rules.PaysOnlyHealthySigners = true
	rules.HasListings = true
	rules.HasClosing = true
	rules.NamesOwners = true
	rules.HasOutcomeChain = true
	return rules
}

// newRulesV6 is not released yet.
func newRulesV6() Rules {
	rules := newRulesV5()
	rules.ParameterCount = ExchangeIDRequired + 1
	rules.HasConditions = true
	rules.RequiresWalletRecipients = true
	rules.RecordsFalseHeartbeats = true
	rules.RelaysDepositRefundsUnpaid = true
	rules.DerivesWithReserves = true
	rules.FillsPacedBatches = true
	rules.EvictsWithSlack = true
	rules.ExemptsKeptTerms = true
	rules.MarketBuysSpendBalance = true
	rules.CountsOnlyRemainingBids = true
	rules.KeepsTriggeredOrders = true
	rules.RefundsLateDeposits = true
	rules.SweepsBesideWithdrawals = true
	rules.ReplacesScheduledListings = true
	rules.ListingKeepsOpenSizes = true
	rules.SuspendsOnlyRepeatedlyLateSigners = true
	rules.ExcusesSharedLag = true
	return rules
}

var rulesByVersion = [SupportedRulesVersion + 1]Rules{
	1: newRulesV1(), 2: newRulesV2(), 3: newRulesV3(), 4: newRulesV4(), 5: newRulesV5(), 6: newRulesV6(),
}

// GetRules returns the rules of version, which the caller must not modify. For a version that this software does not
// implement it returns the newest; the state machine applies no block under such a version.
func GetRules(version uint64) *Rules {
	if version == 0 || version > SupportedRulesVersion {
		version = SupportedRulesVersion
	}
	return &rulesByVersion[version]
}

// GetRules returns the rules of p's RulesVersion.
func (p *Parameters) GetRules() *Rules { return GetRules(p[RulesVersion]) }

// DefinesOperation reports whether r has every feature that operation uses. The state machine treats any other operation
// as undecodable, as the release of that version does.
func (r *Rules) DefinesOperation(operation Operation) bool {
	if !r.HasDeadlines && !GetDeadline(operation).IsZero() {
		return false
	}
	switch operation := operation.(type) {
	case Delegated:
		return r.HasControls && r.DefinesOperation(operation.Operation)
	case GrantTradeKey:
		return r.HasControls && (r.HasFeeAllowances || operation.FeeAllowance == 0)
	case RevokeTradeKey, ScheduleCancelAll:
		return r.HasControls
	case PlaceOrder:
		return r.HasStops || !operation.Type.HasStop()
	case ReplaceOrder:
		return (r.HasAmendments || operation.Keeps == 0) && (r.HasStops || !operation.Order.Type.HasStop())
	case Swap:
		return r.HasSwaps
	case ReplaceLadder:
		return r.HasLadders
	case ListingVote, DelistingVote, IssueToken, ListedPriceFeed:
		return r.HasListings
	case SetLocation:
		return r.HasLocations
	case SetCrossRates:
		return r.HasCrossRates
	default:
		return true
	}
}
