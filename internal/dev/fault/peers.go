package fault

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// faultyPeers hides the blocked peers from a transport, and drops or falsifies what the node sends.
type faultyPeers struct {
	peer.Network
	injector *Injector

	mutex sync.Mutex
	// key and endpoints are the last values that the node set.
	key       *ledger.PrivateKey
	endpoints map[ledger.PublicKey]string
}

// NewPeerNetwork implements node.Environment.
func (i *Injector) NewPeerNetwork(key *ledger.PrivateKey, config peer.Config) (peer.Network, error) {
	handleStream := config.HandleStream
	config.HandleStream = func(requester ledger.PublicKey, stream net.Conn) {
		if i.settings.Load().BadSnapshots {
			stream = corruptingStream{stream}
		}
		handleStream(requester, stream)
	}
	transport, err := peer.NewTransport(key, config)
	if err != nil {
		return nil, err
	}
	peers := &faultyPeers{Network: transport, injector: i, key: key}
	i.peers.Store(peers)
	return peers, nil
}

// Run also rereads the faults file, so that a change takes effect between blocks too.
func (p *faultyPeers) Run(ctx context.Context, listener net.Listener) {
	var transport sync.WaitGroup
	defer transport.Wait()
	transport.Go(func() { p.Network.Run(ctx, listener) })
	for wait.Sleep(ctx, pollInterval) {
		p.injector.reloadSettings()
	}
}

func (p *faultyPeers) SetKey(key *ledger.PrivateKey) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.key = key
	return p.Network.SetKey(key)
}

func (p *faultyPeers) SetPeers(endpoints map[ledger.PublicKey]string) {
	p.mutex.Lock()
	p.endpoints = endpoints
	p.mutex.Unlock()
	p.applyPartition()
}

func (p *faultyPeers) applyPartition() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reachable := maps.Clone(p.endpoints)
	for _, key := range p.injector.settings.Load().BlockedPeers {
		delete(reachable, key)
	}
	p.Network.SetPeers(reachable)
}

func (p *faultyPeers) getKey() *ledger.PrivateKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.key
}

func (p *faultyPeers) Send(recipient ledger.PublicKey, message []byte) {
	for _, mode := range p.injector.settings.Load().listModes() {
		if mode == faulty.Silent {
			return
		}
		kind, payload := message[:1], message[1:]
		message = slices.Concat(kind, faulty.CorruptPayload(mode, p.injector.chainID, p.getKey(), payload))
	}
	if message[0] != peer.KindDelivery {
		p.Network.Send(recipient, message)
		return
	}
	for _, payload := range faulty.FilterShards(p.injector.settings.Load().Shards, message[1:]) {
		p.Network.Send(recipient, slices.Concat(message[:1], payload))
	}
}

// corruptingStream flips one bit of each chunk of a snapshot's state. The offers, which are JSON, stay valid.
type corruptingStream struct{ net.Conn }

func (s corruptingStream) Write(chunk []byte) (int, error) {
	if !json.Valid(chunk) {
		chunk = slices.Clone(chunk)
		chunk[len(chunk)/2] ^= 1
	}
	return s.Conn.Write(chunk)
}
