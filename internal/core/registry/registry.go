package registry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrUpgradeRequired means that a vote activated rules that this software does not implement.
var ErrUpgradeRequired = errors.New("upgrade required")

// Balances gives the registry access to owners' exchange balances.
type Balances interface {
	// Debit subtracts amount and returns true, or changes nothing if the balance is smaller.
	Debit(owner ledger.Address, asset protocol.AssetID, amount uint64) bool
	Credit(owner ledger.Address, asset protocol.AssetID, amount uint64)
	// CreditFees is Credit for an operator's fees.
	CreditFees(owner ledger.Address, asset protocol.AssetID, amount uint64)
}

// Registry is the operators' state at one height.
type Registry struct {
	chainID ledger.ChainID
	custody ledger.Address
	// primary has the primary assets and markets, and table also the listed ones.
	primary     *protocol.Catalog
	startHeight uint64
	profile     ledger.Profile
	// genesisParameters holds the values that a vote cannot weaken.
	genesisParameters *protocol.Parameters

	height     uint64
	parameters protocol.Parameters
	// scheduled holds the passed votes that are not yet active, at most one for each parameter.
	scheduled []protocol.Vote
	table     *marketTable
	// scheduledMarkets holds the passed market votes that are not yet active, at most one for each market's
	// halt and one for its sizes.
	scheduledMarkets []protocol.MarketVote
	// prices is immutable unless hasChangedPrices.
	prices       *[protocol.MarketsMax]uint64
	isPriceStale bool
	// feePool holds the fees that are not yet distributed.
	feePool Amounts
	// recentHashes holds the state hash of height h at index h % len(recentHashes). BeginBlock copies it.
	recentHashes []ledger.Hash
	// outageHeight is the last block in which the live weight was below the threshold.
	outageHeight uint64
	// dueHeight is the block since which a rotation has waited for confirmation, or 0.
	dueHeight uint64
	// operators is in ascending order of owner.
	operators []*Operator
	// active is in force on the ledger. pending holds the sets of the outstanding rotations, oldest first.
	// Only the first of those can change the elected set; the others are suspensions.
	active  *Set
	pending []*Set
	// admissionHeights holds the block in which each recently seated operator was elected.
	admissionHeights []uint64
	// missedBlocks counts the consecutive blocks that had room for the oldest batch and did not execute it.
	missedBlocks uint64
	// shortfallBlocks counts the consecutive blocks that missed a batch whose posts were below the threshold.
	// A block without room for the oldest batch leaves it unchanged, and a punctual batch resets it.
	shortfallBlocks uint64
	// unpostedOwners lists the signers without a post in any of those blocks. The slice is immutable.
	unpostedOwners []ledger.Address
	// minPayoutRunLength is payout.SealRequest.MinPayoutRunLength, up to payout.PayoutRunLengthMax.
	minPayoutRunLength uint64
	// excessPayoutRunLength is payout.SealRequest.ExcessPayoutRunLength, up to payout.PayoutRunLengthMax. It is 0 before rules version 4.
	excessPayoutRunLength uint64
	// substitutes and its index substitutesByAddress are immutable unless hasChangedSubstitutes.
	substitutes ledger.Substitutes
	closing     Closing

	// ownersBySigningAddress is an immutable index of operators.
	ownersBySigningAddress map[ledger.Address]ledger.Address
	substitutesByAddress   map[ledger.Address]ledger.PublicKey
	blockScope
}

// blockScope holds what the registry needs only while it applies a block. It is not state.
type blockScope struct {
	// keyProofSenders lists the owners whose key proof this block has verified.
	keyProofSenders []ledger.Address
	ballotCounts    map[ledger.Address]int
	// outstanding holds the batches of earlier blocks that the ledger has not executed.
	outstanding []*payout.Batch
	// paidCount is the number of payouts that this block executed.
	paidCount int
	// previousUnpostedOwners is unpostedOwners before this block.
	previousUnpostedOwners []ledger.Address
	// parentSet was in force before the block.
	parentSet             *Set
	hasChangedSubstitutes bool
	hasChangedPrices      bool
	delistedMarkets       []protocol.MarketID
	initialSupplies       []protocol.IssueToken
}

// NewRegistry returns the registry at the start block of a valid genesis.
func NewRegistry(genesis *protocol.Genesis) *Registry {
	r := newEmptyRegistry(genesis)
	r.height = genesis.Start.Height
	r.parameters = *r.genesisParameters
	r.active = NewGenesisSet(genesis)
	for index, market := range genesis.Markets {
		r.prices[index] = market.InitialPrice
	}
	for _, entry := range genesis.Operators {
		operator := r.insertOperator(entry.Owner)
		operator.setSigningKey(entry.SigningKey)
		operator.Bond, operator.Endpoint, operator.IsApproved = entry.Bond, entry.Endpoint, true
		// A genesis entry counts as a heartbeat, so that the set can rotate in the first blocks.
		operator.ReportedHealth, operator.HeartbeatHeight, operator.HealthSinceHeight = Healthy, r.height, r.height
	}
	if r.Rules().HasThresholdBallots {
		r.resetDecisions()
	} else {
		r.approveGenesisBondsV1()
	}
	r.freezeOperators()
	r.indexSigningAddresses()
	return r
}

