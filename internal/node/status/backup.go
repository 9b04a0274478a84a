package status

import (
	"cmp"
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Backup is what a node knows of the backups that follow its replicas' shards.
type Backup struct {
	// Scheduled says that the node has [backup]. Then the rest is of that backup alone.
	Scheduled bool `json:"scheduled,omitempty"`
	// Complete has the date up to which each shard is backed up, if that is known.
	Complete map[topology.Shard]time.Time `json:"complete"`
	Now      time.Time                    `json:"now"`
	// AgeSeconds is that of the oldest. One that is not known counts from the node's start.
	AgeSeconds float64 `json:"age_seconds"`
	// LastFailure says why the node's own last attempt failed. It is Trouble unless the next may make up for it.
	LastFailure string `json:"last_failure,omitempty"`
	Trouble     string `json:"trouble,omitempty"`
}

// BackupHealth describes a cluster's backup.
type BackupHealth struct {
	// Complete is the date that every shard has reached, but for those that are Lacking.
	Complete   time.Time `json:"complete,omitzero"`
	AgeSeconds float64   `json:"age_seconds"`
	// Lacking are the shards for which no follower has reported a finished copy.
	Lacking []topology.Shard `json:"lacking,omitempty"`
	Trouble string           `json:"trouble,omitempty"`
	// Failing says that it has Trouble, or has stalled.
	Failing bool `json:"failing"`
}

// A backup falls less than lateAge behind while another node steps in.
const lateAge, stalledAge = 15 * time.Second, time.Minute

// summarizeBackup returns nil if no node knows of one.
func summarizeBackup(roster Roster, answers []Answer) *BackupHealth {
	var h BackupHealth
	var now time.Time
	var lastFailure string
	complete := make([]time.Time, roster.Shards)
	for _, a := range answers {
		b := a.Status.Backup
		if b == nil {
			continue
		}
		if now = b.Now; b.Trouble != "" {
			h.Trouble = cmp.Or(h.Trouble, a.Status.Node+": "+b.Trouble)
		} else if b.LastFailure != "" {
			lastFailure = cmp.Or(lastFailure, a.Status.Node+": "+b.LastFailure)
		}
		for shard, date := range b.Complete {
			if int(shard) < len(complete) && date.After(complete[shard]) {
				complete[shard] = date
			}
		}
	}
	if now.IsZero() {
		return nil
	}
	for shard, date := range complete {
		if date.IsZero() {
			h.Lacking = append(h.Lacking, topology.Shard(shard))
		} else if h.Complete.IsZero() || date.Before(h.Complete) {
			h.Complete, h.AgeSeconds = date, max(now.Sub(date).Seconds(), 0)
		}
	}
	if len(h.Lacking) > 0 || h.AgeSeconds > lateAge.Seconds() {
		h.Trouble = cmp.Or(h.Trouble, lastFailure)
	}
	h.Failing = h.Trouble != "" || h.AgeSeconds > stalledAge.Seconds()
	return &h
}

// Fails reports whether there is a backup, and it is failing.
func (h *BackupHealth) Fails() bool { return h != nil && h.Failing }

func (h *BackupHealth) lines() (lines []string) {
	switch {
	case h == nil:
		return nil
	case len(h.Lacking) > 0:
		lines = append(lines, "The backup is not known to be up to date for "+nameShards(h.Lacking))
	default:
		age := time.Duration(h.AgeSeconds * float64(time.Second)).Round(time.Second)
		lines = append(lines, fmt.Sprintf("The backup has every write up to %s, %v ago", h.Complete.UTC().Format(time.RFC3339), age))
	}
	if h.Trouble != "" {
		lines = append(lines, "The backup has failed on "+h.Trouble)
	} else if h.Failing {
		lines = append(lines, "The backup has stalled, or cannot keep up")
	}
	return lines
}
