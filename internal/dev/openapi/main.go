// Command openapi prints what the TypeScript wire types are generated from: the OpenAPI document of a node, and
// the parameter names in the order in which the genesis hash covers them.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/protocol"
)

func main() {
	document, err := server.EncodeOpenAPI()
	if err != nil {
		log.Fatal(err)
	}
	var parameterNames []string
	for parameter := range protocol.ParameterCount {
		parameterNames = append(parameterNames, parameter.String())
	}
	output := map[string]any{"openapi": json.RawMessage(document), "parameter_names": parameterNames}
	if err := json.NewEncoder(os.Stdout).Encode(output); err != nil {
		log.Fatal(err)
	}
}
