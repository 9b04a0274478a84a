package call

import "github.com/homestead-db/homestead/internal/base/resp"

// Failed reports whether the reply is an error.
func (r *Result) Failed() bool {
	return r.Outcome != Answered || len(r.Reply) > 0 && r.Reply[0] == byte(resp.Error)
}
