package cli

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// restrictFlagValues removes two silent misreadings from the flags of command and its descendants.
func restrictFlagValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch valueType := strings.TrimRight(flag.Value.Type(), "0123456789"); {
		case valueType == "int" || valueType == "uint":
			flag.Value = decimalValue{flag.Value}
		case valueType == "string" && flag.Name != "memo":
			flag.Value = nonEmptyValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		restrictFlagValues(child)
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

// nonEmptyValue is a string flag that an unset shell variable cannot turn into an absent one.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty; give one or omit the flag")
	}
	return v.Value.Set(text)
}
