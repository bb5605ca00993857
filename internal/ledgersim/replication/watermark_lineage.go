package replication

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

// Lineage relates a directory to the other instances of its replica, whose watermarks have other names.
type Lineage struct {
	// ReplicaID is equal in all instances.
	ReplicaID string
	// InstanceTimeMs is the time at which the directory's instance began.
	InstanceTimeMs  uint64
	HeadTimestampMs uint64
	// IncludesUnidentified also matches a watermark without a ReplicaID, which may belong to a deleted ledger at the same path.
	IncludesUnidentified bool
}

// findSuccessors returns, by path, the watermarks of the instances that replaced the directory's: each ran at the directory's
// path, or began after its head. Any other instance is a copy that has run beside it.
func (f *WatermarkFile) findSuccessors() map[string]consensus.Watermark {
	if f.Lineage.ReplicaID == "" {
		return nil
	}
	successors := map[string]consensus.Watermark{}
	entries, _ := os.ReadDir(filepath.Dir(f.Path)) // prepareDirectory reports an unusable directory.
	for _, entry := range entries {
		path := filepath.Join(filepath.Dir(f.Path), entry.Name())
		if !strings.HasSuffix(path, watermarkSuffix) {
			continue
		}
		other, _ := loadWatermarkContent(path) // An unreadable file matches no replica.
		hasSameID, hasSamePath := other.ReplicaID == f.Lineage.ReplicaID, other.LedgerDirectory == f.ledgerDirectory
		mayHaveSameID := hasSameID || (f.Lineage.IncludesUnidentified && other.ReplicaID == "" && other.ReplicaCount == 1)
		if (mayHaveSameID && hasSamePath) || (hasSameID && other.InstanceTimeMs >= f.Lineage.HeadTimestampMs) {
			successors[path] = other.Watermark
		}
	}
	return successors
}

// mergeSuccessors returns what the successors have published. The result has no ReplicaCount, so it confirms no directory.
func (f *WatermarkFile) mergeSuccessors() (merged consensus.Watermark) {
	for _, successor := range f.findSuccessors() {
		if successor.Committed.Compare(merged.Committed) > 0 {
			merged.Committed = successor.Committed
		}
	}
	return merged
}

// DiscardWatermark removes the files from which LoadWatermark takes its result.
func (f *WatermarkFile) DiscardWatermark() (err error) {
	if _, statErr := os.Lstat(f.Path); !errors.Is(statErr, fs.ErrNotExist) {
		return os.RemoveAll(f.Path)
	}
	for path := range f.findSuccessors() {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
