package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// expiryNotice is how long before a certificate's end that is announced.
const expiryNotice = 30 * 24 * time.Hour

// A CertificateEnd is when one of a process's certificates stops being good.
type CertificateEnd struct {
	For string // "peers" or "clients"
	At  time.Time
	// Issuer names the certificate higher in its chain that ends then, unless it is the process's own that does.
	Issuer string
}

// certificateEnds needs certificates that are still good.
func (p *Process) certificateEnds() (ends []CertificateEnd) {
	authorities := x509.NewCertPool()
	if p.PeerTLS != nil {
		authorities = p.PeerTLS.RootCAs
		ends = append(ends, endOf("peers", p.PeerTLS.Certificates[0], authorities))
	}
	if p.ClientTLS != nil {
		ends = append(ends, endOf("clients", p.ClientTLS.Certificates[0], authorities))
	}
	return ends
}

// endOf returns the first end in a certificate's chain. That is the chain in its file, unless it leads to
// one of the cluster's authorities. If those have been renewed there are several, and the longest-lived counts.
func endOf(use string, certificate tls.Certificate, authorities *x509.CertPool) CertificateEnd {
	var filed []*x509.Certificate
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, der := range certificate.Certificate {
		if c, err := x509.ParseCertificate(der); err == nil { // or else no client will use it
			filed = append(filed, c)
			options.Intermediates.AddCert(c)
		}
	}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		chains = [][]*x509.Certificate{filed}
	}
	byEnd := func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
	var weakest []*x509.Certificate
	for _, chain := range chains {
		weakest = append(weakest, slices.MinFunc(chain, byEnd))
	}
	last := slices.MaxFunc(weakest, byEnd)
	end := CertificateEnd{For: use, At: last.NotAfter}
	if !last.Equal(certificate.Leaf) {
		end.Issuer = last.Subject.String()
	}
	return end
}

// CertificateTrouble says that one of the process's certificates has expired or soon will, if so.
func (p *Process) CertificateTrouble(now time.Time) string {
	if len(p.CertificateEnds) == 0 {
		return ""
	}
	first := slices.MinFunc(p.CertificateEnds, func(a, b CertificateEnd) int { return a.At.Compare(b.At) })
	which := "its certificate for " + first.For
	if first.Issuer != "" {
		which = fmt.Sprintf("%q, in the chain of %s,", first.Issuer, which)
	}
	switch at := first.At.Format(time.RFC3339); {
	case now.After(first.At):
		return fmt.Sprintf("%s expired at %s: renew it, and copy the new files to the host", which, at)
	case now.Add(expiryNotice).After(first.At):
		return fmt.Sprintf("%s expires at %s: renew it before then, and copy the new files to the host", which, at)
	}
	return ""
}
