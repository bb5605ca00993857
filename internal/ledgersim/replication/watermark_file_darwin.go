package replication

import "golang.org/x/sys/unix"

// getVolatilePathPrefix names the boot, because macOS mounts no memory-backed file system.
func getVolatilePathPrefix() string {
	bootID, _ := unix.Sysctl("kern.bootsessionuuid") // Every macOS that Go supports has this value.
	return "/tmp/kaldera-ledger-" + bootID + "-"
}
