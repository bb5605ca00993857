package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// Options holds the inputs that Assemble and Export share.
type Options struct {
	Ledger  ledgerapi.Client
	Entries []*Entry
	// Profile, unless nil, is the one that the ledger must have. The genesis takes the ledger's.
	Profile *ledger.Profile
	// Parameters and Prices override the defaults. Prices holds decimal text by market symbol.
	Parameters map[protocol.Parameter]uint64
	Prices     map[string]string
	// CustodyKey is the key that the custody address derives from. It signs the handover, and is
	// worthless afterwards. It may be nil if the operators already control the account.
	CustodyKey *ledger.PrivateKey
	// FundingKey pays for the operators' missing ledger accounts. It may be nil if none is missing.
	FundingKey *ledger.PrivateKey
	// IsDryRun sends nothing. The result then has no hash, which depends on the block of the handover.
	IsDryRun bool
	// ReportProgress is called before each step that may take long.
	ReportProgress func(step string)
}

// allocateFunc returns the initial balances, given a final height and the coins that each address has
// paid into the new custody account.
type allocateFunc func(finalHeight uint64, paidIn balanceSheet) (balanceSheet, error)

// Assemble returns the genesis of a new exchange, after handing custody to the operators. Coins that
// reached the custody account before the launch are credited to their senders.
func Assemble(
	ctx context.Context, options *Options, catalog protocol.Catalog, tokens []protocol.Allocation,
) (*Summary, error) {
	info, err := options.Ledger.GetInfo(ctx)
	if err != nil {
		return nil, err
	}
	genesis := &protocol.Genesis{Catalog: catalog, Parameters: options.newParameters(info.Profile)}
	genesis.SetProfile(info.Profile)
	return options.completeGenesis(ctx, genesis, ledger.Address{}, func(_ uint64, balances balanceSheet) (balanceSheet, error) {
		return addAllocations(genesis, balances, tokens)
	})
}

func addAllocations(genesis *protocol.Genesis, balances balanceSheet, tokens []protocol.Allocation) (balanceSheet, error) {
	if accountsMax := genesis.Parameters[protocol.AccountsMax]; uint64(len(tokens)) > accountsMax {
		return nil, fmt.Errorf("the allocations have %d holders, more than accounts_max %d, which no vote can raise", len(tokens), accountsMax)
	}
	for _, allocation := range tokens {
		for asset, amount := range allocation.Balances {
			balances[asset].add(allocation.Owner, amount)
		}
	}
	return balances, nil
}

// completeGenesis fills in a genesis that has a catalog and parameters. The handover cannot be undone,
// so a provisional genesis is built and validated first, and then built again at the handover's block.
// frozenCustody, unless zero, is the custody account of the exchange that an export has found robbed or closed.
func (o *Options) completeGenesis(ctx context.Context, genesis *protocol.Genesis, frozenCustody ledger.Address, allocate allocateFunc) (*Summary, error) {
	details, err := o.Ledger.GetDetails(ctx)
	if err != nil {
		return nil, err
	}
	if err := o.applyInputs(genesis, &details.Info); err != nil {
		return nil, err
	}
	hasPriority, err := o.checkNoOpenPredecessor(ctx, &details, genesis.Custody.Address, frozenCustody)
	if err != nil {
		return nil, err
	}
	if err := checkOwnerKeys(ctx, o.Ledger, o.Entries, details.Head.Height); err != nil {
		return nil, err
	}
	custody, err := o.Ledger.GetAccount(ctx, genesis.Custody.Address)
	if err != nil {
		return nil, err
	}
	if err := o.allocateBalances(ctx, genesis, &custody, ledger.ComputeFinalHeight(custody.Height), allocate); err != nil {
		return nil, err
	}
	if err := o.checkNotStarted(ctx, genesis, &custody); err != nil {
		return nil, err
	}
	if o.IsDryRun {
		if err := o.checkGivenKeys(ctx, genesis, &custody); err != nil {
			return nil, err
		}
		summary := summarizeGenesis(genesis)
		summary.HasCustodyPriority = hasPriority
		return summary, nil
	}
	genesis.Start, err = o.handOverCustody(ctx, genesis, &custody, takesPriority(&details, custody.Address))
	if err != nil {
		return nil, err
	}
	custody, err = o.Ledger.GetAccountAt(ctx, custody.Address, genesis.Start.Height)
	if err != nil {
		return nil, err
	}
	if err := o.allocateBalances(ctx, genesis, &custody, genesis.Start.Height, allocate); err != nil {
		return nil, err
	}
	return Verify(ctx, o.Ledger, genesis, o.Entries)
}

func (o *Options) applyInputs(genesis *protocol.Genesis, info *ledger.Info) error {
	genesis.Version, genesis.ChainID = protocol.GenesisFormatVersion, info.ChainID
	genesis.ProducerKey, genesis.Start = info.ProducerKey, info.Head
	if o.Profile != nil && *o.Profile != info.Profile {
		return fmt.Errorf("the ledger has profile %s, not %s; `kaldera ledger init --profile` sets it for a new ledger", info.Profile, *o.Profile)
	}
	if err := o.applyChoices(genesis); err != nil {
		return err
	}
	return cmp.Or(checkHeaderVersion(genesis, info), applyEntries(genesis, o.Entries), node.CompareIdentity(genesis, info))
}

