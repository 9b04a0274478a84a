package node

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/credentials"
)

func TestACertificatesEndIsAMetric(t *testing.T) {
	live, err := credentials.New(&config.Process{CertificateEnds: []config.CertificateEnd{{For: "peers", At: time.Now()}}})
	if err != nil {
		t.Fatal(err)
	}
	out := make(chan prometheus.Metric, 2)
	metrics{&node{credentials: live}}.collectCredentials(out)
	if !strings.Contains((<-out).Desc().String(), "homestead_certificate_expiry_timestamp_seconds") {
		t.Error("there is no metric for the certificate")
	}
}
