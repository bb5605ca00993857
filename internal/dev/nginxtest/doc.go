// Package nginxtest tests a ledger and a node behind nginx, with TLS and HTTP/2. The tests need nginx and
// the built page, so they have the build tag nginx; run them with "make test-nginx".
package nginxtest