// checkParametersDefined refuses a choice that the chosen rules version would ignore, and resets the defaults that it lacks.
func (o *Options) checkParametersDefined(parameters *protocol.Parameters) error {
	parameters.ResetUndefined()
	for parameter, value := range o.Parameters {
		if parameters[parameter] != value {
			return fmt.Errorf("parameter %s is unknown in rules version %d", parameter, parameters[protocol.RulesVersion])
		}
	}
	return nil
}

// applyChoices sets the parameters and the prices of a genesis that has its profile.
func (o *Options) applyChoices(genesis *protocol.Genesis) error {
	for parameter, value := range o.Parameters {
		if err := parameter.ValidateValue(value, genesis.Profile()); err != nil {
			return err
		}
		genesis.Parameters[parameter] = value
	}
	if err := protocol.CheckLaunchRules(genesis.Parameters[protocol.RulesVersion]); err != nil {
		return err
	}
	if err := o.checkParametersDefined(&genesis.Parameters); err != nil {
		return err
	}
	prices, err := config.ParsePrices(&genesis.Catalog, o.Prices)
	if err != nil {
		return err
	}
	genesis.Markets = slices.Clone(genesis.Markets)
	for market, price := range prices {
		if price == 0 {
			return fmt.Errorf("price of %s is 0, but an initial price must be positive", genesis.FormatMarket(market))
		}
		genesis.Markets[market].InitialPrice = price
	}
	return nil
}

// checkHeaderVersion refuses a ledger that could not execute the handover, or the rotations, of genesis.
func checkHeaderVersion(genesis *protocol.Genesis, info *ledger.Info) error {
	head, err := ledger.DecodeHeader(info.SignedHead)
	if err != nil {
		return fmt.Errorf("read the ledger's head: %w", err)
	}
	if versionMin := genesis.Parameters.GetRules().HeaderVersionMin; head.Version() < versionMin {
		return fmt.Errorf("rules version %d needs header version %d, but the ledger's block %d has version %d; "+
			"its operator must run `kaldera ledger upgrade`", genesis.Parameters[protocol.RulesVersion], versionMin, head.Height, head.Version())
	}
	return nil
}

func applyEntries(genesis *protocol.Genesis, entries []*Entry) error {
	if len(entries) == 0 {
		return errors.New("no genesis entry was given")
	}
	genesis.Custody.Address = entries[0].Custody
	for _, entry := range entries {
		operator, err := convertEntry(genesis, entry)
		if err != nil {
			return err
		}
		genesis.Operators = append(genesis.Operators, operator)
	}
	slices.SortFunc(genesis.Operators, func(a, b protocol.GenesisOperator) int { return a.Owner.Compare(b.Owner) })
	return checkEndpointsDiffer(genesis.Operators)
}

func convertEntry(genesis *protocol.Genesis, entry *Entry) (operator protocol.GenesisOperator, err error) {
	if err := entry.checkSubject(genesis.ChainID, entry.Owner); err != nil {
		return operator, err
	}
	if entry.Custody != genesis.Custody.Address {
		return operator, fmt.Errorf("the entry of %s is for custody account %s, not %s", entry.Owner, entry.Custody,
			genesis.Custody.Address)
	}
	bond, err := genesis.ParseAmount(genesis.BondAsset, entry.Bond)
	if err != nil {
		return operator, fmt.Errorf("bond of %s: %w", entry.Owner, err)
	}
	return protocol.GenesisOperator{
		Owner: entry.Owner, SigningKey: entry.SigningKey, Bond: bond, Endpoint: entry.Endpoint,
	}, nil
}

// checkEndpointsDiffer catches operators on different machines who kept the loopback default.
func checkEndpointsDiffer(operators []protocol.GenesisOperator) error {
	ownersByEndpoint := map[string]ledger.Address{}
	for _, operator := range operators {
		if other, isUsed := ownersByEndpoint[operator.Endpoint]; isUsed && other != operator.Owner {
			return fmt.Errorf("operators %s and %s both have endpoint %s; each must set peer.endpoint and make a new entry",
				other, operator.Owner, operator.Endpoint)
		}
		ownersByEndpoint[operator.Endpoint] = operator.Owner
	}
	return nil
}

func (o *Options) allocateBalances(
	ctx context.Context, genesis *protocol.Genesis, custody *ledger.Account, finalHeight uint64, allocate allocateFunc,
) error {
	genesis.Custody.Sequence = custody.Sequences[protocol.LaneTransfer]
	genesis.Custody.AuthorityVersion = custody.AuthorityVersion
	o.ReportProgress(fmt.Sprintf("building the genesis at block %d", custody.Height))
	paidIn, err := o.sumPaidIn(ctx, &genesis.Catalog, custody)
	if err != nil {
		return err
	}
	balances, err := allocate(finalHeight, paidIn)
	if err != nil {
		return err
	}
	genesis.Allocations = balances.listAllocations()
	return genesis.Validate()
}
