package server

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
)

// validateQuery refuses what huma would ignore: a parameter that is malformed, unknown, repeated or empty.
func validateQuery(rawQuery string, parameters []*huma.Param) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return render.NewError(api.CodeInvalidRequest, "query is malformed: %.200s", err)
	}
	for name, values := range query {
		isNamed := func(parameter *huma.Param) bool { return parameter.In == "query" && parameter.Name == name }
		switch {
		case !slices.ContainsFunc(parameters, isNamed):
			return render.NewError(api.CodeInvalidRequest,
				"query parameter %.80q is unknown; this route takes %s", name, formatQueryNames(parameters))
		case len(values) > 1:
			return render.NewError(api.CodeInvalidRequest, "query.%s is given %d times, expected once", name, len(values))
		// An empty cursor selects the first page, and an empty market every market.
		case values[0] == "" && name != "cursor" && name != "market":
			return render.NewError(api.CodeInvalidRequest, "query.%s is empty; give it a value or omit it", name)
		}
	}
	return nil
}

func formatQueryNames(parameters []*huma.Param) string {
	var names []string
	for _, parameter := range parameters {
		if parameter.In == "query" {
			names = append(names, parameter.Name)
		}
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}
