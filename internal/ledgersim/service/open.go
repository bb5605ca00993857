package service

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// Open locks a directory that Init created, recovers its ledger with an empty mempool, and starts to
// replicate. One of several replicas needs only the producer key; it copies the rest unless ctx ends.
func Open(ctx context.Context, directory string, config Config) (*Producer, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	if IsInitialized(directory) || config.Membership.CountReplicas() == 1 {
		if _, err := loadManifest(directory, false); err != nil {
			return nil, err
		}
	}
	producerKey, err := keyfile.Load(filepath.Join(directory, ProducerKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("every replica needs a copy of the ledger's %s: %w", ProducerKeyFileName, err)
	}
	peers, err := replication.NewPeers(config.Membership, producerKey)
	if err != nil {
		return nil, err
	}
	data, err := openDataDirectory(directory)
	if err != nil {
		return nil, err
	}
	p := &Producer{
		config:      config,
		producerKey: producerKey,
		peers:       peers,
		directory:   data,
		verifier:    newVerifier(),
		requests:    newRequestTracker(),
		snapshots:   snapshotWriter{chain: data.chain, logger: config.Logger},

		candidateMemory: httpserve.NewBudget(candidateBytesMax),
	}
	if !IsInitialized(directory) {
		err = p.copyDirectory(ctx)
	}
	if err == nil {
		err = p.loadContents()
	}
	if err == nil {
		err = p.startReplication()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the ledger in %s: %w", directory, err), data.Close())
	}
	return p, nil
}

func (p *Producer) loadContents() (err error) {
	p.genesis, err = loadManifest(p.directory.path, false)
	if err != nil {
		return err
	}
	if actual := p.producerKey.PublicKey(); actual != p.genesis.ProducerKey {
		return fmt.Errorf("%s holds key %s, expected %s", ProducerKeyFileName, actual, p.genesis.ProducerKey)
	}
	if p.genesis.HasFaucet {
		p.faucetKey, err = keyfile.Load(p.directory.joinPath(faucetKeyFileName))
		if err != nil {
			return err
		}
	}
	p.feed, err = loadFeed(p.directory.chain, p.genesis.ChainID)
	if err != nil {
		return err
	}
	return p.recoverLedger()
}

func (p *Producer) startReplication() (err error) {
	p.group, err = replication.Open(replication.Config{
		Directory: p.directory.joinPath(raftDirectoryName), Peers: p.peers, StateMachine: stateMachine{p},
		Logger: p.config.Logger,
	})
	if err != nil {
		return err
	}
	p.indexer = startIndexer(p.directory.joinPath(indexDirectoryName), p.feed, p.config.Logger)
	forClients, forReplicas := p.newHandlers()
	p.handler = forClients
	p.group.Start(forReplicas)
	return nil
}

// recoverLedger replays the blocks after the snapshot, which also rebuilds the undo records.
func (p *Producer) recoverLedger() error {
	chain := p.directory.chain
	snapshot, err := chain.LoadSnapshot()
	if err != nil {
		return err
	}
	options := ledgersim.Options{Seed: p.config.Seed, FindFinalHash: p.findFinalHash}
	p.ledger, err = ledgersim.DecodeSnapshot(snapshot, p.producerKey, options)
	if err != nil {
		return err
	}
	for height := p.ledger.Head().Height + 1; height <= p.feed.getTip().getHead().Height; height++ {
		encoded, err := chain.LoadBlock(height)
		if err != nil {
			return err
		}
		if err := p.ledger.ReplayBlock(encoded); err != nil {
			return err
		}
		p.snapshots.countBlock(encoded)
	}
	holds, err := chain.LoadHolds()
	p.ledger.RestoreHolds(holds)
	return err
}

func (p *Producer) findFinalHash(height uint64) (ledger.Hash, bool) {
	header, err := p.directory.chain.LoadHeader(height)
	if err != nil {
		p.config.Logger.Error("cannot check an anchor", "error", err)
		return ledger.Hash{}, false
	}
	return header.ComputeHash(p.genesis.ChainID), true
}
