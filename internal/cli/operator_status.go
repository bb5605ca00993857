package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
)

func newOperatorStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Explain why a node is not signing or not elected",
		Long: `Examine the node at --node and its operator, or the operator with the given owner or signing
address, and say what to do about each problem. Then list the open proposals, and whether that owner has voted.`,
		Example: `  kaldera operator status
  kaldera operator status --until signer
  kaldera operator status ADDRESS --node https://node.example`,
		Args: cobra.MaximumNArgs(1),
	}
	awaitedStanding := command.Flags().String("until", "",
		"wait for a `standing`: signer (elected and healthy) or unbonding (free to stop)")
	completeFlag(command, "until", string(registry.StatusSigner), string(registry.StatusUnbonding))
	return runWithClient(command, func(nodes *client.Client, arguments []string) (err error) {
		var address ledger.Address
		if len(arguments) > 0 {
			address, err = parseAccount(command, arguments[0])
			if err != nil {
				return err
			}
		}
		diagnosis, err := diagnoseOperator(command, nodes, address, registry.OperatorStatus(*awaitedStanding))
		if err != nil {
			return err
		}
		return printOperatorStatus(command, nodes, diagnosis)
	})
}

func printOperatorStatus(command *cobra.Command, nodes *client.Client, diagnosis *admin.Diagnosis) error {
	if diagnosis.Operator == nil {
		return printResult(command, diagnosis, func(output io.Writer) { printDiagnosis(output, diagnosis) })
	}
	governance, err := admin.GetGovernance(command.Context(), nodes)
	if err != nil {
		return err
	}
	result := struct {
		*admin.Diagnosis
		OpenProposals []admin.Tally `json:"open_proposals"`
	}{diagnosis, governance.OpenProposals}
	return printResult(command, result, func(output io.Writer) {
		printDiagnosis(output, diagnosis)
		if operator := diagnosis.Operator; !admin.IsZeroAmount(operator.ApprovedBond) && operator.ApprovedBond != operator.Bond {
			fmt.Fprintf(output, "\nOnly %s of the bond is approved, and the rest adds no weight.\n"+
				"  Ask the signers' owners to run `kaldera operator approve %s`.\n", operator.ApprovedBond, operator.Owner)
		}
		printProposals(output, governance, newOwnBallotDescriber(diagnosis.Operator.Owner))
	})
}

func diagnoseOperator(
	command *cobra.Command, nodes *client.Client, address ledger.Address, awaited registry.OperatorStatus,
) (*admin.Diagnosis, error) {
	switch awaited {
	case "":
		return admin.Diagnose(command.Context(), nodes, address)
	case registry.StatusSigner, registry.StatusUnbonding:
		return admin.WaitForStanding(command.Context(), nodes, address, awaited, newStagePrinter(command))
	default:
		return nil, fmt.Errorf("--until is %q, expected signer or unbonding", awaited)
	}
}

func printDiagnosis(output io.Writer, diagnosis *admin.Diagnosis) {
	node := diagnosis.Node
	fmt.Fprintf(output, "Node         %s at block %d of %d, %d peers\n",
		node.State, node.Height, node.LedgerHeight, node.PeerCount)
	if operator := diagnosis.Operator; operator != nil {
		fmt.Fprintf(output, "Owner        %s\nSigning key  %s\nEndpoint     %s\n",
			operator.Owner, operator.SigningKey, operator.Endpoint)
		if !operator.SubstituteKey.IsZero() {
			fmt.Fprintf(output, "Substitute   %s\n", operator.SubstituteKey)
		}
		fmt.Fprintf(output, "Standing     %s, bond %s, weight %s\n", operator.Standing.Code, operator.Bond, operator.Weight)
		fmt.Fprintf(output, "Health       %s\nFees         %s\n", formatHealth(*operator), formatAmounts(operator.Fees))
		fmt.Fprintf(output, "Earned       %s\nMissed       %s\n", formatAmounts(operator.EarnedFees), formatAmounts(operator.MissedFees))
	}
	if len(diagnosis.Findings) == 0 {
		fmt.Fprintln(output, "\nThe operator is elected and its node is signing.")
	}
	for _, finding := range diagnosis.Findings {
		fmt.Fprintf(output, "\n%s: %s\n  %s\n", finding.Code, finding.Problem, finding.Action)
	}
}

// formatHealth adds the evidence that Operator.Health lacks, because it reflects only recent heartbeats.
func formatHealth(operator api.Operator) string {
	switch diverged := registry.Diverged.String(); {
	case operator.SignedTheft:
		return "signed_theft"
	case operator.HashAgreement == api.HashDiffers && operator.Health != diverged:
		return operator.Health + "," + diverged
	default:
		return operator.Health
	}
}

// formatAmounts lists the non-zero amounts, such as "1.500 COIN, 0.020 KAL".
func formatAmounts(amountsBySymbol map[string]string) string {
	var items []string
	for _, symbol := range slices.Sorted(maps.Keys(amountsBySymbol)) {
		if amount := amountsBySymbol[symbol]; !admin.IsZeroAmount(amount) {
			items = append(items, amount+" "+symbol)
		}
	}
	return cmp.Or(strings.Join(items, ", "), "none")
}

func newOperatorListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the operators, the parameters, and who has yet to vote on each proposal",
		Example: "  kaldera operator list",
		Args:    cobra.NoArgs,
	}
	return runWithClient(command, func(nodes *client.Client, _ []string) error {
		governance, err := admin.GetGovernance(command.Context(), nodes)
		if err != nil {
			return err
		}
		return printResult(command, governance, func(output io.Writer) { printGovernance(output, governance) })
	})
}

func printGovernance(output io.Writer, governance *admin.Governance) {
	if governance.Theft != nil {
		fmt.Fprintf(output, "%s\n\n", api.SummarizeTheft(*governance.Theft))
	}
	active := governance.Active
	fmt.Fprintf(output,
		"Block %d, authority version %d: %d signers with weight %s, of which %s is healthy; the threshold is %s\n\n",
		governance.Height, active.AuthorityVersion, active.SignerCount,
		active.TotalWeight, governance.HealthyWeight, active.Threshold)
	const header = "OWNER\tSTANDING\tHEALTH\tBOND\tWEIGHT\tENDPOINT\tAPPROVED\tRULES\tREGION\tPROVIDER"
	printTable(output, header, governance.Operators, func(operator api.Operator) []any {
		return []any{
			operator.Owner, operator.Standing.Code, formatHealth(operator), operator.Bond, operator.Weight, operator.Endpoint,
			operator.ApprovedBond, operator.SupportedRulesVersion, operator.Region, operator.Provider,
		}
	})
	fmt.Fprintln(output)
	printTable(output, "PARAMETER\tVALUE", slices.Sorted(maps.Keys(governance.Parameters)), func(name string) []any {
		return []any{name, governance.FormatParameter(name, governance.Parameters[name])}
	})
	printProposals(output, governance, listMissingVoters)
}
