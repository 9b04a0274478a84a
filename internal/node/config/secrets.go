package config

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

const (
	tokenKeyBytes = 32

	// peerName is in every member's certificate. Peers check it, rather than the
	// host's name, so that a node can move; the handshake says which node it is.
	peerName = "peer.homestead"

	authorityYears   = 30
	certificateYears = 5
)

// EnsureTokenKey creates a key for session tokens, unless the file exists.
func EnsureTokenKey(path string) error {
	if _, err := readTokenKey(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	key := make([]byte, tokenKeyBytes)
	_, _ = rand.Read(key) // never fails
	return atomicfile.WriteDurably(path, fmt.Appendf(nil, "%x\n", key), 0o600)
}

// membersWith returns the members' folders that have a file.
func membersWith(base folder, name string) (found []folder, _ error) {
	entries, err := os.ReadDir(string(base))
	for _, e := range entries {
		own := folder(base.resolve(e.Name()))
		_, notMember := os.Stat(own.resolve(FileName))
		if _, lacks := os.Stat(own.resolve(name)); notMember == nil && lacks == nil {
			found = append(found, own)
		}
	}
	return found, err
}

// ensureBackupKey draws one only if no member has any, as theirs may be its last copies. Another key needs another URL.
func ensureBackupKey(base folder, b *Backup) (drawn bool, _ error) {
	path := base.resolve(b.KeyFile)
	key, err := readTokenKey(path)
	if drawn = errors.Is(err, os.ErrNotExist); err != nil && !drawn {
		return false, err
	}
	members, err := membersWith(base, b.KeyFile)
	if err != nil {
		return false, err
	}
	for _, own := range members {
		var was File
		if theirs, err := readTokenKey(own.resolve(b.KeyFile)); err != nil || bytes.Equal(theirs, key) {
			continue
		} else if drawn {
			return false, fmt.Errorf("%s is missing, and a new key could not read the backups: put it back, or copy it from %s", path, own.resolve(b.KeyFile))
		} else if err := readTOML(own.resolve(FileName), &was); err != nil {
			return false, err
		} else if was.Backup != nil && was.Backup.KeyFile != "" && was.Backup.To == b.To {
			return false, fmt.Errorf("%s differs from %s, which the backups at that URL are made with: put that key back, or give the new one a new URL", path, own.resolve(b.KeyFile))
		}
	}
	return drawn, EnsureTokenKey(path)
}

func readTokenKey(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(key) != tokenKeyBytes {
		return nil, fmt.Errorf("%s must hold %d hexadecimal digits", path, 2*tokenKeyBytes)
	}
	return key, nil
}

type keyPair struct {
	CertFile string `toml:"cert_file"`
	KeyFile  string `toml:"key_file"`
}

type mutualTLS struct {
	keyPair
	CAFile string `toml:"ca_file"`
}

// clientTLS has a CAFile if clients must show certificates.
type clientTLS struct {
	keyPair
	CAFile string `toml:"ca_file,omitempty"`
}

func (c clientTLS) load(base folder) (*tls.Config, error) {
	config, err := c.keyPair.load(base)
	if err != nil || c.CAFile == "" {
		return config, err
	}
	if config.ClientCAs, err = ReadAuthorities(base.resolve(c.CAFile)); err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return config, nil
}

func (k keyPair) load(base folder) (*tls.Config, error) {
	if k.CertFile == "" || k.KeyFile == "" {
		return nil, errors.New("cert_file and key_file are both needed")
	}
	chain, err := readPEM(base.resolve(k.CertFile))
	if err != nil {
		return nil, err
	}
	key, err := readPEM(base.resolve(k.KeyFile))
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	if end := certificate.Leaf.NotAfter; time.Now().After(end) {
		return nil, fmt.Errorf("%s expired at %s", k.CertFile, end.Format(time.RFC3339))
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

func (m mutualTLS) load(base folder) (*tls.Config, error) {
	config, err := m.keyPair.load(base)
	if err != nil {
		return nil, err
	}
	authorities, err := ReadAuthorities(base.resolve(m.CAFile))
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	// It is kinder to stop here than to be refused by every peer.
	if err := verifyMember(config.Certificates[0].Leaf, authorities); err != nil {
		return nil, fmt.Errorf("peers would refuse %s: %w", m.CertFile, err)
	}
	config.VerifyConnection = func(s tls.ConnectionState) error { return verifyMember(s.PeerCertificates[0], authorities) }
	config.RootCAs, config.ClientCAs = authorities, authorities
	config.ServerName, config.ClientAuth = peerName, tls.RequireAndVerifyClientCert
	config.MinVersion = tls.VersionTLS13
	config.DynamicRecordSizingDisabled = true // a frame is of no use until it is whole
	return config, nil
}

// verifyMember asks more than a handshake does, which takes any chain, and of those who dial in
// asks neither the name nor the servers' usage. It leaves expiry to the handshake, as a connection may outlast its certificate.
func verifyMember(leaf *x509.Certificate, authorities *x509.CertPool) error {
	at := time.Now()
	if at.After(leaf.NotAfter) {
		at = leaf.NotAfter
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := leaf.Verify(x509.VerifyOptions{DNSName: peerName, Roots: authorities, CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
			return err
		}
	}
	return nil
}

// ReadAuthorities reads the certificates of the authorities to trust.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// readPEM refuses a file with an unfinished block, which the parsers would skip in silence.
func readPEM(path string) ([]byte, error) {
	text, err := readWhole(path)
	if err == nil && bytes.Count(text, []byte("-----BEGIN ")) > bytes.Count(text, []byte("-----END ")) {
		return nil, fmt.Errorf("%s is cut short: a PEM block has no end", path)
	}
	return text, err
}

func authorityName(clusterID string) string { return "Homestead " + clusterID }

func authorityCertificate(clusterID string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: authorityName(clusterID)}, NotAfter: time.Now().AddDate(authorityYears, 0, 0),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
}

// memberCertificate describes the certificate that a node or gateway shows to
// peers and to clients.
func memberCertificate(name, host string, issued edition, clientNames ...string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: name, SerialNumber: strconv.FormatInt(int64(issued), 10)},
		NotAfter: time.Now().AddDate(certificateYears, 0, 0),
		DNSNames: []string{peerName, "localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range append([]string{host}, clientNames...) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, withoutFinalDot(host))
		}
	}
	return template
}

// issue writes a new key and its certificate, self-signed if issuer is nil.
func issue(base folder, files keyPair, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	template.NotBefore = time.Now().AddDate(0, 0, -2) // for hosts whose clocks are behind
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	write := func(name, kind string, der []byte, mode os.FileMode) error {
		return atomicfile.WriteDurably(base.resolve(name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
	}
	if err := write(files.KeyFile, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return write(files.CertFile, "CERTIFICATE", certificate, 0o644)
}
