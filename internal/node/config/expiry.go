package config

import (
	"crypto/tls"
	"fmt"
	"time"
)

// expiryNotice is how long before a certificate's end that is announced.
const expiryNotice = 30 * 24 * time.Hour

// CertificateTrouble says that one of the process's certificates has expired or soon will, if so.
func (p *Process) CertificateTrouble(now time.Time) string {
	end, users := now.Add(expiryNotice), ""
	for i, config := range []*tls.Config{p.PeerTLS, p.ClientTLS} {
		if config != nil && config.Certificates[0].Leaf.NotAfter.Before(end) {
			end, users = config.Certificates[0].Leaf.NotAfter, []string{"peers", "clients"}[i]
		}
	}
	switch {
	case users == "":
		return ""
	case now.After(end):
		return fmt.Sprintf("its certificate for %s expired at %s: renew it, and restart every process whose own has expired, all together", users, end.Format(time.RFC3339))
	}
	return fmt.Sprintf("its certificate for %s expires at %s: renew it before then, and restart the processes one at a time", users, end.Format(time.RFC3339))
}
