package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandExceptVersionHasAGroup(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		if command.GroupID == "" && !command.Hidden && command.Name() != "version" {
			t.Errorf("commandGroups lacks %s", command.Name())
		}
	}
}

// TestEveryCommandHasExamplesWithItsOwnFlags keeps the examples true when a command or flag is renamed.
func TestEveryCommandHasExamplesWithItsOwnFlags(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		if command.Example == "" && !command.HasSubCommands() && !command.Hidden {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for _, match := range examplePattern.FindAllStringSubmatch(strings.ReplaceAll(command.Example, "\\\n", ""), -1) {
			words := strings.Fields(match[1])
			target, _, err := command.Root().Find(words)
			if err != nil || target.HasSubCommands() {
				t.Errorf("example %q names no command: %v", match[0], err)
			}
			for _, word := range words {
				name, _, _ := strings.Cut(strings.TrimPrefix(word, "--"), "=")
				if strings.HasPrefix(word, "--") && target.Flag(name) == nil {
					t.Errorf("example %q uses %s, which %s lacks", match[0], word, target.CommandPath())
				}
			}
		}
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
}

var examplePattern = regexp.MustCompile(`[ (]kaldera ([^\n#|()]*)`)

func TestSanitizeTextKeepsOnlyPrintableText(t *testing.T) {
	if actual, expected := sanitizeText("a\x1b[2J\u009b\r\u202e\xff\tü\n"),
		"a\ufffd[2J\ufffd\ufffd\ufffd\ufffd\tü\n"; actual != expected {
		t.Errorf("sanitizeText returned %q, expected %q", actual, expected)
	}
}
