package server

import (
	"net/http"
	"path"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

func newHumaAPI(mux *http.ServeMux) huma.API {
	config := huma.DefaultConfig("Kaldera node API", "1")
	config.Info.Description = "Amounts are decimal strings. Every response from the exchange says which block it " +
		"reflects and whether that block is final."
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", getSchemaName)
	// The server serves the document itself, under the rate limit. huma's documentation page would load
	// scripts from another origin, and its hook adds a $schema field to each response.
	config.OpenAPIPath, config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", "", nil
	return humago.New(mux, config)
}

// getSchemaName keeps protocol.Market, in base units, apart from api.Market.
func getSchemaName(t reflect.Type, hint string) string {
	name := huma.DefaultSchemaNamer(t, hint)
	if path.Base(t.PkgPath()) == "protocol" && name == "Market" {
		return "CatalogMarket"
	}
	return name
}

// correctSchemas opens each response to the fields of later releases, while a request with an unknown field
// stays invalid. It also describes the fields with the JSON option "string", which huma ignores.
func correctSchemas(schemas huma.Registry) {
	for name, schema := range schemas.Map() {
		if !strings.HasSuffix(name, "Request") {
			openSchema(schema)
		}
		for _, field := range reflect.VisibleFields(schemas.TypeFromRef("#/components/schemas/" + name)) {
			if property, isQuoted := strings.CutSuffix(field.Tag.Get("json"), ",string"); isQuoted {
				property, _, _ = strings.Cut(property, ",")
				schema.Properties[property] = &huma.Schema{
					Type:        huma.TypeString,
					Pattern:     "^[0-9]+$",
					Description: field.Tag.Get("doc"),
				}
			}
		}
		schema.PrecomputeMessages()
	}
}

// openSchema makes a validator accept further fields and enumeration values.
func openSchema(schema *huma.Schema) {
	if schema.AdditionalProperties == any(false) {
		schema.AdditionalProperties = nil
	}
	for _, property := range schema.Properties {
		if property.Enum != nil {
			property.Extensions = map[string]any{"x-extensible-enum": property.Enum}
			property.Enum = nil
		}
	}
}
