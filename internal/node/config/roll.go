package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// An edition numbers one run of init, and the certificates that it issued. Those of
// v0.2.0 and older are of edition 0.
type edition int64

// A roll says which of the authority's certificates are still good.
//
// It lists who is in, rather than who is out, so it also ends the certificates of members
// that nobody remembers. It cannot speak of later editions, and admits them: that is how
// a new node gets in without a restart of the others.
type roll struct {
	Edition edition `toml:"edition"`
	// Members has each node and gateway, with the edition since which it has been one.
	// A name that leaves and returns thus does not revive its old certificates.
	Members map[string]edition `toml:"members"`

	lacksNodes bool // that its own file lists
}

// next returns the roll that follows r, which is nil for a cluster that has had none.
func (r *roll) next(names []string) *roll {
	// The time keeps editions rising even if the last roll was restored from an old copy.
	next := &roll{Edition: edition(time.Now().Unix()), Members: map[string]edition{}}
	if r != nil {
		next.Edition = max(next.Edition, r.Edition+1)
	}
	for _, name := range names {
		next.Members[name] = r.since(name, next.Edition)
	}
	return next
}

// since returns the edition of a name's oldest good certificate, given that of a stranger's.
func (r *roll) since(name string, stranger edition) edition {
	if r == nil {
		return 0
	}
	if since, listed := r.Members[name]; listed {
		return since
	}
	return stranger
}

// without returns the members that a later roll lacks.
func (r *roll) without(later *roll) []string {
	if r == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Members)), func(name string) bool {
		_, listed := later.Members[name]
		return listed
	})
}

// enforce makes both ends of a peers' configuration refuse revoked certificates, and
// reports whether its own is one. Another authority's are for its operator to manage.
func (r *roll) enforce(config *tls.Config, clusterID string) error {
	check := func(certificate *x509.Certificate) error {
		name := certificate.Subject.CommonName
		issued, _ := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64) // none is 0
		if r != nil && certificate.Issuer.CommonName == authorityName(clusterID) && edition(issued) < r.since(name, r.Edition+1) {
			return fmt.Errorf("the certificate of %q was revoked, when that member was left out of the cluster's description", name)
		}
		return nil
	}
	verify := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error { return cmp.Or(verify(s), check(s.PeerCertificates[0])) }
	return check(config.Certificates[0].Leaf)
}
