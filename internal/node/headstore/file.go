package headstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	fileName = "ledger-heads.json"
	// slotsFileName holds two more copies of fileBytes each. One is overwritten only while the other is synced.
	slotsFileName = "ledger-heads.slots"
	// fileBytes exceeds the JSON of ledgerapi.SignedHeadsMax headers of ledger.SignedHeaderBytesMax.
	fileBytes = 8192
)

// File is the headers' file in a node's data directory, with its copies.
type File struct {
	DataDirectory string
	ChainID       ledger.ChainID
	// ProducerKey learns the handovers in the file from Load.
	ProducerKey ledger.Producer
}

func (f File) getPath() string { return filepath.Join(f.DataDirectory, fileName) }

func (f File) getSlotsPath() string { return filepath.Join(f.DataDirectory, slotsFileName) }

// copies holds the contents of a File. A copy that is absent, damaged or from another ledger has no header.
type copies struct {
	primary resumption.Heads
	slots   [2]resumption.Heads
	// isDamaged is set if the primary copy was read, and has failed verification.
	isDamaged bool
}

func (c copies) getHighest() resumption.Heads {
	return selectHigher(c.primary, selectHigher(c.slots[0], c.slots[1]))
}

func selectHigher(a, b resumption.Heads) resumption.Heads {
	if b.IsAbove(a) {
		return b
	}
	return a
}

// Load returns the highest heads of any intact copy. After an error, an unreadable copy may have higher ones.
func (f File) Load() (resumption.Heads, error) {
	loaded, err := f.loadCopies()
	return loaded.getHighest(), err
}

func (f File) loadCopies() (loaded copies, _ error) {
	primary, primaryErr := readOptionalFile(f.getPath())
	slots, slotsErr := readOptionalFile(f.getSlotsPath())
	loaded.primary = f.decodeHeads(primary)
	loaded.isDamaged = primaryErr == nil && len(primary) > 0 && len(loaded.primary.Headers) == 0
	for index := range loaded.slots {
		loaded.slots[index] = f.decodeHeads(slots[min(len(slots), index*fileBytes):min(len(slots), (index+1)*fileBytes)])
	}
	return loaded, errors.Join(primaryErr, slotsErr)
}

func readOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (f File) decodeHeads(encoded []byte) resumption.Heads {
	var signed ledgerapi.SignedHeads
	if json.Unmarshal(encoded, &signed) != nil {
		return resumption.Heads{}
	}
	heads, _ := resumption.VerifyHeads(signed, f.ChainID, f.ProducerKey) // A failure returns no header.
	return heads
}

// encodeHeads returns fileBytes, so that a copy is overwritten in place. That needs no free space and no rename, whose sync would
// wait for the file system's journal.
func encodeHeads(heads resumption.Heads) []byte {
	padded := bytes.Repeat([]byte{' '}, fileBytes)
	encoded, _ := json.Marshal(heads.SignedHeads) // No field can fail to encode.
	copy(padded, encoded)
	return padded
}
