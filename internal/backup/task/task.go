// Package task lets a command have the nodes do the bulk of its work, so that the data does not pass through its machine.
//
// A task copies or restores one shard. The command makes every decision, and polls each task until it ends. One that
// is no longer polled stops. A node stores nothing about its tasks, so one that is lost is simply started again.
//
// A task has only its command's rights: the same user of the cluster, and the same keys to the bucket.
package task

import (
	"encoding/json"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// Since is the first format whose nodes all take tasks.
const Since wire.Version = 8

// These are the verbs of HS.ADMIN. The first takes a kind, a URL and an order. The others take an id, and Poll a deadline too.
const (
	Start = "START-TASK"
	Poll  = "POLL-TASK"
	Stop  = "STOP-TASK"
)

const (
	// pollTime is how long a node holds a poll while the task runs.
	pollTime = 500 * time.Millisecond
	// silenceTime without a poll ends a task, and without an answer has its command give it up.
	silenceTime = 10 * time.Second
)

// An order has the secrets, which the audit trail leaves out.
type order struct {
	// Founding is the cluster's, as another may have come to have the node's address.
	Founding       string
	Credentials    bucket.Credentials
	Key            []byte
	DeadlineMillis int64
	Input          json.RawMessage
}

// A state is the reply to a poll.
type state struct {
	// Progress is the last that the task has reported, if any.
	Progress json.RawMessage `json:",omitempty"`
	Ended    bool
	// Failure is why it has ended, unless it succeeded. Reply is the cluster's error behind that, if any.
	Failure, Reply string
}
