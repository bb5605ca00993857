package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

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
}

// connectToNetwork returns the result of connect for the network that the user means. Its id comes from --network-id, else from
// beside the key file at keyPath, else from a loopback node. keyPath is "" for a command without a key.
func connectToNetwork(
	command *cobra.Command, nodes *client.Client, keyPath string, connect func(*client.Client) (*client.Trader, error),
) (*client.Trader, error) {
	// addNetworkFlags has defined both flags.
	isTrusted, _ := command.Flags().GetBool(trustNodeFlag)
	idText, _ := command.Flags().GetString(networkIDFlag)
	if isTrusted {
		nodes = nodes.WithTrustedNodes()
	}
	var id ledger.Hash
	isStored := keyPath != ""
	if idText = cmp.Or(idText, os.Getenv(networkIDVariable)); idText != "" {
		if err := id.UnmarshalText([]byte(idText)); err != nil || id.IsZero() {
			return nil, fmt.Errorf("--%s is %.80q, expected 64 hexadecimal digits that are not all 0", networkIDFlag, idText)
		}
	} else {
		trader, err := connect(nodes)
		if err != nil {
			return nil, err
		}
		if id, err = findNetworkID(trader, nodes.IsLoopback() && !isTrusted, keyPath); err == nil && id.IsZero() {
			return trader, nil
		}
		if trader.Close(); err != nil {
			return nil, err
		}
		isStored = isStored && command.Annotations[paymentAnnotation] != ""
	}
	trader, err := connect(nodes.WithNetworkID(id))
	if errors.Is(err, client.ErrOtherExchange) {
		return nil, addHint(err, "the node serves another network than the one that you confirmed; use another --node or, "+
			"if the operators have announced a relaunch, pass the id that they published as --"+networkIDFlag)
	}
	if err == nil && isStored {
		if err := keyfile.SaveNetworkID(keyPath, trader.Network().ChainID, id); err != nil {
			printNotice(command, "warning: the network id could not be stored with the key: %v", err)
		}
	}
	return trader, err
}

// findNetworkID returns the stored id for the chain that trader's node names. Without one, it returns that node's own id if
// acceptsNodeID is set and the network has receipts, and otherwise zero.
func findNetworkID(trader *client.Trader, acceptsNodeID bool, keyPath string) (id ledger.Hash, err error) {
	network := trader.Network()
	if keyPath != "" {
		var ids map[ledger.ChainID]ledger.Hash
		if ids, err = keyfile.LoadNetworkIDs(keyPath); err != nil || !ids[network.ChainID].IsZero() {
			return ids[network.ChainID], err
		}
	}
	version, _ := strconv.Atoi(network.Parameters[protocol.RulesVersion.String()]) // An absent one is 0.
	if acceptsNodeID && version >= client.ReceiptRulesVersion {
		id = network.NetworkID
	}
	return id, nil
}
