package service

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// renewInstanceID tells this ledger from others with the same genesis, such as two runs of one scenario.
func (d *dataDirectory) renewInstanceID() error {
	return d.saveFile(instanceFileName, []byte(rand.Text()+"\n"))
}

// loadInstanceID returns nil for a ledger that was initialized before instance ids existed.
func (d *dataDirectory) loadInstanceID() ([]byte, error) {
	id, err := os.ReadFile(d.joinPath(instanceFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return id, err
}

// locateWatermark names the file after the ledger and the replica's index, and not after the directory's path.
// So every copy of the directory on this machine is compared with the same watermark.
func (r *replica) locateWatermark(replicaIndex int) (*replication.WatermarkFile, error) {
	id, err := r.directory.loadInstanceID()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%.16x-%d", sha256.Sum256(append(id, r.genesis.Head.Hash[:]...)), replicaIndex)
	directory := cmp.Or(r.config.WatermarkDirectory, replication.GetDefaultWatermarkDirectory())
	return replication.NewWatermarkFile(directory, name, r.directory.path)
}

// discardWatermark also makes a single replica a new instance, so that a copy can run beside its original.
func (r *replica) discardWatermark(replicaIndex, replicaCount int) error {
	watermark, err := r.locateWatermark(replicaIndex)
	if err == nil {
		err = os.RemoveAll(watermark.Path)
	}
	if err != nil || replicaCount > 1 {
		return err
	}
	return r.directory.renewInstanceID()
}
