package node

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/homestead-db/homestead/internal/node/config"
)

const day = 24 * time.Hour

func gatewayUntil(end time.Time) *node {
	return &node{config: &config.Process{CertificateEnds: []config.CertificateEnd{{For: "peers", At: end}}}}
}

func TestACertificatesEndIsLoggedDailyFromAMonthBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		n := gatewayUntil(time.Now().Add(40 * day))
		n.logger = slog.New(slog.NewTextHandler(&log, nil))
		ctx, cancel := context.WithTimeout(t.Context(), 41*day+time.Hour)
		defer cancel()
		n.announceCertificates(ctx)
		if before, after := strings.Count(log.String(), " expires at "), strings.Count(log.String(), " expired at "); before != 30 || after != 2 {
			t.Errorf("%d lines came before its end, and %d after", before, after)
		}
	})
}

func TestACertificatesEndIsAMetric(t *testing.T) {
	out := make(chan prometheus.Metric, 2)
	metrics{gatewayUntil(time.Now())}.collectCertificates(out)
	if len(out) != 1 || !strings.Contains((<-out).Desc().String(), "homestead_certificate_expiry_timestamp_seconds") {
		t.Error("there is no metric for the certificate")
	}
}
