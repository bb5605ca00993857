package httpserve

import (
	"net/http"
	"slices"
	"strings"
)

// SetAllowHeader reports whether routers have routes for the path of request, but none for its method. It then
// lists their methods in the Allow header, and the caller must answer with status 405. http.ServeMux does this
// itself only without a pattern that matches every method, and this function ignores such patterns.
func SetAllowHeader(writer http.ResponseWriter, request *http.Request, routers ...*http.ServeMux) bool {
	hasRoute := func(method string) bool {
		probe := *request
		probe.Method = method
		return slices.ContainsFunc(routers, func(router *http.ServeMux) bool {
			_, pattern := router.Handler(&probe)
			return strings.Contains(pattern, " ")
		})
	}
	if hasRoute(request.Method) {
		return false
	}
	allowed := slices.DeleteFunc([]string{http.MethodGet, http.MethodHead, http.MethodPost}, func(method string) bool { return !hasRoute(method) })
	if len(allowed) > 0 {
		writer.Header().Set("Allow", strings.Join(allowed, ", "))
	}
	return len(allowed) > 0
}
