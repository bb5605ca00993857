package service

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger"
)

// renewInstanceID tells this ledger from others with the same genesis, such as two runs of one scenario.
func (d *dataDirectory) renewInstanceID() error {
	id := []byte(rand.Text() + "\n")
	if err := d.saveFile(instanceFileName, id); err != nil || !IsInitialized(d.path) {
		return err
	}
	loaded, err := loadManifest(d.path, false)
	if err != nil || loaded.InstanceID == nil {
		return err
	}
	loaded.InstanceID = id
	return d.writeManifest(loaded)
}

// loadInstanceID returns an empty id for a ledger that was initialized before instance ids existed.
func (d *dataDirectory) loadInstanceID() ([]byte, error) {
	if IsInitialized(d.path) {
		if loaded, err := loadManifest(d.path, false); err != nil || loaded.InstanceID != nil {
			return loaded.InstanceID, err
		}
	}
	return d.readOptionalFile(instanceFileName)
}

// locateWatermark names the file after the ledger and the replica's index, and not after the directory's path.
// So every copy of the directory on this machine is compared with the same watermark.
func (r *replica) locateWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	return r.directory.locateWatermark(r.config.WatermarkDirectory, r.genesis.Head.Hash, strconv.Itoa(replicaIndex))
}

func (d *dataDirectory) locateWatermark(watermarkDirectory string, genesisHash ledger.Hash, suffix string) (*replication.WatermarkFile, error) {
	id, err := d.loadInstanceID()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%.16x-%s", sha256.Sum256(append(id, genesisHash[:]...)), suffix)
	return replication.NewWatermarkFile(cmp.Or(watermarkDirectory, replication.GetDefaultWatermarkDirectory()), name, d.path)
}

// initialSuffix names the watermark that Init writes and the first start removes. Only it tells a new directory from
// a backup of one.
const initialSuffix = "initial"

// permitFirstStart writes the initial watermark, or marks a development ledger if watermarkDirectory is empty.
func (d *dataDirectory) permitFirstStart(watermarkDirectory string, genesisHash ledger.Hash) error {
	if watermarkDirectory == "" {
		return d.saveFile(developmentFileName, nil)
	}
	initial, err := d.locateWatermark(watermarkDirectory, genesisHash, initialSuffix)
	if err != nil {
		return err
	}
	return initial.SaveWatermark(consensus.Watermark{})
}

// claimFirstStart removes the initial watermark, and reports whether the ledger has never been run.
func (r *replica) claimFirstStart() (bool, error) {
	isPermitted := r.directory.hasEntry(developmentFileName)
	for _, watermarkDirectory := range []string{r.config.WatermarkDirectory, replication.GetDefaultWatermarkDirectory()} {
		initial, err := r.directory.locateWatermark(watermarkDirectory, r.genesis.Head.Hash, initialSuffix)
		if err != nil {
			return false, err
		}
		isPermitted = os.Remove(initial.Path) == nil || isPermitted
	}
	return isPermitted && r.feed.getTip().getHead().Height == 0 && !r.directory.hasEntry(raftDirectoryName), nil
}

// discardWatermark also makes a single replica a new instance, so that a copy can run beside its original.
func (r *replica) discardWatermark(replicaIndex, replicaCount int) error {
	watermark, err := r.locateWatermark(replicaIndex)
	// A devnet discards its watermark at every start, and its copies are independent.
	if err == nil && replicaCount == 1 && !r.directory.hasEntry(developmentFileName) {
		err = r.directory.addFormerWatermarks(watermark.Names)
	}
	if err == nil {
		err = os.RemoveAll(watermark.Path)
	}
	if err != nil || replicaCount > 1 {
		return err
	}
	return r.directory.renewInstanceID()
}

// loadFormerWatermarks returns the names under which the ledger's backups with earlier instance ids look for its watermark.
func (d *dataDirectory) loadFormerWatermarks() ([]string, error) {
	content, err := d.readOptionalFile(formerWatermarksFileName)
	return strings.Fields(string(content)), err
}

func (d *dataDirectory) addFormerWatermarks(added []string) error {
	names, err := d.loadFormerWatermarks()
	if err != nil {
		return err
	}
	return d.saveFile(formerWatermarksFileName, []byte(strings.Join(append(names, added...), "\n")+"\n"))
}

// locateRecoveredWatermark is locateWatermark, and makes every earlier backup of the directory find the same file.
func (r *replica) locateRecoveredWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	watermark, locateErr := r.locateWatermark(replicaIndex)
	names, loadErr := r.directory.loadFormerWatermarks()
	if err := cmp.Or(locateErr, loadErr); err != nil {
		return nil, err
	}
	return watermark, watermark.SaveAliases(names)
}
