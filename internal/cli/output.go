package cli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// printResult writes result as one JSON object if --json is set, and otherwise calls printText.
func printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	useJSON, err := command.Flags().GetBool(jsonFlag)
	if err != nil {
		return err
	}
	if !useJSON {
		printText(command.OutOrStdout())
		return nil
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}
