package service

import (
	"bytes"
	"maps"
	"net/http"
	"strconv"
)

// bufferedResponse is a complete response that no client has seen yet, so its request can still be repeated.
type bufferedResponse struct {
	statusCode int
	header     http.Header
	bytes.Buffer
}

// bufferResponse returns the response of handler to request.
func bufferResponse(handler http.Handler, request *http.Request) *bufferedResponse {
	response := &bufferedResponse{statusCode: http.StatusOK, header: http.Header{}}
	handler.ServeHTTP(response, request)
	return response
}

// fetchResponse returns the response of another replica to request.
func fetchResponse(transport http.RoundTripper, request *http.Request) (*bufferedResponse, error) {
	received, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer received.Body.Close()
	response := &bufferedResponse{statusCode: received.StatusCode, header: received.Header}
	_, err = response.ReadFrom(received.Body)
	return response, err
}

func (r *bufferedResponse) Header() http.Header { return r.header }

func (r *bufferedResponse) WriteHeader(statusCode int) { r.statusCode = statusCode }

// takeUintHeader removes the header name and returns its value, or 0 if it is missing.
func (r *bufferedResponse) takeUintHeader(name string) uint64 {
	value, _ := strconv.ParseUint(r.header.Get(name), 10, 64) // The only invalid value that a replica sends is none.
	r.header.Del(name)
	return value
}

func (r *bufferedResponse) copyTo(writer http.ResponseWriter) {
	maps.Copy(writer.Header(), r.header)
	writer.Header().Set("Content-Length", strconv.Itoa(r.Len()))
	writer.WriteHeader(r.statusCode)
	_, _ = writer.Write(r.Bytes()) // A write fails only if the client is gone.
}
