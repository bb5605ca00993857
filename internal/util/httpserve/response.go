package httpserve

import (
	"encoding/json"
	"net/http"
)

// problem is an error response as RFC 9457 defines it.
type problem struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
}

// WriteJSON answers with value as JSON.
func WriteJSON(writer http.ResponseWriter, statusCode int, value any) {
	writeBody(writer, "application/json", statusCode, value)
}

// WriteError answers with an RFC 9457 problem whose detail is message.
func WriteError(writer http.ResponseWriter, statusCode int, message string) {
	writeBody(writer, "application/problem+json", statusCode, problem{statusCode, http.StatusText(statusCode), message})
}

func writeBody(writer http.ResponseWriter, contentType string, statusCode int, value any) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // The status is sent, and a write fails only if the client is gone.
}
