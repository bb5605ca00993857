package datadir

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const manifestFormatVersion = 1

// ProducerKeyFileName is the only file that a new replica's directory needs.
const ProducerKeyFileName = "producer.key"

// NextKeyFileName holds the key that a handover makes the producer key.
const NextKeyFileName = "producer-next.key"

// The other contents of a ledger directory.
const (
	ManifestFileName      = "ledger.json"
	lockFileName          = "ledger.lock"
	FaucetKeyFileName     = "faucet.key"
	AttachmentFileName    = "attachment"
	GenesisStateFileName  = "genesis-state"
	InstanceFileName      = "instance"
	ContradictionFileName = "contradicted"
	DevelopmentFileName   = "development"
	ChainDirectoryName    = "chain"
	RaftDirectoryName     = "raft"
	IndexDirectoryName    = "index"
)

// Manifest is the constant description of a ledger directory. It is written last, so its presence
// means that the directory is complete. Version also covers the layout of the databases.
type Manifest struct {
	Version  int  `json:"version"`
	IsMirror bool `json:"is_mirror"`
	// Genesis describes the ledger at block 0.
	Genesis ledgerapi.Details `json:"genesis"`
	// InstanceID names the watermarks, and overrides InstanceFileName, which has no checksum. It is nil in
	// a manifest of a release up to c6e7c95, and empty for a ledger that is older than instance ids.
	InstanceID []byte `json:"instance_id,omitzero"`
	// AttachmentChecksum is the checksum of AttachmentFileName, if InstanceID is not nil and that file existed.
	AttachmentChecksum string `json:"attachment_checksum,omitempty"`
	// Checksum is the result of computeChecksum. Releases up to c6e7c95 wrote none.
	Checksum string `json:"checksum,omitempty"`
}

var (
	// ErrDamagedManifest is the error of a manifest that does not decode or fails its checksum.
	ErrDamagedManifest = errors.New("the file is damaged")
	// ErrDamagedAttachment is the error of an attachment without the checksum of the manifest.
	ErrDamagedAttachment = errors.New("the ledger's file " + AttachmentFileName + " is missing or damaged; restore it from a backup")
)

func (m Manifest) computeChecksum() string {
	m.Checksum = ""
	encoded, _ := json.Marshal(m) // No field can fail to encode.
	return computeContentChecksum(encoded)
}

