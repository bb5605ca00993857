package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
)

func newLedgerRestoreCommand() *cobra.Command {
	var directory string
	var lastHeight uint64
	var options service.RestoreOptions
	command := &cobra.Command{
		Use:   "restore",
		Short: "Rebuild a replica from a mirror or an archive, after every replica is lost",
		Long: `Rebuild a replica from a mirror or an archive, after every replica is lost.
Name every source that you have. Each block comes from whichever has it intact.

The directory must hold only the ledger's producer.key, and the mirror must be stopped. Afterwards,
start this replica, the other replicas with only producer.key, and the mirror.`,
		Example: "  kaldera ledger restore --dir ledger --from mirror --archive /srv/archive",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("last-height") {
				options.LastHeight = &lastHeight
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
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
	addArchivesFlag(command, &options.Archives, "`location` of an archive")
	command.Flags().Uint64Var(&lastHeight, "last-height", 0, "give up the blocks above this `height`, if no source has an intact copy of the next one")
	command.Flags().BoolVar(&options.AbandonsLostBlocks, "abandon-lost-blocks", false,
		"where the sources have different final blocks, keep those of the later epoch, which a recovery has started")
	command.Flags().DurationVar(&options.Retention, "retention", pruning.DefaultRetention, "ledger time for which the archive's blocks are also stored in the directory")
	command.Flags().StringVar(&options.BackupDirectory, "backup", "",
		"a replica's `directory` of any age, as one more source, and for the faucet's key")
	command.MarkFlagsOneRequired("from", "archive")
	cobra.CheckErr(command.MarkFlagDirname("from"))
	return command
}
