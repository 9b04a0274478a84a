package status

import "strings"

// Buckets says what is wrong with a node's.
type Buckets struct {
	// Failing says that its last request for history has failed.
	Failing bool `json:"failing,omitempty"`
	// Versioned has the configuration's keys for those that keep what is deleted, and MaybeVersioned for those that refuse to tell.
	Versioned      []string `json:"versioned,omitempty"`
	MaybeVersioned []string `json:"maybe_versioned,omitempty"`
	// ClearObjects counts its objects of history that are not encrypted, as an earlier release wrote them.
	ClearObjects int `json:"clear_objects,omitempty"`
}

// A bucketWarning is for the nodes of which subject says anything. That follows the cause.
type bucketWarning struct {
	subject       func(NodeHealth) string
	cause, remedy string
}

func historyIf(holds bool) string {
	if holds {
		return "history_bucket"
	}
	return ""
}

var bucketWarnings = []bucketWarning{
	{
		func(n NodeHealth) string { return historyIf(n.Buckets.Failing) },
		"requests fail in ",
		"See in the logs of %s why the bucket for history fails. A folder must be mounted, and have the file homestead-bucket",
	},
	{
		func(n NodeHealth) string { return strings.Join(n.Buckets.Versioned, " and ") },
		"erased users stay in the bucket, as versioning is on for ",
		"Suspend versioning in the buckets of %s, and delete the old versions there",
	},
	{
		func(n NodeHealth) string { return strings.Join(n.Buckets.MaybeVersioned, " and ") },
		"erased users may stay in the bucket, as it may not ask whether versioning is on for ",
		"Give the bucket's keys on %s the right s3:GetBucketVersioning",
	},
	{
		func(n NodeHealth) string { return historyIf(n.Buckets.ClearObjects > 0) },
		"an earlier release's objects are not yet encrypted in ",
		"Let %s encrypt the older objects, which takes a working bucket, and 2 GiB of disk beyond the reserve and a twentieth of the data",
	},
}
