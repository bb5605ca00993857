package protocol

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Network is the part of a genesis that a client needs to sign payments and verify receipts. Its hash is the network id,
// so a client that has the id from a trusted source can take the rest from any node.
type Network struct {
	ChainID ledger.ChainID
	// ProducerKey is no part of the descriptor if EVM is set.
	ProducerKey ledger.PublicKey
	// EVM is set exactly if ChainID.IsEVM.
	EVM            *ledger.EVMParameters
	CustodyAddress ledger.Address
	// StartHeight is the last block in which custody may have been under the control of one key.
	StartHeight uint64
	GenesisHash ledger.Hash
	// Catalog has the primary assets and markets. A state hash proves the listed ones.
	Catalog Catalog
	Profile ledger.Profile
}

// DescribeNetwork returns the Network of g. It hashes all of g, so callers keep the result.
func (g *Genesis) DescribeNetwork() *Network {
	return &Network{
		ChainID: g.ChainID, ProducerKey: g.ProducerKey, EVM: g.EVM, CustodyAddress: g.Custody.Address,
		StartHeight: g.Start.Height, GenesisHash: g.ComputeHash(), Catalog: g.SelectPrimary(), Profile: g.Profile(),
	}
}

// Encode returns the network's descriptor.
func (n *Network) Encode() []byte {
	buffer := appendLedgerIdentity(codec.AppendBytes(nil, n.ChainID), n.ProducerKey, n.EVM)
	buffer = codec.AppendUint(append(buffer, n.CustodyAddress[:]...), n.StartHeight)
	return appendProfile(n.Catalog.appendTo(append(buffer, n.GenesisHash[:]...)), n.Profile)
}

// ComputeID returns the network id.
func (n *Network) ComputeID() ledger.Hash {
	return ledger.ComputeDigest("kaldera/network", "", n.Encode())
}

// DecodeNetwork decodes the result of Encode and validates its catalog.
func DecodeNetwork(descriptor []byte) (*Network, error) {
	reader := codec.NewReader(descriptor)
	network := &Network{ChainID: ledger.ChainID(reader.ReadString("chain id", ledger.ChainIDBytesMax))}
	if network.ChainID.IsEVM() {
		network.EVM = ledger.ReadEVMParameters(reader)
	} else {
		reader.ReadFixed(network.ProducerKey[:])
	}
	reader.ReadFixed(network.CustodyAddress[:])
	network.StartHeight = reader.ReadUint()
	reader.ReadFixed(network.GenesisHash[:])
	network.Catalog = readCatalog(reader)
	network.Profile = readProfile(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode network descriptor: %w", err)
	}
	if err := network.Catalog.Validate(); err != nil {
		return nil, fmt.Errorf("invalid catalog in network descriptor: %w", err)
	}
	return network, nil
}

// readProfile reads the result of appendProfile, which ends the input.
func readProfile(reader *codec.Reader) ledger.Profile {
	if reader.Len() == 0 {
		return ledger.ProfileStandard
	}
	intervalMs := reader.ReadUint()
	profile, err := ledger.FindProfile(intervalMs)
	if err != nil || profile == ledger.ProfileStandard {
		reader.Failf("block interval of %d ms is the default or belongs to no profile", intervalMs)
	}
	return profile
}

func readCatalog(reader *codec.Reader) Catalog {
	const marketSizeCount = 4
	catalog := Catalog{Assets: make([]Asset, reader.ReadCount("assets", PrimaryAssetsMax))}
	for index := range catalog.Assets {
		catalog.Assets[index] = Asset{
			Symbol: reader.ReadString("symbol", ledger.CoinBytesMax), Decimals: reader.ReadUint8(),
			IsCoin: reader.ReadBool(), WithdrawalMin: reader.ReadUint(),
		}
	}
	catalog.Markets = make([]Market, reader.ReadCount("markets", PrimaryMarketsMax))
	for index := range catalog.Markets {
		market := Market{Token: AssetID(reader.ReadUint8()), Coin: AssetID(reader.ReadUint8())}
		if count := reader.ReadUint(); count != marketSizeCount {
			reader.Failf("market has %d sizes, expected %d", count, marketSizeCount)
		}
		market.TickSize, market.LotSize = reader.ReadUint(), reader.ReadUint()
		market.OrderValueMin, market.InitialPrice = reader.ReadUint(), reader.ReadUint()
		catalog.Markets[index] = market
	}
	catalog.BondAsset = AssetID(reader.ReadUint8())
	return catalog
}
