package ledger

// epochShift leaves the lower bits of Header.Branch to count the forks within an epoch.
const epochShift = 32

// GetEpoch returns the epoch of h. The ledger begins a higher one whenever it resumes from disks that may be old,
// so heads are ordered by epoch and then by height.
func (h *Header) GetEpoch() uint64 { return h.Branch >> epochShift }

// ComputeFirstBranch returns the least Header.Branch of epoch.
func ComputeFirstBranch(epoch uint64) uint64 { return epoch << epochShift }
