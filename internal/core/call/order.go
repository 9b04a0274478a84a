package call

import "github.com/homestead-db/homestead/internal/base/resp"

// OrderResult answers an operator's order, which a cell that was not waiting for it has not taken.
func OrderResult(taken bool) Result {
	if !taken {
		return Result{Reply: resp.AppendSimple(nil, "UNNEEDED")}
	}
	return Result{Reply: resp.AppendSimple(nil, "OK")}
}

// Taken reports whether a cell has taken an order.
func (r *Result) Taken() bool {
	return r.Outcome == Answered && string(r.Reply) == string(OrderResult(true).Reply) || r.Is(Starting)
}
