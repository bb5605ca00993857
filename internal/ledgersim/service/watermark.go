package service

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger"
)

// renewInstanceID tells this ledger from others with the same genesis, such as two runs of one scenario.
func renewInstanceID(d *datadir.Directory) error {
	id := fmt.Appendln(nil, rand.Text())
	if err := d.SaveFile(datadir.InstanceFileName, id); err != nil || !datadir.IsInitialized(d.Path) {
		return err
	}
	loaded, err := datadir.LoadManifest(d.Path, false)
	if err != nil || loaded.InstanceID == nil {
		return err
	}
	loaded.InstanceID = id
	return d.WriteManifest(loaded)
}

// loadInstanceID returns an empty id for a ledger that was initialized before instance ids existed.
func loadInstanceID(d *datadir.Directory) ([]byte, error) {
	if datadir.IsInitialized(d.Path) {
		if loaded, err := datadir.LoadManifest(d.Path, false); err != nil || loaded.InstanceID != nil {
			return loaded.InstanceID, err
		}
	}
	return d.ReadOptionalFile(datadir.InstanceFileName)
}

// locateWatermark names the file after the ledger and the replica's index, and not after the directory's path.
// So every copy of the directory on this machine is compared with the same watermark.
func (r *replica) locateWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	return newWatermarkFile(r.directory, r.config.WatermarkDirectory, r.genesis.Head.Hash, strconv.Itoa(replicaIndex))
}

func newWatermarkFile(d *datadir.Directory, watermarkDirectory string, genesisHash ledger.Hash, suffix string) (*replication.WatermarkFile, error) {
	id, err := loadInstanceID(d)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%.16x-%s", sha256.Sum256(append(id, genesisHash[:]...)), suffix)
	return replication.NewWatermarkFile(cmp.Or(watermarkDirectory, replication.GetDefaultWatermarkDirectory()), name, d.Path)
}

// initialSuffix names the watermark that Init writes and the first start removes. Only it tells a new directory from
// a backup of one.
const initialSuffix = "initial"

// permitFirstStart writes the initial watermark, or marks a development ledger if watermarkDirectory is empty.
func permitFirstStart(d *datadir.Directory, watermarkDirectory string, genesisHash ledger.Hash) error {
	if watermarkDirectory == "" {
		return d.SaveFile(datadir.DevelopmentFileName, nil)
	}
	initial, err := newWatermarkFile(d, watermarkDirectory, genesisHash, initialSuffix)
	if err != nil {
		return err
	}
	return initial.SaveWatermark(consensus.Watermark{})
}

// claimFirstStart removes the initial watermark, and reports whether the ledger has never been run.
func (r *replica) claimFirstStart() (bool, error) {
	isPermitted := r.directory.HasEntry(datadir.DevelopmentFileName)
	for _, watermarkDirectory := range []string{r.config.WatermarkDirectory, replication.GetDefaultWatermarkDirectory()} {
		initial, err := newWatermarkFile(r.directory, watermarkDirectory, r.genesis.Head.Hash, initialSuffix)
		if err != nil {
			return false, err
		}
		isPermitted = os.Remove(initial.Path) == nil || isPermitted
	}
	return isPermitted && r.feed.GetTip().GetHead().Height == 0 && !r.directory.HasEntry(datadir.RaftDirectoryName), nil
}

// detachDevelopmentLedger makes a single development replica a new instance, so that a copy of a devnet can run beside its original.
func (r *replica) detachDevelopmentLedger() error {
	watermark, err := r.locateWatermark(0)
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(watermark.Path), renewInstanceID(r.directory))
}
