package httpapi

import (
	"bytes"
	"maps"
	"net/http"
	"strconv"
)

// BufferedResponse is a complete response that no client has seen yet, so its request can still be repeated.
type BufferedResponse struct {
	StatusCode int
	header     http.Header
	bytes.Buffer
}

// BufferResponse returns the response of handler to request.
func BufferResponse(handler http.Handler, request *http.Request) *BufferedResponse {
	response := &BufferedResponse{StatusCode: http.StatusOK, header: http.Header{}}
	handler.ServeHTTP(response, request)
	return response
}

// FetchResponse returns the response of another replica to request.
func FetchResponse(transport http.RoundTripper, request *http.Request) (*BufferedResponse, error) {
	received, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer received.Body.Close()
	response := &BufferedResponse{StatusCode: received.StatusCode, header: received.Header}
	_, err = response.ReadFrom(received.Body)
	return response, err
}

// Header implements http.ResponseWriter.
func (r *BufferedResponse) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *BufferedResponse) WriteHeader(statusCode int) { r.StatusCode = statusCode }

// TakeUintHeader removes the header name and returns its value, or 0 if it is missing.
func (r *BufferedResponse) TakeUintHeader(name string) uint64 {
	value, _ := strconv.ParseUint(r.header.Get(name), 10, 64) // The only invalid value that a replica sends is none.
	r.header.Del(name)
	return value
}

// CopyTo sends the response to a client.
func (r *BufferedResponse) CopyTo(writer http.ResponseWriter) {
	maps.Copy(writer.Header(), r.header)
	writer.Header().Set("Content-Length", strconv.Itoa(r.Len()))
	writer.WriteHeader(r.StatusCode)
	_, _ = writer.Write(r.Bytes()) // A write fails only if the client is gone.
}
