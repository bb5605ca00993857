package workload

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// defaultOwnerFunds is each owner's initial balance of the bond asset, from which bond lines draw.
// Funding in genesis, unlike a transfer, cannot be reordered behind the bond by a fork.
const defaultOwnerFunds = 100_000_000_000 * Unit

// chainIDFormat publishes a test network's seed in its chain id.
const chainIDFormat = "kaldera-test-%d"

// ParseSeed returns the seed that the chain id of a test network names.
func ParseSeed(chainID ledger.ChainID) (seed uint64, err error) {
	if _, err := fmt.Sscanf(string(chainID), chainIDFormat, &seed); err != nil {
		return 0, fmt.Errorf("chain id %q is not that of a test network: %w", chainID, err)
	}
	return seed, nil
}

// IsTestNetwork reports whether anyone can derive the producer key of genesis from its chain id, or whether it settles on a development chain.
func IsTestNetwork(genesis *protocol.Genesis) bool {
	if genesis.EVM != nil {
		return genesis.ChainID.GetEVMChainNumber() == developmentChainNumber
	}
	seed, err := ParseSeed(genesis.ChainID)
	return err == nil && genesis.ProducerKey == DeriveKey(seed, RoleProducer, 0).PublicKey()
}

// Network holds the keys and the two genesis documents that a trace's genesis and a seed determine.
// Every node index below NodesMax has ledger accounts, so any of them can bond later.
type Network struct {
	Seed     uint64
	ChainID  ledger.ChainID
	Producer *ledger.PrivateKey
	Custody  ledger.Address
	// Traders holds the address of each trader index.
	Traders  []ledger.Address
	Ledger   *ledgersim.Genesis
	Exchange *protocol.Genesis
	// CandidateBonds holds a line for block 1 for each genesis bond that is not among the
	// protocol.SignersMax largest. Those nodes start as candidates.
	CandidateBonds []Line

	ownerFunds                         uint64
	traderKeys, ownerKeys, signingKeys []*ledger.PrivateKey
}

// NewNetwork derives the network of genesis and seed.
func NewNetwork(genesis Genesis, seed uint64) (*Network, error) {
	resolved, err := genesis.resolveRules()
	if err != nil {
		return nil, fmt.Errorf("trace genesis: %w", err)
	}
	n := &Network{
		Seed:     seed,
		ChainID:  ledger.ChainID(fmt.Sprintf(chainIDFormat, seed)),
		Producer: DeriveKey(seed, RoleProducer, 0),
		Custody:  DeriveKey(seed, RoleCustody, 0).Address(),

		ownerFunds: uint64(*cmp.Or(genesis.OwnerFunds, new(Amount(defaultOwnerFunds)))),
	}
	n.traderKeys, n.Traders = deriveKeys(seed, RoleTrader, genesis.Traders)
	n.ownerKeys, _ = deriveKeys(seed, RoleOwner, NodesMax)
	n.signingKeys, _ = deriveKeys(seed, RoleSigning, NodesMax)
	n.Exchange = &protocol.Genesis{
		Version: protocol.GenesisFormatVersion, ChainID: n.ChainID, ProducerKey: n.Producer.PublicKey(),
		Custody: protocol.Custody{Address: n.Custody}, Catalog: resolved.catalog, Parameters: resolved.parameters,
		Allocations: n.buildAllocations(resolved.balances, resolved.deposits),
	}
	n.allocateListedTokens(uint64(genesis.ListedBalance))
	n.Exchange.SetProfile(genesis.Profile)
	n.addOperators(genesis.Bonds)
	n.Ledger = n.buildLedgerGenesis(resolved.balances[:coinCount], !genesis.NoCustodyPriority)
	n.addFillers(genesis.FillerAccounts)
	if err := n.Ledger.Validate(); err != nil {
		return nil, fmt.Errorf("trace genesis: %w", err)
	}
	n.Exchange.Start = n.Ledger.ComputeBlockRef()
	if err := n.Exchange.Validate(); err != nil {
		return nil, fmt.Errorf("trace genesis: %w", err)
	}
	return n, nil
}

// TraderKey returns the key of a trader. An index outside the genesis has a key but no account.
func (n *Network) TraderKey(trader int) *ledger.PrivateKey {
	if trader < 0 || trader >= len(n.traderKeys) {
		return DeriveKey(n.Seed, RoleTrader, trader)
	}
	return n.traderKeys[trader]
}