func computeContentChecksum(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// Directory is a ledger directory that this process has locked, with its open chain.
type Directory struct {
	Path  string
	lock  *flock.Flock
	Chain *store.Chain
	// FileSystem holds the databases, and serves SyncFile. It may be replaced before OpenChain.
	FileSystem vfs.FS
}

// IsInitialized reports whether directory holds a ledger or a mirror.
func IsInitialized(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, ManifestFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open locks the directory at path, which it creates if necessary, and opens its chain.
func Open(path string) (*Directory, error) { return OpenWithFileSystem(vfs.Default, path) }

// OpenWithFileSystem is Open with the databases on fileSystem.
func OpenWithFileSystem(fileSystem vfs.FS, path string) (*Directory, error) {
	directory, err := Lock(path)
	if err != nil {
		return nil, err
	}
	directory.FileSystem = fileSystem
	if err := directory.OpenChain(nil); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// Lock returns a directory whose chain is not open yet.
func Lock(path string) (*Directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the ledger directory: %w", err)
	}
	directory := &Directory{Path: path, FileSystem: vfs.Default, lock: flock.New(filepath.Join(path, lockFileName))}
	isLocked, err := directory.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock ledger directory %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("ledger directory %s is in use; stop the other process or choose another directory", path)
	}
	return directory, nil
}

// OpenChain passes onCorruption to store.OpenChain.
func (d *Directory) OpenChain(onCorruption func(error)) (err error) {
	d.Chain, err = store.OpenChain(d.FileSystem, d.JoinPath(ChainDirectoryName), onCorruption)
	return err
}

// CloseChain closes the chain, if it is open, and keeps the lock.
func (d *Directory) CloseChain() (err error) {
	if d.Chain != nil {
		err = d.Chain.Close()
	}
	return err
}

// Close closes the chain and releases the lock.
func (d *Directory) Close() error { return errors.Join(d.CloseChain(), d.lock.Close()) }

// JoinPath returns the path of the entry name.
func (d *Directory) JoinPath(name string) string { return filepath.Join(d.Path, name) }

// HasEntry reports whether the entry name may exist.
func (d *Directory) HasEntry(name string) bool {
	_, err := os.Stat(d.JoinPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// SaveFile replaces the file name atomically.
func (d *Directory) SaveFile(name string, content []byte) error {
	return fileio.Save(d.JoinPath(name), content, 0o644)
}

// SaveManifest takes the current contents of InstanceFileName and AttachmentFileName as correct.
func (d *Directory) SaveManifest(genesis ledgerapi.Details, isMirror bool) error {
	id, idErr := d.ReadOptionalFile(InstanceFileName)
	attachment, err := d.ReadOptionalFile(AttachmentFileName)
	if err := errors.Join(idErr, err); err != nil {
		return err
	}
	saved := Manifest{Version: manifestFormatVersion, IsMirror: isMirror, Genesis: genesis, InstanceID: append([]byte{}, id...)}
	if attachment != nil {
		saved.AttachmentChecksum = computeContentChecksum(attachment)
	}
	return d.WriteManifest(saved)
}

// ReadOptionalFile returns nil if the file does not exist.
func (d *Directory) ReadOptionalFile(name string) ([]byte, error) {
	content, err := os.ReadFile(d.JoinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// LoadAttachment returns ErrDamagedAttachment unless AttachmentFileName has the manifest's checksum.
func (d *Directory) LoadAttachment() ([]byte, error) {
	loaded, manifestErr := LoadManifest(d.Path, false)
	attachment, err := d.ReadOptionalFile(AttachmentFileName)
	if err := errors.Join(manifestErr, err); err != nil {
		return nil, err
	}
	if loaded.InstanceID != nil && loaded.AttachmentChecksum != computeContentChecksum(attachment) {
		return nil, ErrDamagedAttachment
	}
	return attachment, nil
}

// LoadMirroredAttachment is LoadAttachment for a mirror. isVerified is false if the manifest has no checksum, as up to release 699c950e.
func (d *Directory) LoadMirroredAttachment() (attachment []byte, isVerified bool, _ error) {
	loaded, manifestErr := LoadManifest(d.Path, true)
	attachment, err := os.ReadFile(d.JoinPath(AttachmentFileName))
	if err := errors.Join(manifestErr, err); err != nil {
		return nil, false, err
	}
	if isVerified = loaded.AttachmentChecksum != ""; isVerified && loaded.AttachmentChecksum != computeContentChecksum(attachment) {
		return nil, false, ErrDamagedAttachment
	}
	return attachment, isVerified, nil
}

// WriteManifest replaces the manifest by saved, with a new checksum.
func (d *Directory) WriteManifest(saved Manifest) error {
	saved.Checksum = saved.computeChecksum()
	encoded, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	if err := d.SaveFile(ManifestFileName, append(encoded, '\n')); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.JoinPath(".."))
}

// LoadManifest returns the manifest of a producer's or a mirror's directory.
func LoadManifest(directory string, isMirror bool) (loaded Manifest, _ error) {
	path := filepath.Join(directory, ManifestFileName)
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
		err = fmt.Errorf("load %s: %w: %w", path, ErrDamagedManifest, err)
	case loaded.Checksum != "" && loaded.Checksum != loaded.computeChecksum():
		err = fmt.Errorf("load %s: %w: its checksum differs; restore it from a backup", path, ErrDamagedManifest)
	case loaded.Version != manifestFormatVersion:
		err = fmt.Errorf("%s has version %d, expected %d", path, loaded.Version, manifestFormatVersion)
	case loaded.IsMirror != isMirror:
		err = fmt.Errorf("%s has is_mirror %t; a producer and a mirror each need their own directory",
			path, loaded.IsMirror)
	}
	return loaded, err
}

// LoadGenesis returns the description of block 0, and completes a manifest of an earlier release.
func (d *Directory) LoadGenesis(isMirror bool) (ledgerapi.Details, error) {
	loaded, err := LoadManifest(d.Path, isMirror)
	if err == nil && (loaded.Checksum == "" || loaded.InstanceID == nil) {
		err = d.SaveManifest(loaded.Genesis, isMirror)
	}
	return loaded.Genesis, err
}

// SaveGenesisBlock starts an empty chain with block 0.
func (d *Directory) SaveGenesisBlock(block *ledgersim.Block) error {
	return d.Chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{block}}})
}

// CheckUnused returns an error unless the directory is new or an interrupted initialization left it.
func (d *Directory) CheckUnused() error {
	if headHeight, _ := d.Chain.LoadHeadHeight(); headHeight > 0 || IsInitialized(d.Path) {
		return fmt.Errorf("directory %s already holds a ledger; run it or choose another directory", d.Path)
	}
	return nil
}

// SaveKey accepts a file that already holds key, so that an interrupted Init can be repeated.
func (d *Directory) SaveKey(name string, key *ledger.PrivateKey) error {
	if saved, err := keyfile.Load(d.JoinPath(name)); err == nil && saved.PublicKey() == key.PublicKey() {
		return d.SyncFile(name)
	}
	return keyfile.Save(d.JoinPath(name), key)
}

// SyncFile makes a file durable that an operator has copied into the directory, and that may be only in the page cache.
func (d *Directory) SyncFile(name string) error {
	file, err := d.FileSystem.Open(d.JoinPath(name))
	if err != nil {
		return err
	}
	if err = file.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		err = nil // The file is a link into a read-only or memory-backed store of secrets.
	}
	return errors.Join(err, file.Close(), fileio.SyncDirectory(d.Path))
}
