package config

import (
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
}

// certificateEnds needs certificates that are still good.
func (p *Process) certificateEnds() (ends []CertificateEnd) {
	if p.PeerTLS != nil {
		leaf := p.PeerTLS.Certificates[0].Leaf
		end := leaf.NotAfter
		// Its authority may end first. If that has been renewed, there are several chains.
		if chains, err := leaf.Verify(x509.VerifyOptions{Roots: p.PeerTLS.RootCAs}); err == nil {
			var last time.Time
			for _, chain := range chains {
				if authority := chain[len(chain)-1]; authority.NotAfter.After(last) {
					last = authority.NotAfter
				}
			}
			end = slices.MinFunc([]time.Time{end, last}, time.Time.Compare)
		}
		ends = append(ends, CertificateEnd{"peers", end})
	}
	if p.ClientTLS != nil {
		ends = append(ends, CertificateEnd{"clients", p.ClientTLS.Certificates[0].Leaf.NotAfter})
	}
	return ends
}

// CertificateTrouble says that one of the process's certificates has expired or soon will, if so.
func (p *Process) CertificateTrouble(now time.Time) string {
	if len(p.CertificateEnds) == 0 {
		return ""
	}
	first := slices.MinFunc(p.CertificateEnds, func(a, b CertificateEnd) int { return a.At.Compare(b.At) })
	switch at := first.At.Format(time.RFC3339); {
	case now.After(first.At):
		return fmt.Sprintf("its certificate for %s expired at %s: renew it, and restart every process whose own has expired, all together", first.For, at)
	case now.Add(expiryNotice).After(first.At):
		return fmt.Sprintf("its certificate for %s expires at %s: renew it before then, and restart the processes one at a time", first.For, at)
	}
	return ""
}
