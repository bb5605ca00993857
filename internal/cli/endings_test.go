package cli

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSettledOutcomeKeepsItsCode(t *testing.T) {
	for expectedCode, cause := range map[string]error{
		"payment_refused": client.ErrPaymentRefused, "partially_executed": client.ErrPartiallyExecuted, "unused_account": client.ErrUnusedAccount,
	} {
		var output bytes.Buffer
		command := newSettleTransactionCommand()
		root := &cobra.Command{Annotations: map[string]string{}}
		root.PersistentFlags().Bool(jsonFlag, true, "")
		root.AddCommand(command)
		command.SetOut(&output)
		command.SetErr(new(bytes.Buffer))
		printError(command, printReceipt(command, &api.TransactionLookup{ID: ledger.Hash{1}}, cause))
		var printed struct{ Error errorReport }
		require.NoError(t, json.Unmarshal(output.Bytes(), &printed))
		require.Equal(t, expectedCode, printed.Error.Code)
		require.Equal(t, ledger.Hash{1}, printed.Error.TransactionID)
	}
}

func TestHintOfAReplacedCallSettlesItsReplacement(t *testing.T) {
	report := classifyError(&client.UnconfirmedError{TransactionID: ledger.Hash{1}, ReplacementID: ledger.Hash{2}, Sequence: 7})
	require.Equal(t, true, strings.Contains(report.Hint, formatSettleArguments(&client.UnconfirmedError{TransactionID: ledger.Hash{2}, Sequence: 7})))
}
