package service

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// renewInstanceID tells this ledger from others with the same genesis, such as two runs of one scenario.
// The id ends with its time.
func (d *replicaDirectory) renewInstanceID() error {
	id := fmt.Appendln(nil, rand.Text(), time.Now().UnixMilli())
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
func (d *replicaDirectory) loadInstanceID() ([]byte, error) {
	if datadir.IsInitialized(d.Path) {
		if loaded, err := datadir.LoadManifest(d.Path, false); err != nil || loaded.InstanceID != nil {
			return loaded.InstanceID, err
		}
	}
	return d.ReadOptionalFile(datadir.InstanceFileName)
}

// loadInstanceTime returns the time of renewInstanceID, or 0 if it is unknown. An id of release c6e7c95 has only its file's time.
func (d *replicaDirectory) loadInstanceTime() (timeMs uint64, _ error) {
	id, err := d.loadInstanceID()
	if _, scanErr := fmt.Sscan(string(id), new(string), &timeMs); scanErr != nil && len(id) > 0 {
		if info, statErr := os.Stat(d.JoinPath(datadir.InstanceFileName)); statErr == nil {
			timeMs = uint64(info.ModTime().UnixMilli())
		}
	}
	return timeMs, err
}

// restoreInstanceTime corrects the time of datadir.InstanceFileName in a directory that was copied without its file times. Only a recovery
// renews the id, so the instance began before every block in log that follows the last recovery.
func (d *replicaDirectory) restoreInstanceTime(log *store.RaftLog) error {
	entries, err := log.ListEntriesAfter(log.State.Compacted.Index)
	for _, entry := range entries {
		if term := entry.GetTerm(); len(entry.Data) == 0 || term < consensus.RecoveryTermIncrement || term+consensus.RecoveryTermIncrement <= log.State.Term {
			continue
		}
		logged, err := decodeCommand(entry.Data)
		if err != nil {
			return err
		}
		if len(logged.Branch) == 0 {
			continue
		}
		header, err := ledger.DecodeHeader(logged.Branch[len(logged.Branch)-1]) // A fork's other blocks keep earlier timestamps.
		blockTime := time.UnixMilli(int64(header.TimestampMs))
		isNewer := func(name string) bool {
			info, err := os.Stat(d.JoinPath(name))
			return err == nil && info.ModTime().After(blockTime)
		}
		if err != nil || !isNewer(datadir.ProducerKeyFileName) || !isNewer(datadir.InstanceFileName) {
			return err
		}
		return os.Chtimes(d.JoinPath(datadir.InstanceFileName), time.Time{}, blockTime)
	}
	return err
}

// locateWatermark names the file after the ledger and the replica's index, and not after the directory's path.
// So every copy of the directory on this machine is compared with the same watermark.
func (r *replica) locateWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	watermark, err := r.directory.locateWatermark(r.config.WatermarkDirectory, r.genesis.Head.Hash, strconv.Itoa(replicaIndex))
	if err != nil || r.directory.HasEntry(datadir.DevelopmentFileName) { // The instances of a development ledger are independent.
		return watermark, err
	}
	watermark.Lineage = replication.Lineage{
		ReplicaID: fmt.Sprintf("%s-%d", r.genesis.Head.Hash, replicaIndex), HeadTimestampMs: r.feed.GetTip().GetHead().TimestampMs,
	}
	watermark.Lineage.InstanceTimeMs, err = r.directory.loadInstanceTime()
	return watermark, err
}

// locateRecoveredWatermark also trusts the path in a watermark of release c6e7c95. At a start, that would refuse a new ledger.
func (r *replica) locateRecoveredWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	watermark, err := r.locateWatermark(replicaIndex)
	if err == nil {
		watermark.Lineage.IncludesUnidentified = true
	}
	return watermark, err
}

func (d *replicaDirectory) locateWatermark(watermarkDirectory string, genesisHash ledger.Hash, suffix string) (*replication.WatermarkFile, error) {
	id, err := d.loadInstanceID()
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
func (d *replicaDirectory) permitFirstStart(watermarkDirectory string, genesisHash ledger.Hash) error {
	if watermarkDirectory == "" {
		return d.SaveFile(datadir.DevelopmentFileName, nil)
	}
	initial, err := d.locateWatermark(watermarkDirectory, genesisHash, initialSuffix)
	if err != nil {
		return err
	}
	return initial.SaveWatermark(consensus.Watermark{})
}

// claimFirstStart removes the initial watermark, and reports whether the ledger has never been run.
func (r *replica) claimFirstStart() (bool, error) {
	isPermitted := r.directory.HasEntry(datadir.DevelopmentFileName)
	for _, watermarkDirectory := range []string{r.config.WatermarkDirectory, replication.GetDefaultWatermarkDirectory()} {
		initial, err := r.directory.locateWatermark(watermarkDirectory, r.genesis.Head.Hash, initialSuffix)
		if err != nil {
			return false, err
		}
		isPermitted = os.Remove(initial.Path) == nil || isPermitted
	}
	return isPermitted && r.feed.GetTip().GetHead().Height == 0 && !r.directory.HasEntry(datadir.RaftDirectoryName), nil
}

// discardWatermark also makes a single replica a new instance, so that a copy can run beside its original.
func (r *replica) discardWatermark(replicaIndex, replicaCount int) error {
	watermark, err := r.locateRecoveredWatermark(replicaIndex)
	if err == nil {
		err = watermark.DiscardWatermark()
	}
	if err == nil && replicaCount == 1 {
		err = r.directory.renewInstanceID()
	}
	if err == nil {
		watermark, err = r.locateWatermark(replicaIndex)
	}
	if err != nil {
		return err
	}
	return watermark.SaveWatermark(consensus.Watermark{}) // Without a file, another instance's watermark could apply.
}
