package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

const (
	watermarkSuffix = ".watermark"
	// orphanRetention keeps the watermark of a directory that is absent only while it is being restored.
	orphanRetention = time.Hour
)

// GetDefaultWatermarkDirectory returns this user's directory in storage that a reboot clears.
func GetDefaultWatermarkDirectory() string { return fmt.Sprint(getVolatilePathPrefix(), os.Getuid()) }

// WatermarkFile is a consensus.WatermarkStore in memory-backed storage. No backup or disk image includes such a
// file, so it is either current or absent.
type WatermarkFile struct {
	// Path is the file's location.
	Path            string
	ledgerDirectory string
}

type watermarkContent struct {
	consensus.Watermark
	LedgerDirectory string `json:"ledger_directory"`
}

// NewWatermarkFile returns the file in directory for the replica with the given name, whose data is in ledgerDirectory.
func NewWatermarkFile(directory, name, ledgerDirectory string) (*WatermarkFile, error) {
	ledgerDirectory, err := filepath.Abs(ledgerDirectory)
	return &WatermarkFile{Path: filepath.Join(directory, name+watermarkSuffix), ledgerDirectory: ledgerDirectory}, err
}

// prepareDirectory runs before each access, because systemd can clear a user's shared memory at a logout.
func (f *WatermarkFile) prepareDirectory() error {
	directory := filepath.Dir(f.Path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("%w; choose another memory-backed directory with --watermark-dir", err)
	}
	info, err := os.Lstat(directory)
	if err == nil && (int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() || info.Mode().Perm()&0o002 != 0) {
		return fmt.Errorf("watermark directory %s must belong to user %d and must not be writable by everyone", directory, os.Getuid())
	}
	return err
}

// LoadWatermark implements consensus.WatermarkStore.
func (f *WatermarkFile) LoadWatermark() (consensus.Watermark, error) {
	if err := f.prepareDirectory(); err != nil {
		return consensus.Watermark{}, err
	}
	content, err := loadWatermarkContent(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return consensus.Watermark{}, nil
	}
	return content.Watermark, err
}

// IsOfOtherDirectory reports whether the replica that last saved f ran in another ledger directory, or f is absent.
func (f *WatermarkFile) IsOfOtherDirectory() (bool, error) {
	content, err := loadWatermarkContent(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return content.LedgerDirectory != f.ledgerDirectory, err
}

func loadWatermarkContent(path string) (content watermarkContent, err error) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &content)
	}
	if err != nil {
		return content, fmt.Errorf("load watermark %s: %w", path, err)
	}
	return content, nil
}

// SaveWatermark implements consensus.WatermarkStore. It does not sync, since the file must not survive a reboot.
func (f *WatermarkFile) SaveWatermark(watermark consensus.Watermark) error {
	encoded, _ := json.Marshal(watermarkContent{watermark, f.ledgerDirectory}) // No field can fail to encode.
	if err := f.prepareDirectory(); err != nil {
		return err
	}
	pendingPath := f.Path + ".pending" + watermarkSuffix
	if err := os.WriteFile(pendingPath, encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(pendingPath, f.Path)
}

// RemoveOrphans removes the other watermarks in f's directory whose ledger directories have been deleted.
// It ignores errors: other processes do the same, and a remaining file costs one page of memory.
func (f *WatermarkFile) RemoveOrphans() {
	entries, _ := os.ReadDir(filepath.Dir(f.Path))
	for _, entry := range entries {
		path := filepath.Join(filepath.Dir(f.Path), entry.Name())
		info, err := entry.Info()
		if err != nil || path == f.Path || !strings.HasSuffix(path, watermarkSuffix) || time.Since(info.ModTime()) < orphanRetention {
			continue
		}
		content, _ := loadWatermarkContent(path)
		if _, err := os.Stat(content.LedgerDirectory); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}
