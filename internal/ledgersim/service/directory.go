package service

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const manifestFormatVersion = 1

// ProducerKeyFileName is the only file that a new replica's directory needs.
const ProducerKeyFileName = "producer.key"

// The other contents of a ledger directory.
const (
	manifestFileName       = "ledger.json"
	lockFileName           = "ledger.lock"
	faucetKeyFileName      = "faucet.key"
	attachmentFileName     = "attachment"
	instanceFileName       = "instance"
	lostHeadsFileName      = "lost-heads.json"
	acceptedLossesFileName = "accepted-losses.json"
	contradictionFileName  = "contradicted"
	developmentFileName    = "development"
	chainDirectoryName     = "chain"
	raftDirectoryName      = "raft"
	indexDirectoryName     = "index"
)

// manifest is the constant description of a ledger directory. It is written last, so its presence
// means that the directory is complete. Version also covers the layout of the databases.
type manifest struct {
	Version  int  `json:"version"`
	IsMirror bool `json:"is_mirror"`
	// Genesis describes the ledger at block 0.
	Genesis ledgerapi.Details `json:"genesis"`
	// InstanceID names the watermarks, and overrides instanceFileName, which has no checksum. It is nil in
	// a manifest of a release up to c6e7c95, and empty for a ledger that is older than instance ids.
	InstanceID []byte `json:"instance_id,omitzero"`
	// AttachmentChecksum is the checksum of attachmentFileName, if InstanceID is not nil and that file existed.
	AttachmentChecksum string `json:"attachment_checksum,omitempty"`
	// Checksum is the result of computeChecksum. Releases up to c6e7c95 wrote none.
	Checksum string `json:"checksum,omitempty"`
}

var (
	errDamagedManifest   = errors.New("the file is damaged")
	errDamagedAttachment = errors.New("the ledger's file " + attachmentFileName + " is missing or damaged; restore it from a backup")
)

func (m manifest) computeChecksum() string {
	m.Checksum = ""
	encoded, _ := json.Marshal(m) // No field can fail to encode.
	return computeContentChecksum(encoded)
}

func computeContentChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// dataDirectory is a ledger directory that this process has locked, with its open chain.
type dataDirectory struct {
	path  string
	lock  *flock.Flock
	chain *store.Chain
	// lossesMutex serializes the changes of acceptedLossesFileName.
	lossesMutex sync.Mutex
	// cachedLosses is that file's content, for block production. No timeout would end a leader's hung read.
	cachedLosses atomic.Pointer[[]acceptedLoss]
}

// IsInitialized reports whether directory holds a ledger or a mirror.
func IsInitialized(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

func openDataDirectory(path string) (*dataDirectory, error) {
	directory, err := lockDataDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := directory.openChain(nil); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// lockDataDirectory returns a directory whose chain is not open yet.
func lockDataDirectory(path string) (*dataDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the ledger directory: %w", err)
	}
	directory := &dataDirectory{path: path, lock: flock.New(filepath.Join(path, lockFileName))}
	isLocked, err := directory.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock ledger directory %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("ledger directory %s is in use; stop the other process or choose another directory", path)
	}
	return directory, nil
}

// openChain passes onCorruption to store.OpenChain.
func (d *dataDirectory) openChain(onCorruption func(error)) (err error) {
	d.chain, err = store.OpenChain(vfs.Default, d.joinPath(chainDirectoryName), onCorruption)
	return err
}

func (d *dataDirectory) closeChain() (err error) {
	if d.chain != nil {
		err = d.chain.Close()
	}
	return err
}

func (d *dataDirectory) Close() error { return errors.Join(d.closeChain(), d.lock.Close()) }

func (d *dataDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) hasEntry(name string) bool {
	_, err := os.Stat(d.joinPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *dataDirectory) saveFile(name string, content []byte) error {
	return fileio.Save(d.joinPath(name), content, 0o644)
}

// saveManifest takes the current contents of instanceFileName and attachmentFileName as correct.
func (d *dataDirectory) saveManifest(genesis ledgerapi.Details, isMirror bool) error {
	id, idErr := d.readOptionalFile(instanceFileName)
	attachment, err := d.readOptionalFile(attachmentFileName)
	if err := errors.Join(idErr, err); err != nil {
		return err
	}
	saved := manifest{Version: manifestFormatVersion, IsMirror: isMirror, Genesis: genesis, InstanceID: append([]byte{}, id...)}
	if attachment != nil {
		saved.AttachmentChecksum = computeContentChecksum(attachment)
	}
	return d.writeManifest(saved)
}

// readOptionalFile returns nil if the file does not exist.
func (d *dataDirectory) readOptionalFile(name string) ([]byte, error) {
	content, err := os.ReadFile(d.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// loadAttachment returns errDamagedAttachment unless attachmentFileName has the manifest's checksum.
func (d *dataDirectory) loadAttachment() ([]byte, error) {
	loaded, manifestErr := loadManifest(d.path, false)
	attachment, err := d.readOptionalFile(attachmentFileName)
	if err := errors.Join(manifestErr, err); err != nil {
		return nil, err
	}
	if loaded.InstanceID != nil && loaded.AttachmentChecksum != computeContentChecksum(attachment) {
		return nil, errDamagedAttachment
	}
	return attachment, nil
}

func (d *dataDirectory) writeManifest(saved manifest) error {
	saved.Checksum = saved.computeChecksum()
	encoded, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	if err := d.saveFile(manifestFileName, append(encoded, '\n')); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.joinPath(".."))
}

// loadManifest returns the manifest of a producer's or a mirror's directory.
func loadManifest(directory string, isMirror bool) (loaded manifest, _ error) {
	path := filepath.Join(directory, manifestFileName)
	encoded, err := fileio.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, fmt.Errorf("directory %s holds no ledger; create one with kaldera ledger init", directory)
	}
	if _, isAccessError := errors.AsType[*fs.PathError](err); isAccessError {
		return loaded, err
	}
	if err == nil {
		err = strictjson.Decode(encoded, &loaded)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("load %s: %w: %w", path, errDamagedManifest, err)
	case loaded.Checksum != "" && loaded.Checksum != loaded.computeChecksum():
		err = fmt.Errorf("load %s: %w: its checksum differs; restore it from a backup", path, errDamagedManifest)
	case loaded.Version != manifestFormatVersion:
		err = fmt.Errorf("%s has version %d, expected %d", path, loaded.Version, manifestFormatVersion)
	case loaded.IsMirror != isMirror:
		err = fmt.Errorf("%s has is_mirror %t; a producer and a mirror each need their own directory",
			path, loaded.IsMirror)
	}
	return loaded, err
}

// loadGenesis returns the description of block 0, and completes a manifest of an earlier release.
func (d *dataDirectory) loadGenesis(isMirror bool) (ledgerapi.Details, error) {
	loaded, err := loadManifest(d.path, isMirror)
	if err == nil && (loaded.Checksum == "" || loaded.InstanceID == nil) {
		err = d.saveManifest(loaded.Genesis, isMirror)
	}
	return loaded.Genesis, err
}
