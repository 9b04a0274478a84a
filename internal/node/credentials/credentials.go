// Package credentials keeps a running process's users and certificates in step with its files.
package credentials

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/audit"
)

const (
	// Files are read once two looks in a row have found them the same, so not amid a copy.
	lookInterval = time.Second
	// retryInterval is for files that may become good by themselves, as a certificate does that is not yet valid.
	retryInterval = 30 * time.Second
)

// Credentials are the latest good ones. Any goroutine may read them.
type Credentials struct {
	// Users is nil if access is open.
	Users *access.Users
	// Audit, unless nil, is the process's trail of what they do, and of reloads.
	Audit *audit.Trail

	loaded  atomic.Pointer[config.Process]
	refusal atomic.Pointer[string] // why the files are not in use; empty if they are
}

// New returns the credentials that a process starts with.
func New(p *config.Process) (c *Credentials, err error) {
	c = new(Credentials)
	c.loaded.Store(p)
	c.refusal.Store(new(""))
	if len(p.Users) > 0 {
		c.Users, err = access.NewUsers(p.Users)
	}
	return c, err
}

// ClientTLS returns settings that always serve the latest certificate, or nil without TLS.
func (c *Credentials) ClientTLS() *tls.Config {
	if c.loaded.Load().ClientTLS == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.loaded.Load().ClientTLS, nil }}
}

// PeerTLS returns the present settings between members, or nil without TLS.
func (c *Credentials) PeerTLS() *tls.Config { return c.loaded.Load().PeerTLS }

// CertificateEnds says when the certificates in use expire.
func (c *Credentials) CertificateEnds() []config.CertificateEnd {
	return c.loaded.Load().CertificateEnds
}

// Expiring says that a certificate in use has expired or soon will, if so.
func (c *Credentials) Expiring() string { return c.loaded.Load().CertificateTrouble(time.Now()) }

// Refusal says what is wrong with the files, if the process has kept earlier credentials for that.
func (c *Credentials) Refusal() string { return *c.refusal.Load() }

// Announce logs that a certificate will soon expire, or has, as soon as that is
// so and then daily. It looks each minute, since the date can be set.
func (c *Credentials) Announce(ctx context.Context, logger *slog.Logger) {
	var said string
	var saidAt time.Time
	for {
		if trouble := c.Expiring(); trouble != "" && (trouble != said || time.Since(saidAt) >= 24*time.Hour) {
			logger.Warn("a certificate needs renewing", "cause", trouble)
			said, saidAt = trouble, time.Now()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Minute):
		}
	}
}

// Watch reloads the files when they change and at each signal, until ctx ends.
//
// It polls, since that sees through the symbolic links that Kubernetes swaps, and works on any file system.
func (c *Credentials) Watch(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	ticker := time.NewTicker(lookInterval)
	defer ticker.Stop()
	var (
		read, seen stamps // nil at first, as the files may have changed since the start
		readAt     time.Time
	)
	for {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-signals:
			asked = true
		case <-ticker.C:
		}
		before := seen
		seen = stampsOf(c.loaded.Load().Files)
		due := !seen.equal(read) || c.Refusal() != "" && time.Since(readAt) >= retryInterval
		if len(seen) > 0 && (asked || due && seen.equal(before)) {
			c.note(c.reload(), asked || read != nil, logger)
			read, readAt = seen, time.Now()
		}
	}
}

func (c *Credentials) note(err error, news bool, logger *slog.Logger) {
	refusal, record := "", audit.Record{Event: audit.Admin, Outcome: audit.OK, Command: "reload"}
	if err != nil {
		record.Outcome, record.Repeats = audit.Failed, true
		refusal = "it keeps its former users and certificates: " + err.Error()
		logger.Warn("kept the former users and certificates, as the files cannot be used", "error", err)
	} else if news {
		logger.Info("reloaded users and certificates")
	}
	if c.refusal.Store(&refusal); news || err != nil {
		c.Audit.Note(record)
	}
}

// reload takes all of the files' credentials, or none.
func (c *Credentials) reload() error {
	last := c.loaded.Load()
	next, err := config.Load(last.Files[0])
	switch {
	case err != nil:
		return err
	case next.Cluster.ID != last.Cluster.ID || next.Self.Name != last.Self.Name:
		return errors.New("the files are those of another cluster or member")
	case next.Self.ClientAddr != last.Self.ClientAddr: // which its certificate may no longer name
		return errors.New("a change of address needs a restart")
	case next.AuditFile != last.AuditFile:
		return errors.New("a change of audit_file needs a restart")
	case (next.ClientTLS == nil) != (last.ClientTLS == nil) || (next.PeerTLS == nil) != (last.PeerTLS == nil):
		return errors.New("turning TLS on or off needs a restart")
	case (len(next.Users) == 0) != (c.Users == nil):
		return errors.New("adding the first user or removing the last needs a restart")
	case last.ListsMembers && !next.ListsMembers: // which would revoke live members, or admit revoked ones
		return errors.New("cluster_file is cut short: its [certificates] do not list every node")
	case time.Now().Before(validFrom(next.ClientTLS)) && validFrom(next.ClientTLS).After(validFrom(last.ClientTLS)):
		return errors.New("the certificate for clients is not valid until " + validFrom(next.ClientTLS).Format(time.RFC3339))
	case c.Users != nil:
		if err := c.Users.Replace(next.Users); err != nil {
			return err
		}
	}
	c.loaded.Store(next)
	return nil
}

func validFrom(settings *tls.Config) time.Time {
	if settings == nil {
		return time.Time{}
	}
	return settings.Certificates[0].Leaf.NotBefore
}

// stamps tell whether files have changed. That of a missing one is nil.
type stamps []os.FileInfo

func stampsOf(paths []string) (s stamps) {
	for _, path := range paths {
		info, _ := os.Stat(path) // loading will say what is wrong
		s = append(s, info)
	}
	return s
}

func (s stamps) equal(others stamps) bool {
	return slices.EqualFunc(s, others, func(a, b os.FileInfo) bool {
		if a == nil || b == nil {
			return a == b
		}
		return os.SameFile(a, b) && a.Size() == b.Size() && a.Mode() == b.Mode() && a.ModTime().Equal(b.ModTime())
	})
}