func newEmptyRegistry(genesis *protocol.Genesis) *Registry {
	// The copies keep the genesis allocations collectable.
	catalog, parameters := genesis.Catalog, genesis.Parameters
	parameters.ResetUndefined()
	r := &Registry{
		chainID: genesis.ChainID, custody: genesis.Custody.Address, primary: new(catalog.SelectPrimary()), startHeight: genesis.Start.Height,
		profile: genesis.Profile(), genesisParameters: &parameters,
	}
	r.recentHashes = make([]ledger.Hash, countRecentHashes(r.profile))
	r.table, r.prices = newMarketTable(catalog), new([protocol.MarketsMax]uint64)
	return r
}

// BeginBlock returns the registry of the next block, with the parameters that take effect in it.
// parentStateHash is the state hash at r's height, and headerVersion the version of the next block's header.
func (r *Registry) BeginBlock(parentStateHash ledger.Hash, headerVersion uint8) (*Registry, error) {
	next := *r
	next.height++
	next.recentHashes = slices.Clone(r.recentHashes)
	*next.locateRecentHash(r.height) = parentStateHash
	next.operators = slices.Clone(r.operators)
	next.blockScope = blockScope{parentSet: r.active, previousUnpostedOwners: r.unpostedOwners}
	next.activateParameterChanges(headerVersion)
	if version := next.parameters[protocol.RulesVersion]; version > protocol.SupportedRulesVersion {
		return nil, fmt.Errorf("%w: block %d uses rules version %d, and this software implements up to %d",
			ErrUpgradeRequired, next.height, version, protocol.SupportedRulesVersion)
	}
	next.migrateState(r)
	next.activateListingChanges()
	next.activateMarketChanges()
	next.activateClosing()
	return &next, nil
}

// Apply executes an operator operation. Unless it returns ReasonNone, nothing has changed.
func (r *Registry) Apply(sender ledger.Address, operation protocol.Operation, balances Balances) protocol.Reason {
	reason := r.validateOperation(sender, operation)
	if reason != protocol.ReasonNone {
		return reason
	}
	// A replaced key controls no operator, but still signs the batches of its own set.
	if posted, isPost := operation.(protocol.PostSignatures); isPost {
		return r.applyPostSignatures(sender, posted)
	}
	if reason, isHandled := r.applyReplacedKeyOperation(sender, operation); isHandled {
		return reason
	}
	operator := r.findControlledOperator(sender)
	if bond, isBond := operation.(protocol.Bond); isBond {
		return r.applyBond(sender, operator, bond, balances)
	}
	if operator == nil {
		return protocol.ReasonNotOperator
	}
	switch operation := operation.(type) {
	case protocol.SetEndpoint:
		return r.applySetEndpoint(operator, operation)
	case protocol.PriceFeed:
		return r.applyPriceFeed(operator, operation)
	case protocol.ListedPriceFeed:
		return r.applyListedPriceFeed(operator, operation)
	case protocol.Heartbeat:
		// A heartbeat proves that the signing key is available, so the owner cannot send it.
		if sender != operator.Owner {
			return r.applyHeartbeat(operator, operator.SigningKey, operation)
		}
	case protocol.SetCrossRates:
		if sender != operator.Owner {
			return r.applySetCrossRates(operator, operation)
		}
	case protocol.SetLocation:
		if sender != operator.Owner {
			r.modifyOperator(operator).Location = operation.Location
			return protocol.ReasonNone
		}
	case protocol.AnnounceSupport:
		if sender != operator.Owner {
			r.modifyOperator(operator).SupportedRulesVersion = operation.RulesVersion
			return protocol.ReasonNone
		}
	default:
		if sender == operator.Owner {
			return r.applyOwnerOperation(operator, operation, balances)
		}
	}
	return protocol.ReasonNotOperator
}

// validateOperation returns a reason if the rules do not define operation.
func (r *Registry) validateOperation(sender ledger.Address, operation protocol.Operation) protocol.Reason {
	if !r.Rules().DefinesOperation(operation) {
		return protocol.ReasonMalformedOperation
	}
	if !r.Rules().HasThresholdBallots {
		return r.validateOperationV1(sender, operation)
	}
	if _, lacksAmount := operation.(protocol.Approve); lacksAmount {
		return protocol.ReasonInvalidAmount
	}
	return protocol.ReasonNone
}

