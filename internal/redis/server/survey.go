package server

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A client with several masters may scan each of them, or only one, and no node can tell which. A whole scan would give
// the first every key many times, and a partial one would hide keys from the second. So it is refused, unless the client
// has asked for a map with one master by its name. journal/bugs/clients/cluster-scan-repeats-keys.md has the alternatives.
const (
	scannerName = "scanner"

	errScanOfMasters refusal = "ERR SCAN on a cluster port could repeat or miss keys: " +
		"scan with a cluster client whose client name is '" + scannerName + "', or with a standalone client on the usual port"
)

func (c *conn) isScanner() bool { return c.identity.Load().Name == scannerName }

// survey runs a step of SCAN.
func (c *conn) survey(args [][]byte) error {
	if c.routing != nil && !c.seesOneMaster() {
		return errScanOfMasters
	}
	slot, err := command.SurveySlot(args)
	if err != nil {
		return err
	}
	// Only calls on one partition keep their order. This one reads many, so it runs alone.
	if cause := c.awaitEarlierCalls(); cause != nil {
		c.refuse(shape{readOnly: true}, cause)
		return nil
	}
	c.work.batch.void.Fill()
	c.prepareCommand(call.Survey, nil, args).Slot = slot
	var unsettled resp.Value
	c.dispatch(shape{render: func(out []byte, result *call.Result) []byte {
		if step, _, _ := resp.ParseReply(result.Reply); !result.Failed() && step.Len > 2 {
			unsettled, unsettled.Bytes = step, bytes.Clone(step.Bytes)
			return out
		}
		return appendResult(out, result)
	}})
	if c.awaitCalls(); unsettled.Len > 0 {
		c.settleOverdue(unsettled)
	}
	return nil
}

// settleOverdue replies with a step of SCAN, and those of its overdue keys that their homes still have.
func (c *conn) settleOverdue(step resp.Value) {
	cursor, found, overdue := step.Next(), step.Next(), step.Next()
	found.Bytes = bytes.Clone(found.Bytes) // which grows
	var failure []byte
	for key := range overdue.Elements() {
		if c.throttle(); failure != nil {
			break
		}
		c.prepareCommand(call.Read, partition.Of(key.Bytes), [][]byte{[]byte("exists"), key.Bytes})
		c.dispatch(shape{begun: true, render: func(out []byte, result *call.Result) []byte {
			if result.Failed() {
				failure = appendResult(nil, result)
			} else if exists, _, _ := resp.ParseReply(result.Reply); exists.Int > 0 {
				found.Bytes, found.Len = resp.AppendBulk(found.Bytes, key.Bytes), found.Len+1
			}
			return out
		}})
	}
	c.awaitCalls()
	w := c.work
	if failure != nil {
		w.out = c.told(append(w.out, failure...))
		return
	}
	w.out = resp.AppendBulk(resp.AppendArray(w.out, 2), cursor.Bytes)
	w.out = append(resp.AppendArray(w.out, found.Len), found.Bytes...)
}
