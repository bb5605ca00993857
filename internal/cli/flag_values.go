package cli

import (
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// rejectEmptyArguments keeps an unset shell variable from turning an argument or a flag's value into an absent one.
// An empty memo is a value, and the one that an absent --memo sends.
func rejectEmptyArguments(arguments []string) error {
	const memoFlag = "--memo"
	// A shell asks for the completions of an empty word.
	if len(arguments) > 0 && strings.HasPrefix(arguments[0], cobra.ShellCompRequestCmd) {
		return nil
	}
	previous := "kaldera"
	for _, argument := range arguments {
		if name, value, hasValue := strings.Cut(argument, "="); strings.HasPrefix(name, "--") && hasValue && value == "" && name != memoFlag {
			return fmt.Errorf("the value of %.80s is empty; give one or omit the flag", name)
		}
		if argument == "" && previous != memoFlag {
			return fmt.Errorf("the argument after %.80q is empty; give a value or omit it", previous)
		}
		previous = argument
	}
	return nil
}

// requireDecimalIntegers makes every integer flag of command and its descendants a decimalValue.
func requireDecimalIntegers(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if valueType := strings.TrimRight(flag.Value.Type(), "0123456789"); valueType == "int" || valueType == "uint" {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		requireDecimalIntegers(child)
	}
}

// decimalValue is an integer flag in base 10. pflag reads "010" as 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}