func (r *Registry) applyOwnerOperation(operator *Operator, operation protocol.Operation, balances Balances) protocol.Reason {
	switch operation := operation.(type) {
	case protocol.Unbond:
		return r.applyUnbond(operator)
	case protocol.SetSigningKey:
		return r.applySetSigningKey(operator, operation)
	case protocol.ClaimFees:
		return r.applyClaimFees(operator, balances)
	default:
		return r.applyBallot(operator, operation)
	}
}

// applyBallot executes an operation that only the owner of an elected signer may send.
func (r *Registry) applyBallot(voter *Operator, operation protocol.Operation) protocol.Reason {
	if !r.Elected().HasMember(voter.Owner) {
		return protocol.ReasonNotSigner
	}
	isReserved := r.reserveBallot(voter.Owner)
	if !isReserved {
		return protocol.ReasonRateLimited
	}
	switch operation := operation.(type) {
	case protocol.ApproveBond:
		return r.applyApproveBond(voter, operation)
	case protocol.Expel:
		return r.applyExpel(voter, operation)
	case protocol.Vote:
		return parameterVotes.applyVote(r, voter, operation)
	case protocol.MarketVote:
		return marketVotes.applyVote(r, voter, operation)
	case protocol.ListingVote:
		return r.applyListingVote(voter, operation)
	case protocol.DelistingVote:
		return delistingVotes.applyVote(r, voter, operation)
	case protocol.Approve:
		return r.applyApproveV1(voter, operation)
	default:
		return protocol.ReasonMalformedOperation
	}
}

// CompleteRotation records that the ledger executed the oldest outstanding rotation.
func (r *Registry) CompleteRotation() {
	if len(r.pending) == 0 {
		panic("registry: a rotation executed, but no set is pending")
	}
	r.distributeFees()
	r.active, r.pending = r.pending[0], r.pending[1:]
}

// EndBlock takes the block's trading fees and updates approvals, votes, bonds, prices and the
// signer set. If it returns true, the caller must seal the rotation to Sealing.
func (r *Registry) EndBlock(fees []uint64, balances Balances) (rotationDue bool) {
	r.accrueFees(fees)
	r.tallyApprovals()
	r.tallyVotes()
	r.advanceClosing(balances)
	r.releaseBonds(balances)
	r.updatePrices()
	r.verifyPosts()
	r.updateSettlementCounters()
	if liveWeight, _ := r.SumWeights(r.active); liveWeight < r.active.Authority.Threshold {
		r.outageHeight = r.height
	}
	next := r.selectNextSet()
	if next != nil {
		if r.Rules().NamesOwners {
			next.nameOwners()
		}
		next.Authority.RefusesTransfers = r.refusesTransfers()
		r.pending = append(slices.Clip(r.pending), next)
	}
	r.dropUnseatedKeys()
	r.freezeOperators()
	r.blockScope = blockScope{}
	return next != nil
}

// NewSealRequest names the authorities of the batches that a block seals. rotationDue is the result
// of that block's EndBlock.
func (r *Registry) NewSealRequest(rotationDue bool) payout.SealRequest {
	request := payout.SealRequest{Rules: r.Rules(), MinPayoutRunLength: int(r.minPayoutRunLength), ExcessPayoutRunLength: int(r.excessPayoutRunLength)}
	request.Profile = r.Profile()
	signers := r.Sealing()
	if rotationDue {
		request.NextAuthority = &signers.Authority
		signers, _ = r.FindSet(signers.Version - 1)
		request.LowersCollateral = r.Sealing().Collateral < signers.Collateral
	}
	request.AuthorityVersion, request.Authority = signers.Version, &signers.Authority
	return request
}

func (r *Registry) searchOperators(owner ledger.Address) (index int, found bool) {
	return slices.BinarySearchFunc(r.operators, owner, func(operator *Operator, target ledger.Address) int {
		return operator.Owner.Compare(target)
	})
}

func (r *Registry) insertOperator(owner ledger.Address) *Operator {
	index, _ := r.searchOperators(owner)
	r.operators = slices.Insert(r.operators, index, &Operator{Member: Member{Owner: owner}})
	return r.operators[index]
}

// modifyOperator returns this block's private copy of a registered operator.
func (r *Registry) modifyOperator(operator *Operator) *Operator {
	index, _ := r.searchOperators(operator.Owner)
	if !r.operators[index].digest.IsZero() {
		private := *r.operators[index]
		private.digest, private.replacedKeys = ledger.Hash{}, slices.Clone(private.replacedKeys)
		r.operators[index] = &private
	}
	return r.operators[index]
}

// cloneWithout returns a copy of shared without the elements that match.
func cloneWithout[T any](shared []T, match func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(shared), match)
}
