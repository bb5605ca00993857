package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

// The files that belong to no Series. They are not compressed.
const (
	GenesisStateName = "genesis-state"
	AttachmentName   = "attachment"
)

const (
	// FileBytesMax bounds every file, before and after its decompression.
	FileBytesMax = 2 << 30
	// idleTimeout ends a download that makes no progress.
	idleTimeout = 10 * time.Second
)

var errIdle = fmt.Errorf("no data for %s", idleTimeout)

// Store holds files under slash-separated names. It is safe for concurrent use.
type Store interface {
	// Open starts a download, whose reads fail once ctx ends. The error for an absent file wraps fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// Save replaces a file atomically and durably.
	Save(ctx context.Context, name string, content []byte) error
	// String describes the location without its credentials.
	String() string
}

// FileError says why a file was refused.
type FileError struct {
	Location, Name string
	Err            error
}

// NewFileError returns nil if err is nil.
func NewFileError(store Store, name string, err error) error {
	if err == nil {
		return nil
	}
	return &FileError{Location: store.String(), Name: name, Err: err}
}

func (e *FileError) Error() string {
	return fmt.Sprintf("file %s of archive %s: %v", e.Name, e.Location, e.Err)
}

func (e *FileError) Unwrap() error { return e.Err }

// download is a file whose reads fail after idleTimeout.
type download struct {
	io.Reader
	body   io.Closer
	cancel context.CancelCauseFunc
}

func (d download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}

// OpenFile is store.Open with a FileError, and ends a download that makes no progress.
func OpenFile(ctx context.Context, store Store, name string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	defer idleTimer.Stop()
	body, err := store.Open(ctx, name)
	if err != nil {
		defer cancel(nil)
		return nil, NewFileError(store, name, cmp.Or(context.Cause(ctx), err))
	}
	return download{httpclient.NewTimedReader(body, idleTimer, idleTimeout), body, cancel}, nil
}

// LoadFile returns the content of a file of at most bytesMax bytes.
func LoadFile(ctx context.Context, store Store, name string, bytesMax int) ([]byte, error) {
	input, err := OpenFile(ctx, store, name)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	content, err := io.ReadAll(io.LimitReader(input, int64(bytesMax)+1))
	if err == nil && len(content) > bytesMax {
		err = fmt.Errorf("it has more than %d bytes", bytesMax)
	}
	if err != nil {
		return nil, NewFileError(store, name, err)
	}
	return content, nil
}

// loadCompressedFile is LoadFile for one Zstandard frame.
func loadCompressedFile(ctx context.Context, store Store, name string, bytesMax int) ([]byte, error) {
	compressed, err := LoadFile(ctx, store, name, bytesMax)
	if err != nil {
		return nil, err
	}
	content, err := compression.Decompress(compressed, bytesMax)
	return content, NewFileError(store, name, err)
}

// SaveFile is store.Save with a FileError.
func SaveFile(ctx context.Context, store Store, name string, content []byte) error {
	return NewFileError(store, name, store.Save(ctx, name, content))
}

// Directory is a Store in a local directory, which must exist. Otherwise a volume that is not mounted would start a second archive.
type Directory string

// Open implements Store.
func (d Directory) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.OpenInRoot(string(d), filepath.FromSlash(name))
}

// Save implements Store. The files are public, so that a web server of another user can read them.
func (d Directory) Save(_ context.Context, name string, content []byte) error {
	if err := d.ensureDirectory(path.Dir(name)); err != nil {
		return err
	}
	return fileio.SavePublic(filepath.Join(string(d), filepath.FromSlash(name)), content)
}

// ensureDirectory creates name and its parents durably.
func (d Directory) ensureDirectory(name string) error {
	const permissions = 0o755
	fullPath := filepath.Join(string(d), filepath.FromSlash(name))
	if _, err := os.Stat(fullPath); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.ensureDirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := os.Mkdir(fullPath, permissions); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(os.Chmod(fullPath, permissions), fileio.SyncDirectory(filepath.Dir(fullPath)))
}

func (d Directory) String() string { return string(d) }

// LedgerPath is the route under which a replica or a mirror passes on the files of its archive.
const LedgerPath = "/v1/archive/"

// webStore is a read-only Store behind any web server.
type webStore struct {
	getURL func() string
	// basePath follows that URL, and ends with a slash.
	basePath string
	client   *http.Client
}

// NewWebStore returns the read-only Store whose files are under baseURL.
func NewWebStore(baseURL string) Store {
	return webStore{func() string { return baseURL }, "/", httpclient.New()}
}

// NewLedgerStore returns the archive of the replica or mirror at ledgerURL. It is empty if that has none.
func NewLedgerStore(ledgerURL string) Store {
	return NewDynamicLedgerStore(func() string { return ledgerURL })
}

// NewDynamicLedgerStore is NewLedgerStore for a URL that changes when the replicas move. It calls getLedgerURL for each file.
func NewDynamicLedgerStore(getLedgerURL func() string) Store {
	return webStore{getLedgerURL, LedgerPath, httpclient.New()}
}

func (w webStore) getBaseURL() string { return strings.TrimRight(w.getURL(), "/") + w.basePath }

func (w webStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.getBaseURL()+name, nil)
	if err != nil {
		return nil, httpclient.RedactError(err)
	}
	request.Header.Set("Cache-Control", "no-cache") // Indexes change, and a cached copy proves nothing to a pruner.
	response, err := w.client.Do(request)
	if err != nil {
		return nil, httpclient.RedactError(err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fs.ErrNotExist
	}
	if response.StatusCode == http.StatusForbidden {
		return nil, fmt.Errorf("response has status %d, expected %d, or %d for a missing file, for which a public S3 bucket must allow s3:ListBucket",
			response.StatusCode, http.StatusOK, http.StatusNotFound)
	}
	return nil, fmt.Errorf("response has status %d, expected %d", response.StatusCode, http.StatusOK)
}

func (webStore) Save(context.Context, string, []byte) error {
	return errors.New("a web server is read-only; name the directory or the S3 bucket behind it")
}

func (w webStore) String() string { return httpclient.RedactURL(w.getBaseURL()) }
