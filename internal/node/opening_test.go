package node

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// INFO makes such calls.
func TestANodeWithoutItsFolderRefusesCalls(t *testing.T) {
	var result call.Result
	unopened{new(node)}.Submit(&call.Call{Request: call.Request{Kind: call.Survey}, Done: func(c *call.Call) { result = c.Result }})
	if result.Outcome != call.Refused || !strings.Contains(string(result.Reply), "its folder") {
		t.Errorf("the call ended as %d: %s", result.Outcome, result.Reply)
	}
}
