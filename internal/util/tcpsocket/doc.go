// Package tcpsocket sets the options that bursts of data need on a connection or a listener. The connections that a
// listener accepts inherit its options. Each setter returns errors.ErrUnsupported for a socket without a descriptor.
// Dialer connects although a name server is slow.
package tcpsocket
