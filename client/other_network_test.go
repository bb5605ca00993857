package client_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestNodeOfAnotherNetworkAnswersNoReadOrSubscription(t *testing.T) {
	t.Parallel()
	own := devnettest.Start(t, 1)
	otherURL := devnettest.StartWithGenesis(t, workload.NewGenesis(devnettest.TraderCount, 2_000_000, 1, 5_000_000)).Nodes()[0].URL
	networkID := require.Value(own.NewClient().GetNetwork(t.Context())).NetworkID
	newClient := func(nodeURLs ...string) *client.Client {
		return require.Value(client.New(nodeURLs...)).WithNetworkID(networkID)
	}
	readers := map[string]func(*client.Client) (ledger.Hash, error){
		"read": func(nodes *client.Client) (ledger.Hash, error) {
			status, err := nodes.GetStatus(t.Context())
			if err != nil {
				return ledger.Hash{}, err
			}
			return status.NetworkID, nil
		},
		"subscription": func(nodes *client.Client) (ledger.Hash, error) {
			for message, err := range nodes.Subscribe(t.Context(), client.Subscription{Topic: api.TopicStatus}) {
				if err != nil {
					return ledger.Hash{}, err
				} else if message.Status != nil {
					return message.Status.NetworkID, nil
				}
			}
			return ledger.Hash{}, nil
		},
	}
	for name, readNetworkID := range readers {
		require.Equal(t, []any{name, networkID}, []any{name, require.Value(readNetworkID(newClient(otherURL, own.Nodes()[0].URL)))})
		_, err := readNetworkID(newClient(otherURL, otherURL))
		require.Equal(t, []any{name, true}, []any{name, errors.Is(err, client.ErrOtherExchange)})
	}

	// After a failure of the network's only node, a read finds no node.
	nodes := newClient(own.Nodes()[0].URL, otherURL)
	require.Value(nodes.GetNetwork(t.Context()))
	own.Nodes()[0].Kill()
	_, err := nodes.GetBalances(t.Context(), ledger.Address{1})
	require.Equal(t, true, errors.Is(err, client.ErrUnavailable))
}
