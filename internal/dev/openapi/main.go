// Command openapi prints the OpenAPI document of a node, from which the TypeScript wire types are generated.
package main

import (
	"fmt"
	"log"

	"github.com/kaldera-market/kaldera/internal/node/server"
)

func main() {
	document, err := server.EncodeOpenAPI()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", document)
}
