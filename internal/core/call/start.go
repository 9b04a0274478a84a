package call

// A Start is the answer to StartEmpty.
type Start string

// What StartEmpty may find.
const (
	// Begun means that the shard has a history, and the order did nothing.
	Begun Start = "begun"
	// Starting means that no region has any of the shard's data, and the order was taken.
	Starting Start = "starting"
	// Undecided means that the cell has yet to learn which, and the order did nothing.
	Undecided Start = "undecided"
)

// Result returns the result that carries the answer.
func (s Start) Result() Result { return Result{Reply: []byte(s)} }

// Is reports whether a StartEmpty ended with an answer.
func (r *Result) Is(s Start) bool { return r.Outcome == Answered && string(r.Reply) == string(s) }
