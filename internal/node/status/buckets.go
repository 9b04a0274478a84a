package status

import "strings"

// Buckets says what a node's may give away.
type Buckets struct {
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

var bucketWarnings = []bucketWarning{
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
		func(n NodeHealth) string {
			if n.Buckets.ClearObjects == 0 {
				return ""
			}
			return "history_bucket"
		},
		"an earlier release's objects are not yet encrypted in ",
		"Let %s encrypt the older objects, which takes a working bucket, and 2 GiB of disk beyond the reserve and a twentieth of the data",
	},
}
