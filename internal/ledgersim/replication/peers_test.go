package replication

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyAHolderOfTheProducerKeyWithTheSameMembershipIsServed(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	membership := Membership{Addresses: []string{listener.Addr().String(), "b.invalid:1", "c.invalid:1"}, Listener: listener}
	producerKey, otherKey := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	served := require.Value(NewPeers(membership, producerKey))
	server.Go(func() {
		_ = served.serveReplicas(t.Context(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	})
	fetchRoot := func(peers *Peers) error {
		return peers.Fetch(t.Context(), 0, "/", func(io.Reader) error { return nil })
	}

	require.NoError(t, fetchRoot(require.Value(NewPeers(membership, producerKey))))
	require.ErrorContains(t, fetchRoot(require.Value(NewPeers(membership, otherKey))), "failed to verify certificate")
	outsider := require.Value(NewPeers(membership, otherKey))
	(*outsider.identities.Load())[0].clientConfig.InsecureSkipVerify = true
	require.ErrorContains(t, fetchRoot(outsider), "reach replica")
	membership.Addresses = []string{membership.Addresses[0], "c.invalid:1", "b.invalid:1"}
	require.ErrorContains(t, fetchRoot(require.Value(NewPeers(membership, producerKey))), "this replica is")
}

func TestInvalidMembershipIsRefused(t *testing.T) {
	for expected, membership := range map[string]Membership{
		"is 2, expected 1 or 3 to 5":   {Addresses: []string{"a:1", "b:1"}},
		"is 6, expected 1 or 3 to 5":   {Addresses: []string{"a:1", "b:1", "c:1", "d:1", "e:1", "f:1"}},
		"listed twice":                 {Addresses: []string{"a:1", "b:1", "a:1"}},
		"address 1 is not a host":      {Addresses: []string{"a:1", "http://b:1", "c:1"}},
		"index is -1, expected 0 to 0": {Index: -1},
		"index is 3":                   {Addresses: []string{"a:1", "b:1", "c:1"}, Index: 3},
	} {
		require.ErrorContains(t, membership.Validate(), expected)
	}
	for _, address := range []string{"a:65536", "a:0", ":1", "user@a:1"} {
		require.ErrorContains(t, Membership{Addresses: []string{address}}.Validate(), "address 0 is not a host")
	}
}

func TestConnectionEndsWhenItsKeyRetires(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	membership := Membership{Addresses: []string{listener.Addr().String(), "b.invalid:1", "c.invalid:1"}, Listener: listener}
	oldKey, nextKey := ledger.NewPrivateKey(ledger.Seed{1}), ledger.NewPrivateKey(ledger.Seed{2})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	served := require.Value(NewPeers(membership, oldKey))
	require.NoError(t, served.SetKeys(oldKey, nextKey))
	server.Go(func() {
		_ = served.serveReplicas(t.Context(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/stream" && http.NewResponseController(writer).Flush() == nil {
				<-request.Context().Done()
			}
		}))
	})
	err := require.Value(NewPeers(membership, oldKey)).Fetch(t.Context(), 0, "/stream", func(body io.Reader) error {
		require.NoError(t, served.SetKeys(nextKey))
		_, err := io.ReadAll(body)
		return err
	})
	require.ErrorContains(t, err, "EOF")
	require.NoError(t, require.Value(NewPeers(membership, nextKey)).Fetch(t.Context(), 0, "/", func(io.Reader) error { return nil }))
}
