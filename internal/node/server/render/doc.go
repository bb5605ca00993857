// Package render converts the exchange's state and history records to the wire types of package api.
// HTTP responses and stream messages share it, so both describe an event in the same way.
package render
