// Command kaldera runs Kaldera's nodes, simulated ledger, clients and test tooling.
package main

import (
	"os"

	"github.com/kaldera-market/kaldera/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
