package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	networkIDVariable = "KALDERA_NETWORK_ID"
	networkIDFlag     = "network-id"
	trustNodeFlag     = "trust-node"
	// paymentAnnotation marks a command that stores the id which a loopback node supplies.
	paymentAnnotation = "payment"
)

func addNetworkFlags(command *cobra.Command) {
	command.Flags().String(networkIDFlag, "",
		"`id` of the network, from its operators; a payment through a remote node needs it once for each key (env "+networkIDVariable+")")
	command.Flags().Bool(trustNodeFlag, false, "take the nodes' word for the network id, and for a payment that has no receipt")
	addEVMEndpointFlag(command)
}

// connectToNetwork returns the result of connect for the network that the user means. Its id comes from --network-id, else from
// beside the key file at keyPath, else from a loopback node. keyPath is "" for a command without a key.
func connectToNetwork(
	command *cobra.Command, nodes *client.Client, keyPath string, connect func(*client.Client) (*client.Trader, error),
) (*client.Trader, error) {
	endpoint, err := loadEVMEndpoint(command)
	if err != nil {
		return nil, err
	}
	trader, err := connectWithNetworkID(command, nodes.WithEVMEndpoint(endpoint), keyPath, connect)
	if err != nil {
		return nil, err
	}
	if err := selectChain(command, trader.Network().ChainID); err != nil { // Unlike the status, this chain id is verified.
		trader.Close()
		return nil, err
	}
	return trader, nil
}

func connectWithNetworkID(
	command *cobra.Command, nodes *client.Client, keyPath string, connect func(*client.Client) (*client.Trader, error),
) (*client.Trader, error) {
	isTrusted, _ := command.Flags().GetBool(trustNodeFlag) // addNetworkFlags has defined it.
	if isTrusted {
		nodes = nodes.WithTrustedNodes()
	}
	givenID, err := parseNetworkID(command)
	if err != nil {
		return nil, err
	}
	selected, isStored := keyfile.Network{ID: givenID}, keyPath != ""
	if givenID.IsZero() {
		trader, err := connect(nodes)
		if err != nil {
			return nil, err
		}
		selected, err = selectNetwork(trader.Network(), nodes.IsLoopback() && !isTrusted, keyPath)
		if err == nil && selected.ID.IsZero() {
			return trader, nil
		}
		isStored = isStored && command.Annotations[paymentAnnotation] != ""
		if err == nil && isStored && !nodes.IsLoopback() && !isTrusted {
			err = checkChainUnambiguous(keyPath, trader.Network().ChainID)
		}
		if trader.Close(); err != nil {
			return nil, err
		}
	}
	// A file that cannot be read was reported above, or has its id replaced by the flag.
	networks, _ := keyfile.LoadNetworks(keyPath)
	isKnown := false
	for _, stored := range networks {
		if keyPath != "" && stored.ID == selected.ID {
			nodes, isKnown = nodes.WithHandoverProof(stored.HandoverProof), true
		}
	}
	trader, err := connect(nodes.WithNetworkID(selected.ID))
	if errors.Is(err, client.ErrOtherExchange) {
		return nil, addHint(err, "the node serves another network than the one that you confirmed; use another --node or, "+
			"if the operators have announced a relaunch, pass the id that they published as --"+networkIDFlag)
	}
	if err == nil && (isStored || isKnown) {
		selected.HandoverProof = trader.GetHandoverProof()
		saveNetwork(command, keyPath, trader.Network().ChainID, selected)
	}
	return trader, err
}

// parseNetworkID returns the id of --network-id or of its environment variable, or else zero.
func parseNetworkID(command *cobra.Command) (id ledger.Hash, err error) {
	idText, _ := command.Flags().GetString(networkIDFlag)
	if idText = cmp.Or(idText, os.Getenv(networkIDVariable)); idText != "" && (id.UnmarshalText([]byte(idText)) != nil || id.IsZero()) {
		return id, fmt.Errorf("--%s is %.80q, expected 64 hexadecimal digits that are not all 0", networkIDFlag, idText)
	}
	return id, nil
}

func saveNetwork(command *cobra.Command, keyPath string, chainID ledger.ChainID, network keyfile.Network) {
	if err := keyfile.SaveNetwork(keyPath, chainID, network); err != nil {
		printNotice(command, "warning: the network id could not be stored with the key: %v", err)
	}
}

// selectNetwork returns the stored network for the chain that a node has named in served. If isLoopback is set and served has
// receipts, that node supplies the network at first use, and again after a relaunch. Otherwise the result may be zero.
func selectNetwork(served *api.Network, isLoopback bool, keyPath string) (stored keyfile.Network, err error) {
	if keyPath != "" {
		networks, err := keyfile.LoadNetworks(keyPath)
		if err != nil {
			return stored, err
		}
		stored = networks[served.ChainID]
	}
	version, _ := strconv.Atoi(served.Parameters[protocol.RulesVersion.String()]) // An absent one is 0.
	if isLoopback && version >= client.ReceiptRulesVersion && (stored.ID.IsZero() || isSuccessor(served.Descriptor, stored.SuppliedDescriptor)) {
		return keyfile.Network{ID: served.NetworkID, SuppliedDescriptor: served.Descriptor}, nil
	}
	return stored, nil
}

// checkChainUnambiguous keeps a remote node, which has named chainID, from choosing among the networks of the key at keyPath.
// A network that the user has confirmed takes precedence over one that a loopback node has supplied.
func checkChainUnambiguous(keyPath string, chainID ledger.ChainID) error {
	networks, err := keyfile.LoadNetworks(keyPath)
	for otherID, other := range networks {
		if otherID != chainID && (len(other.SuppliedDescriptor) == 0 || len(networks[chainID].SuppliedDescriptor) > 0) {
			return fmt.Errorf("%w: it serves chain %q, but the key is also used on chain %q; nothing was sent", client.ErrNetworkIDRequired, chainID, otherID)
		}
	}
	return err
}

// isSuccessor reports whether descriptor starts later than earlierDescriptor, on the same ledger.
func isSuccessor(descriptor, earlierDescriptor []byte) bool {
	network, err := protocol.DecodeNetwork(descriptor)
	earlier, earlierErr := protocol.DecodeNetwork(earlierDescriptor)
	return err == nil && earlierErr == nil && network.ProducerKey == earlier.ProducerKey && network.StartHeight > earlier.StartHeight
}
