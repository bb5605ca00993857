package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// requireDirectoryOwner guards the commands below ledgerCommand that prepare a directory for a process that starts later.
// Their files are private, so what root writes for a service's user would report success and then stop the service.
func requireDirectoryOwner(ledgerCommand *cobra.Command) *cobra.Command {
	for _, command := range ledgerCommand.Commands() {
		if slices.Contains([]string{"recover", "restore"}, command.Name()) {
			command.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
				return checkEntryOwners(command.Flag("dir").Value.String(), os.Geteuid())
			}
		}
	}
	return ledgerCommand
}

// checkEntryOwners returns an error if an entry of directory belongs to a user who is neither userID nor root.
func checkEntryOwners(directory string, userID int) error {
	entries, _ := os.ReadDir(directory) // The command itself reports a directory that it cannot read.
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != userID && ownerID != 0 {
			return fmt.Errorf("%s belongs to user %d, who could not read the files that this command writes; run it with `sudo -u '#%d'`",
				filepath.Join(directory, entry.Name()), ownerID, ownerID)
		}
	}
	return nil
}
