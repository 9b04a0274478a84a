package config

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// BackupKeyFileName is the key that "homestead init" makes for [backup].
const BackupKeyFileName = "backup.key"

// backupSettings are the keys that a description and a node's file have in common.
type backupSettings struct {
	To     string `toml:"to"`
	Every  string `toml:"every,omitempty"`
	Keep   string `toml:"keep,omitempty"`
	Region string `toml:"region,omitempty"`
	Rate   string `toml:"rate,omitempty"`
}

type backupDescription struct {
	backupSettings
	Encrypt *bool `toml:"encrypt"`
}

// Backup is the table [backup] in a node's file.
type Backup struct {
	backupSettings
	KeyFile string `toml:"key_file,omitempty"`
}

// BackupTo returns the table for backups to a URL, with the default settings and no key.
func BackupTo(url string) *Backup { return &Backup{backupSettings: backupSettings{To: url}} }

func (d *backupDescription) file() *Backup {
	if d == nil {
		return nil
	} else if d.Encrypt != nil && !*d.Encrypt {
		return &Backup{backupSettings: d.backupSettings}
	}
	return &Backup{d.backupSettings, BackupKeyFileName}
}

// schedule validates and converts all but the key.
func (b *Backup) schedule(p *problems, cluster *topology.Cluster) *backup.Schedule {
	if b == nil {
		return nil
	}
	s := &backup.Schedule{Region: b.Region}
	var err error
	s.To, err = bucket.Open(b.To)
	p.check("backup.to", err)
	s.Every, err = ParseAge(cmp.Or(b.Every, backup.DefaultEvery))
	p.check("backup.every", err)
	s.Keep, err = ParseAge(cmp.Or(b.Keep, backup.DefaultKeep))
	p.check("backup.keep", err)
	s.BytesPerSecond, err = ParseRate(cmp.Or(b.Rate, backup.DefaultRate))
	p.check("backup.rate", err)
	p.require(b.Region == "" || slices.Contains(cluster.Regions, b.Region), "backup.region is %q, and must be one of %q", b.Region, cluster.Regions)
	return s
}

// ReadBackupKey reads the key of an encrypted backup, which has the form of a token key.
func ReadBackupKey(path string) ([]byte, error) { return readTokenKey(path) }

// ParseAge reads a length of time such as "90m", "12h" or "35d", of a second or more.
func ParseAge(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	age, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 64)
		age = time.Duration(min(days, math.MaxInt64/uint64(day))) * day
	}
	if err != nil || age < time.Second {
		return 0, fmt.Errorf("%q is not a length of time such as 90m, 12h or 35d", text)
	}
	return age, nil
}

// ParseRate reads a number of bytes a second, such as "128MiB".
func ParseRate(text string) (int64, error) {
	const least = 64 << 10
	bytes, err := ParseBytes(strings.TrimSuffix(text, "/s"))
	if err == nil && bytes < least {
		err = fmt.Errorf("%q is less than 64KiB a second", text)
	}
	return bytes, err
}
