package service

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// Open locks a directory that Init created and recovers its ledger, with an empty mempool.
func Open(directory string, config Config) (*Producer, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	genesis, err := loadManifest(directory, false)
	if err != nil {
		return nil, err
	}
	data, err := openDataDirectory(directory)
	if err != nil {
		return nil, err
	}
	producer := &Producer{
		config:    config,
		genesis:   genesis,
		directory: data,
		verifier:  newVerifier(),
		requests:  newRequestTracker(),
		snapshots: snapshotWriter{chain: data.chain, logger: config.Logger},

		candidateMemory: httpserve.NewBudget(candidateBytesMax),
	}
	if err := producer.loadContents(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the ledger in %s: %w", directory, err), data.Close())
	}
	return producer, nil
}

func (p *Producer) loadContents() error {
	producerKey, err := keyfile.Load(p.directory.joinPath(producerKeyFileName))
	if err != nil {
		return err
	}
	if producerKey.PublicKey() != p.genesis.ProducerKey {
		return fmt.Errorf("%s holds key %s, expected %s",
			producerKeyFileName, producerKey.PublicKey(), p.genesis.ProducerKey)
	}
	if p.genesis.HasFaucet {
		if p.faucetKey, err = keyfile.Load(p.directory.joinPath(faucetKeyFileName)); err != nil {
			return err
		}
	}
	if p.feed, err = loadFeed(p.directory.chain, p.genesis.ChainID); err != nil {
		return err
	}
	if err := p.recoverLedger(producerKey); err != nil {
		return err
	}
	p.indexer = startIndexer(p.directory.joinPath(indexDirectoryName), p.feed, p.config.Logger)
	return nil
}

// recoverLedger replays the blocks after the snapshot, which also rebuilds the undo records.
func (p *Producer) recoverLedger(producerKey *ledger.PrivateKey) error {
	chain := p.directory.chain
	snapshot, err := chain.LoadSnapshot()
	if err != nil {
		return err
	}
	options := ledgersim.Options{Seed: p.config.Seed, FindFinalHash: p.findFinalHash}
	if p.ledger, err = ledgersim.DecodeSnapshot(snapshot, producerKey, options); err != nil {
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
