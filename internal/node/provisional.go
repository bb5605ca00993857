package node

import (
	"os"
	"slices"
)

// The state of a node that starts with an empty data directory is provisional until the node first becomes live, because its peers may
// have supplied abandoned blocks. A loss of its final blocks still halts it: no header shows whether an operator has decided that loss.

// isDataDirectoryEmpty ignores the directory that ext4 creates at a mount point.
func isDataDirectoryEmpty(directory string) bool {
	entries, err := os.ReadDir(directory)
	return err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != "lost+found" })
}

// fixStartHeight follows the first answers of the ledger's endpoints. If they all lack a provisional final block, they lag,
// or have abandoned it and not yet signed a block of the later epoch. So the node waits for them or for a live peer. The caller is a step.
func (r *stepRunner) fixStartHeight() {
	if finalHeight := r.controller.Chain().Final().Height; r.isProvisional && !r.status.hasBeenLive && r.follower.GetHeights().Endpoint < finalHeight {
		r.awaitedEndpointHeight = finalHeight
		r.controller.AwaitLivePeer()
	} else {
		r.controller.FixStartHeight()
	}
}
