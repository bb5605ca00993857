package service

import (
	"errors"
	"net/http"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
)

// Producer is one replica of a ledger with its HTTP API. It is safe for concurrent use. Step, Fork, StartSplit
// and SetHold need the leader; the HTTP API of any replica forwards to it.
type Producer struct {
	*blockProducer
	replica   *replica
	indexer   *indexer
	requests  *httpapi.RequestTracker
	handler   http.Handler
	closeOnce sync.Once
	tasks     sync.WaitGroup
}

// Handler returns the ledger's HTTP API.
func (p *Producer) Handler() http.Handler { return p.handler }

// Close ends the requests in progress and releases the directory. Closing again does nothing.
func (p *Producer) Close() (err error) {
	p.closeOnce.Do(func() {
		err = p.replica.group.Close()
		p.tasks.Wait()
		p.requests.Close()
		p.replica.state.Close()
		p.replica.snapshots.waitUntilSaved()
		p.indexer.Close()
		err = errors.Join(err, p.replica.directory.Close())
	})
	return err
}

// startProducer starts the indexer, the HTTP APIs and the replication of opened.
func startProducer(opened *replica) *Producer {
	p := &Producer{
		blockProducer: &blockProducer{opened}, replica: opened, requests: httpapi.NewRequestTracker(),
		indexer: startIndexer(opened.config.FileSystem, opened.directory.JoinPath(datadir.IndexDirectoryName), opened.feed, opened.config.Pruning.ComputeGenerationMs(), opened.config.Logger),
	}
	opened.pruner = pruning.New(opened.group.Lifetime(), opened.config.Pruning, opened.directory, opened.genesis, opened.feed, opened.config.Logger)
	opened.genesisState.loaded = make(chan struct{})
	forClients, forReplicas := p.newHandlers()
	p.handler = forClients
	opened.group.Start(forReplicas)
	p.tasks.Go(func() {
		opened.loadGenesisState() // Its derivation needs every block.
		opened.pruner.Run(opened.group.Lifetime())
	})
	p.tasks.Go(opened.runLeaderDuties)
	p.tasks.Go(opened.runDiskChecks)
	p.tasks.Go(opened.runKeyRetirement)
	p.tasks.Go(p.runLostHandoverChecks)
	return p
}
