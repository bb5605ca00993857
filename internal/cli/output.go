package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
)

const (
	jsonFlag = "json"
	// resultPrintedAnnotation marks the root command once standard output holds a JSON object.
	resultPrintedAnnotation = "result-printed"
)

// printResult writes result as one JSON object if --json is set, and otherwise calls printText.
func printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	return printFormattedResult(command, result, func(output io.Writer) {
		var text bytes.Buffer
		printText(&text)
		fmt.Fprintf(output, "%s", api.FormatAccounts(getChainID(command), text.Bytes()))
	})
}

// printFormattedResult is printResult for a printText that chooses the form of each address itself.
func printFormattedResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	if described, hasAsOf := result.(interface{ GetAsOf() api.AsOf }); hasAsOf && described.GetAsOf().Stale {
		printNotice(command, "warning: this answer is stale: it reflects block %d, and later blocks may exist", described.GetAsOf().Height)
	}
	useJSON, err := command.Root().PersistentFlags().GetBool(jsonFlag)
	if err != nil {
		return err
	}
	if !useJSON {
		var text strings.Builder
		printText(&text)
		_, err := io.WriteString(command.OutOrStdout(), sanitizeText(text.String()))
		return err
	}
	command.Root().Annotations[resultPrintedAnnotation] = "true"
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err == nil {
		_, err = command.OutOrStdout().Write(append(api.FormatAccounts(getChainID(command), encoded), '\n'))
	}
	return err
}

// printNotice writes one line of progress or advice on standard error.
func printNotice(command *cobra.Command, format string, arguments ...any) {
	fmt.Fprintln(command.ErrOrStderr(), sanitizeText(string(api.FormatAccounts(getChainID(command), fmt.Appendf(nil, format, arguments...)))))
}

// newStagePrinter returns a function that prints a notice unless it is empty or repeats the last one.
func newStagePrinter(command *cobra.Command) func(stage string) {
	var previous string
	return func(stage string) {
		if stage != "" && stage != previous {
			printNotice(command, "%s", stage)
			previous = stage
		}
	}
}

// sanitizeText replaces the characters by which a memo or a node's answer could control the terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if character != '\n' && character != '\t' && unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			return unicode.ReplacementChar
		}
		return character
	}, text)
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// printTable writes a tab-separated header and one aligned row for each item.
func printTable[T any](output io.Writer, header string, items []T, listCells func(T) []any) {
	table := newTable(output)
	fmt.Fprintln(table, header)
	for _, item := range items {
		cells := listCells(item)
		fmt.Fprintf(table, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...)
	}
	_ = table.Flush() // printResult passes a buffer, which cannot fail.
}

func formatTimestamp(timestampMs uint64) string {
	return time.UnixMilli(int64(timestampMs)).UTC().Format(time.RFC3339)
}
