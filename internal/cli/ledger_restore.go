package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
)

func newLedgerRestoreCommand() *cobra.Command {
	var directory string
	var options service.RestoreOptions
	command := &cobra.Command{
		Use:   "restore",
		Short: "Rebuild a replica from a mirror or an archive, after every replica is lost",
		Long: `Rebuild a replica from a mirror or an archive, after every replica is lost.
Name both if you have both: the mirror has the newest blocks, and the archive those that the mirror has pruned.

The directory must hold only the ledger's producer.key, and the mirror must be stopped. Afterwards,
start this replica, the other replicas with only producer.key, and the mirror.`,
		Example: "  kaldera ledger restore --dir ledger --from mirror --archive /srv/archive",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			head, err := service.Restore(command.Context(), directory, options)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"head": head}, func(output io.Writer) {
				fmt.Fprintf(output, "Restored blocks 0 to %d.\nStart this replica, and every other one with only producer.key. "+
					"The ledger resumes once the signers confirm that it lacks none of their blocks.\n", head.Height)
			})
		},
	}
	addLedgerDirectoryFlag(command, &directory)
	addWatermarkDirectoryFlag(command, &options.WatermarkDirectory)
	command.Flags().StringVar(&options.MirrorDirectory, "from", "", "`directory` of a stopped mirror")
	addArchiveFlag(command, &options.Archive)
	command.Flags().DurationVar(&options.Retention, "retention", pruning.DefaultRetention, "ledger time for which the archive's blocks are also stored in the directory")
	command.Flags().StringVar(&options.BackupDirectory, "backup", "",
		"a replica's `directory` of any age, for a mirror that lacks the file genesis-state")
	command.MarkFlagsOneRequired("from", "archive")
	cobra.CheckErr(command.MarkFlagDirname("from"))
	return command
}
