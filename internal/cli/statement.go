package cli

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement [ADDRESS] --from DATE --to DATE",
		Short: "Print an account's fills, fees and transfers as CSV",
		Long: `Print every change of an account's balances in the final blocks of a period, between the opening
and closing balances. Both dates are included and in UTC. An RFC 3339 time is also accepted; the period then
ends just before --to. If the node has pruned the period, it replays it from the nearest archived snapshot, or else from the genesis.`,
		Example: "  kaldera statement --from 2026-01-01 --to 2026-12-31 > 2026.csv",
		Args:    cobra.MaximumNArgs(1),
	}
	var key keyFlag
	key.register(command)
	key.registerAccount(command)
	start := addDateFlag(command, "from", "first `date` of the period", 0)
	end := addDateFlag(command, "to", "last `date` of the period", 24*time.Hour)
	requireFlags(command, "from", "to")
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		address, err := key.resolveAddress(arguments)
		if err != nil {
			return err
		}
		encoded, err := nodes.ExportStatement(command.Context(), address, *start, *end, func(progress api.StatementProgress) {
			printNotice(command, "The node has replayed block %d of at most %d", progress.ReplayedHeight, progress.FinalHeight)
		})
		if err != nil {
			return err
		}
		rows, err := csv.NewReader(bytes.NewReader(encoded)).ReadAll()
		if err != nil {
			return fmt.Errorf("decode the statement: %w", err)
		}
		result := map[string]any{"columns": rows[0], "rows": rows[1:]}
		return printResult(command, result, func(output io.Writer) { fmt.Fprintf(output, "%s", encoded) })
	})
}

// addDateFlag adds a flag that takes a time, or a date that stands for dateOffset after its start.
func addDateFlag(command *cobra.Command, name, usage string, dateOffset time.Duration) *time.Time {
	value := new(time.Time)
	command.Flags().Func(name, usage, func(text string) error {
		if date, err := time.Parse(time.DateOnly, text); err == nil {
			*value = date.Add(dateOffset)
		} else if value.UnmarshalText([]byte(text)) != nil {
			return errors.New("expected a date such as 2026-12-31, or a time such as 2026-12-31T18:00:00Z")
		}
		return nil
	})
	return value
}
