// Package web embeds the built trading page. Its TypeScript sources are in the page and client
// directories, and "make build" builds them.
package web
