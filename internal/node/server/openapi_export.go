package server

import (
	"encoding/json"
	"net/http"
)

// EncodeOpenAPI returns the document that every node serves at /openapi.json. It needs no running node.
func EncodeOpenAPI() (document []byte, err error) {
	s := &Server{mux: http.NewServeMux()}
	s.metrics, err = s.registerMetrics()
	if err != nil {
		return nil, err
	}
	s.registerRoutes()
	return json.Marshal(s.api.OpenAPI())
}
