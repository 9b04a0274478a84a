package node

import (
	"context"
	"time"
)

// announceCertificates logs that a certificate will soon expire, or has, as soon as that is
// so and then daily. It looks each minute, since the date can be set.
func (n *node) announceCertificates(ctx context.Context) {
	var said string
	var saidAt time.Time
	for {
		now := time.Now()
		if trouble := n.config.CertificateTrouble(now); trouble != "" && (trouble != said || now.Sub(saidAt) >= 24*time.Hour) {
			n.logger.Warn("a certificate needs renewing", "cause", trouble)
			said, saidAt = trouble, now
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Minute):
		}
	}
}

func (m metrics) collectCertificates(s scrape) {
	for _, end := range m.config.CertificateEnds {
		s.gauge("certificate_expiry_timestamp_seconds", "When a certificate expires, in Unix time.", float64(end.At.Unix()), "for", end.For)
	}
}
