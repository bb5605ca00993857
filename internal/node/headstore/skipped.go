package headstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// skippedFilePrefix starts the name of each file with heads that a snapshot has skipped. The hash of their last header follows.
const skippedFilePrefix = "ledger-heads.skipped-"

func (f File) getSkippedPath(skipped resumption.Heads) string {
	return filepath.Join(f.DataDirectory, skippedFilePrefix+skipped.GetLast().ComputeHash(f.ChainID).String())
}

// SaveSkipped durably keeps skipped until DeleteSkipped, whatever higher heads the node applies.
func (f File) SaveSkipped(skipped resumption.Heads) error {
	return fileio.Save(f.getSkippedPath(skipped), encodeHeads(skipped), 0o600)
}

// DeleteSkipped reverses SaveSkipped, also if that has failed.
func (f File) DeleteSkipped(skipped resumption.Heads) error {
	return os.RemoveAll(f.getSkippedPath(skipped))
}

// LoadSkipped returns the intact arguments of SaveSkipped, and an error for each other file.
func (f File) LoadSkipped() (loaded []resumption.Heads, failures error) {
	entries, failures := os.ReadDir(f.DataDirectory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), skippedFilePrefix) {
			continue
		}
		path := filepath.Join(f.DataDirectory, entry.Name())
		encoded, err := os.ReadFile(path)
		// The node may have learned since then that the key of these heads is retired.
		skipped := File{ChainID: f.ChainID, ProducerKey: f.ProducerKey.GetFirstKey()}.decodeHeads(encoded)
		if _, found := skipped.FindFinal(); found && path == f.getSkippedPath(skipped) {
			loaded = append(loaded, skipped)
		} else {
			failures = errors.Join(failures, fmt.Errorf("%s is damaged or of another ledger", path), err)
		}
	}
	return loaded, failures
}
