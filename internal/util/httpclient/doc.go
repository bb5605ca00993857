// Package httpclient constructs HTTP clients that detect dead connections, and keeps the secrets that
// a URL may hold out of errors and logs.
package httpclient
