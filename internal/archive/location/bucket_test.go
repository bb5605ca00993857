//go:build s3

package location

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ops/archiver/archivertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
)

// identities lets one key write, and everybody read.
const identities = `{"identities": [
	{"name": "archiver", "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}], "actions": ["Admin", "Read", "Write", "List"]},
	{"name": "anonymous", "actions": ["Read"]}
]}`

// startSeaweedFS runs weed on loopback until the test ends, and returns the URL of its S3 API.
func startSeaweedFS(t *testing.T) (endpointURL string) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-s3.localSocket=" + filepath.Join(directory, "s3.sock"), "-filer.localSocket=" + filepath.Join(directory, "filer.sock"),
	}
	var listeners []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
		listeners, endpointURL = append(listeners, listener), "http://"+listener.Addr().String()
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, t.Output(), t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	return endpointURL
}

func TestArchiveInAnS3BucketIsWrittenVerifiedServedAndRepaired(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "")
	bucketURL := startSeaweedFS(t) + "/kaldera/main net"
	store := require.Value(Open("s3+" + bucketURL))
	waittest.WaitUntil(t, "the bucket is writable", func() bool {
		_ = store.(bucket).client.MakeBucket(t.Context(), "kaldera", minio.MakeBucketOptions{}) // An earlier attempt may have created it.
		return store.Save(t.Context(), "probe", []byte{1}) == nil
	})
	_, err := archive.OpenBlocks(store).LoadLatest(t.Context())
	require.Equal(t, true, errors.Is(err, fs.ErrNotExist))

	network := archivertest.NewNetwork(t, service.Config{Pruning: pruning.Config{Archives: []archive.Store{store}}})
	network.ProduceBlocks(50)
	network.Archive(store)
	// The second reader uses the bucket as a plain web server.
	for _, reader := range []archive.Store{store, require.Value(Open(bucketURL))} {
		result := require.Value(network.NewArchiver(reader).Verify(t.Context(), false))
		require.Equal(t, []any{[]string{}, 3}, []any{result.Problems, result.SnapshotCount})
	}
	segment := require.Value(archive.FindSegment(t.Context(), archive.NewLedgerStore(network.URL), network.Genesis.ChainID, 9))
	require.Equal(t, require.Value(network.Client.GetBlock(t.Context(), 9)), segment.GetBlock(9))

	name := archive.OpenBlocks(store).GetFileName(segment.FirstHeight)
	content := require.Value(archive.LoadFile(t.Context(), store, name, archive.FileBytesMax))
	require.NoError(t, store.Save(t.Context(), name, archivetest.FlipBit(content, len(content)/2)))
	_, err = archive.FindSegment(t.Context(), store, network.Genesis.ChainID, 9)
	require.ErrorContains(t, err, "file "+name)
	require.Equal(t, 1, len(require.Value(network.NewArchiver(store).Verify(t.Context(), true)).Repaired))
	require.Equal(t, content, require.Value(archive.LoadFile(t.Context(), store, name, archive.FileBytesMax)))

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err = archive.OpenBlocks(require.Value(Open("s3+" + bucketURL))).LoadLatest(t.Context())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a wrong key gives the error %v, expected one that does not look like an empty archive", err)
	}
}
