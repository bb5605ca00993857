package replication

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

// markerFileName is a file whose inode change time tells the original directory from a copy: no program
// can set that time. A snapshot of a whole block device keeps it, and is detected only by the other replicas.
const markerFileName = "ORIGINAL"

// computeFingerprint includes the replica's index, since its votes are worthless under another.
func (g *Group) computeFingerprint() (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(filepath.Join(g.Directory, markerFileName), &status); err != nil {
		return "", fmt.Errorf("stat %s in %s: %w", markerFileName, g.Directory, err)
	}
	return fmt.Sprint(g.Peers.Index, status.Ctim.Nano()), nil
}

func (g *Group) hasOriginalFiles() bool {
	actual, err := g.computeFingerprint()
	return err == nil && actual == g.log.State.Fingerprint
}

// renewFingerprint makes every earlier copy of the log differ from the marker.
func (g *Group) renewFingerprint() (err error) {
	if err := fileio.Save(filepath.Join(g.Directory, markerFileName), nil, 0o600); err != nil {
		return err
	}
	g.log.State.Fingerprint, err = g.computeFingerprint()
	return err
}
