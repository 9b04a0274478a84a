package status

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

func TestCopiesAddUpToTheTimeLeft(t *testing.T) {
	copies := []receiver.Progress{{}, {}, {From: "eu-west"}}
	if got, want := summarizeCopies(copies).String(), "copying shards: 1 under way, 2 queued"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	copies[2].Progress = snapshot.Progress{Bytes: 10e6, TotalBytes: 30e6, BytesPerSecond: 1e6}
	copies = append(copies, receiver.Progress{From: "us-east", Progress: snapshot.Progress{Bytes: 21e6, TotalBytes: 50e6, BytesPerSecond: 1e6}})
	if got, want := summarizeCopies(copies).String(), "copying shards: 2 under way, 2 queued; about 129 MB and 1m5s left, at 2.0 MB/s"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if summarizeCopies(nil) != nil {
		t.Error("a region without copies is copying")
	}
}
