package mendlog

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// LoadTLS reads the cluster's CA, and the caller's certificate and key, from PEM files.
func LoadTLS(caFile, certFile, keyFile string) (*tls.Config, error) {
	var contents [3][]byte
	for i, file := range []string{caFile, certFile, keyFile} {
		read, err := os.ReadFile(file)
		if err != nil {
			return nil, failure(ErrInvalid, "%v", err)
		}
		contents[i] = bytes.TrimPrefix(read, []byte("\uFEFF"))
	}
	const form = "each file must be PEM, in UTF-8, with no indentation and no passphrase"
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(contents[0]) {
		return nil, failure(ErrInvalid, "%s has no certificate; %s", caFile, form)
	}
	own, err := tls.X509KeyPair(contents[1], contents[2])
	if err != nil {
		return nil, failure(ErrInvalid, "cannot use %s and %s: %v; %s", certFile, keyFile, err, form)
	}
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}, nil
}

// watchedTLS records why the last handshake was refused, which gRPC reports only as an unavailable server.
type watchedTLS struct {
	credentials.TransportCredentials
	refusal *atomic.Pointer[string]
}

func (w watchedTLS) Clone() credentials.TransportCredentials {
	return watchedTLS{w.TransportCredentials.Clone(), w.refusal}
}

func (w watchedTLS) ClientHandshake(ctx context.Context, host string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, info, err := w.TransportCredentials.ClientHandshake(ctx, host, plain)
	if err != nil {
		w.record(err)
		return nil, nil, err
	}
	return &watchedConn{Conn: secure, tls: w}, info, nil
}

// record stores or clears the refusal, given the end of a handshake.
func (w watchedTLS) record(err error) {
	var reason string
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		reason = "its certificate is not trusted: " + untrusted.Err.Error()
	} else if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		reason = "it does not use TLS"
	} else if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		reason = "it refused the caller's certificate: " + alert.Err.Error()
	} else {
		w.refusal.Store(nil)
		return
	}
	w.refusal.Store(&reason)
}

// watchedConn treats its first read as the end of the handshake. With TLS 1.3, a client learns only then that its
// certificate was refused.
type watchedConn struct {
	net.Conn
	tls     watchedTLS
	hasRead bool
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.hasRead {
		c.hasRead = true
		c.tls.record(err)
	}
	return count, err
}