// OwnerKey returns the owner key of a node.
func (n *Network) OwnerKey(node int) *ledger.PrivateKey { return n.ownerKeys[node] }

// SigningKey returns the first signing key of a node.
func (n *Network) SigningKey(node int) *ledger.PrivateKey { return n.signingKeys[node] }

// FindGenesisOperator returns a node's entry in the exchange genesis, or nil if it has none.
func (n *Network) FindGenesisOperator(node int) *protocol.GenesisOperator {
	for index, operator := range n.Exchange.Operators {
		if operator.SigningKey == n.SigningKey(node).PublicKey() {
			return &n.Exchange.Operators[index]
		}
	}
	return nil
}

// DeriveReplacementKey returns the signing key that a replace_key line registers.
func (n *Network) DeriveReplacementKey(line *Line) *ledger.PrivateKey {
	return DeriveKey(n.Seed, RoleSigning, int(line.Block)*NodesMax+line.Node).DeriveSigningKey(n.ChainID)
}

func (n *Network) addOperators(bonds []Amount) {
	nodes := make([]int, len(bonds))
	for node := range nodes {
		nodes[node] = node
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(bonds[b], bonds[a]) })
	for rank, node := range nodes {
		if rank >= protocol.SignersMax {
			n.CandidateBonds = append(n.CandidateBonds, Line{Block: 1, Op: OpBond, Node: node, Amount: uint64(bonds[node])})
			continue
		}
		n.Exchange.Operators = append(n.Exchange.Operators, protocol.GenesisOperator{
			Owner: n.OwnerKey(node).Address(), SigningKey: n.SigningKey(node).PublicKey(), Bond: uint64(bonds[node]),
		})
	}
}

// buildAllocations shares one Balances slice among all traders, and another among all owners.
func (n *Network) buildAllocations(balances, deposits []uint64) []protocol.Allocation {
	traderBalances, ownerBalances := slices.Clone(balances), make([]uint64, len(balances))
	copy(traderBalances, deposits[:coinCount])
	ownerBalances[catalog.BondAsset] = n.ownerFunds
	allocations := make([]protocol.Allocation, 0, len(n.Traders)+NodesMax)
	for _, trader := range n.Traders {
		allocations = append(allocations, protocol.Allocation{Owner: trader, Balances: traderBalances})
	}
	for _, owner := range n.ownerKeys {
		allocations = append(allocations, protocol.Allocation{Owner: owner.Address(), Balances: ownerBalances})
	}
	return allocations
}

func (n *Network) buildLedgerGenesis(traderBalances []uint64, hasCustodyPriority bool) *ledgersim.Genesis {
	const faucetBalance, ownerBalance = 1_000_000_000 * Unit, 1_000 * Unit
	genesis := &ledgersim.Genesis{
		Version: ledgersim.GenesisFormatVersion, ChainID: n.ChainID, ProducerKey: n.Producer.PublicKey(), Profile: n.Exchange.Profile(),
		Accounts: []ledgersim.GenesisAccount{
			{Address: n.Custody, Authority: &registry.NewGenesisSet(n.Exchange).Authority, IsPriority: hasCustodyPriority},
			{Address: DeriveKey(n.Seed, RoleFaucet, 0).Address(), Balances: []uint64{faucetBalance, faucetBalance}},
		},
	}
	if supplies := n.Exchange.ComputeSupplies()[:coinCount]; slices.Max(supplies) > 0 {
		genesis.Accounts[0].Balances = supplies
	}
	for _, coin := range catalog.Assets[:coinCount] {
		genesis.Coins = append(genesis.Coins, ledger.Coin{Symbol: coin.Symbol, Decimals: coin.Decimals})
	}
	for node := range NodesMax {
		genesis.Accounts = append(genesis.Accounts,
			ledgersim.GenesisAccount{Address: n.OwnerKey(node).Address(), Balances: []uint64{ownerBalance, ownerBalance}},
			ledgersim.GenesisAccount{Address: n.SigningKey(node).Address()})
	}
	for _, trader := range n.Traders {
		genesis.Accounts = append(genesis.Accounts, ledgersim.GenesisAccount{Address: trader, Balances: traderBalances})
	}
	return genesis
}
