package devnet

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// recoverLedger acts as the operator of a resumed ledger that cannot confirm its own directories: it has a single
// replica or a destroyed one. Every process is stopped, and the nodes' files show how far it has published. They
// replace the watermark, so that a copy of the whole network resumes too.
func (c *Cluster) recoverLedger() error {
	used := slices.DeleteFunc(slices.Clone(c.replicas), func(replica *ledgerReplica) bool { return !datadir.IsInitialized(replica.directory) })
	// Releases before 5461ec3 wrote no such file. Without it, the ledger would wait for the nodes, which start after it.
	for _, replica := range used {
		if err := fileio.Save(filepath.Join(replica.directory, datadir.DevelopmentFileName), nil, 0o644); err != nil {
			return err
		}
	}
	if len(c.replicas) > 1 && len(used) == len(c.replicas) {
		return nil
	}
	options := service.RecoverOptions{Waivers: consensus.Waivers{Reports: true, Watermarks: true}}
	for _, node := range c.nodes {
		file := headstore.File{DataDirectory: node.getDataPath(), ChainID: c.Network.Exchange.ChainID, ProducerKey: c.Network.Producer.PublicKey()}
		if heads, err := file.Load(); err != nil {
			return err
		} else if len(heads.Headers) > 0 {
			options.Heads = append(options.Heads, heads.SignedHeads)
		}
	}
	for _, replica := range used {
		options.ReplicaIndex = &replica.index
		if _, err := service.Recover(replica.directory, options); err != nil {
			return fmt.Errorf("recover the ledger in %s: %w", replica.directory, err)
		}
	}
	return nil
}
